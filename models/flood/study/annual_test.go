package study

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestOnlyOneRowAYearIsARecord(t *testing.T) {
	sheetDay := func(day time.Time) string { return fmt.Sprint(day.Unix()/86400 + 25569) }
	spelt := func(layout string) func(time.Time) string {
		return func(day time.Time) string { return `"` + day.Format(layout) + `"` }
	}
	for _, c := range []struct {
		header string
		cell   func(time.Time) string
	}{
		{"date", spelt("2006-01-02")}, {"when", spelt("2006-01-02T15:04:05Z")}, {"Datum", spelt("02.01.2006")}, {"Date", spelt("1/2/06")},
		{"obs", spelt("Jan 2, 2006")}, {"Date", spelt("02-Jan-06")}, {"month", spelt("2006-01")}, {"month", spelt("Jan-06")},
		{"YYYYMMDD date", spelt("20060102")}, {"Year", spelt("2006")}, {"WY", spelt("2006.0")}, {"Date", sheetDay},
	} {
		for _, months := range []int{12, 6, 1} {
			text := "downloaded,peak_va," + c.header + "\n"
			for i := range 30 {
				day := time.Date(2001, time.Month(3+i*months), 1+i%20, 0, 0, 0, 0, time.UTC)
				text += fmt.Sprintf("2026-01-01,%d,%s\n", 4000+100*(i*7%30), c.cell(day))
			}
			river := brook.New().Replace("study.toml", parameters, "peaks = 'p.csv'").Append("p.csv", text)
			river.Replace("study.toml", `"m3/s"`, `"cfs"`)
			coast := brook.Coast().Replace("study.toml", "location = 102.5\nscale = 0.25\nshape = -0.1\nrecord_years = 50", "maxima = { file = 'p.csv', column = 'peak_va', unit = 'm' }").
				Append("p.csv", strings.NewReplacer(",4", ",102.4", ",5", ",102.5", ",6", ",102.6").Replace(text))
			for _, site := range []brook.Site{river, coast} {
				_, err := Load(site.Write(t), nil)
				if (err == nil) != (months == 12) || err != nil && !strings.Contains(err.Error(), "would count as a year") {
					t.Errorf("a row every %d months, with %s as %s: %v", months, c.header, c.cell(time.Unix(1e9, 0)), err)
				}
			}
		}
	}
	peaks := func(text string) brook.Site {
		return brook.New().Replace("study.toml", parameters, "peaks = 'p.csv'").Replace("study.toml", `"m3/s"`, `"cfs"`).Append("p.csv", text)
	}
	expectRefusal(t, peaks("peak_va\n"+strings.Repeat("4000\n5000\n", 200)), "400 rows and no dates")
	expectRefusal(t, peaks("parameter_code,statistic_id,value\n00060,00003,4000\n"), "not a year's peak")
}

func TestARowWithoutAYearIsNoRecord(t *testing.T) {
	text := "peak_m3s,year\n"
	for i := range 12 {
		text += fmt.Sprintf("%d,%d\n", 100+10*i, 2000+i)
	}
	load(t, brook.New().Replace("study.toml", parameters, "peaks = 'p.csv'").Append("p.csv", text+"155,1913*\n165,2012p"))
	for _, label := range []string{"Mean annual flood", "Standard deviation", "Q100", ""} {
		expectRefusal(t, brook.New().Replace("study.toml", parameters, "peaks = 'p.csv'").Append("p.csv", text+"155,"+label), "row 14: it has no year")
	}
}
