package study

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

// peakTable gives the brook a record whose twelve plain rows have a year, a flow in cfs and the same in m³/s as their arguments.
func peakTable(header, plainRow, firstRow string) brook.Site {
	site := edited("study.toml", parameters, "peaks = 'p'").Append("p", header+"\n"+firstRow+"\n")
	for year := range 12 {
		flow := 5000 - 300*year
		site.Append("p", fmt.Sprintf(plainRow+"\n", 1950+year, flow, float64(flow)*cfs.SI))
	}
	return site
}

func TestNoPeakIsDroppedOrCountedInSilence(t *testing.T) {
	const api = "water_year,parameter_code,unit_of_measure,value"
	load(t, peakTable("year,peak_cfs,peak_m3s", "%d,%d,%.0f", "1900,,"))
	checkRefusals(t, map[string]brook.Site{
		"row 2: peak_m3s and peak_cfs disagree": peakTable("year,peak_cfs,peak_m3s", "%d,%d,%.0f", "1900,9000,"),
		"row 2: peak_m3s and peak_va disagree":  peakTable("year,peak_va,peak_m3s", "%d,%d,%.0f", "1900,9000,"),
		"row 3: peak_m3s and peak_cfs disagree": peakTable("year,peak_cfs,peak_m3s", "%[1]d,%[2]d,%[2]d", "1900,,"),
		"row 2: its unit is m3/s":               peakTable("year,peak_cfs,unit", "%[1]d,%[2]d,cfs", "1900,900,m3/s"),
		"row 2: it is a flow in m^3/s":          peakTable(api, "%[1]d,00060,ft^3/s,%[2]d", "1900,30208,m^3/s,250"),
		`row 2: it starts with "#1900"`:         peakTable("year,peak_cfs", "%[1]d,%[2]d", "#1900,9000"),
	})
}

func TestConvertedPeaksKeepTheirFlags(t *testing.T) {
	const api = "water_year,parameter_code,value,"
	for name, site := range map[string]brook.Site{
		"another unit":        peakTable(api+"peak_m3s,qualifier", "%d,00060,%d,%.1f,", "1900,00060,9000,255,HISTORIC\n1950,00065,2000,57,"),
		"a column renamed":    peakTable("year,peak_cfs,qualifier", "%[1]d,%[2]d,", "1900,9000,HISTORIC"),
		"a status":            peakTable("year,peak_cfs,qualifier", "%[1]d,%[2]d,Approved", `1900,9000,"Provisional, Historic"`),
		"a list as GDAL's":    peakTable(api+"qualifier", `%[1]d,00060,%[2]d,"(3:ESTIMATED,REVISED,DAYUNKNOWN)"`, "1900,00060,9000,(1:HISTORIC)"),
		"a list as that of R": peakTable(api+"qualifier", "%[1]d,00060,%[2]d,NA", `1900,00060,9000,"c(""HISTORIC"")"`),
	} {
		s, err := Load(site.Write(t), nil)
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if len(s.Ladder.Gauge.Record) != 12 || !slices.Contains(s.PeakNotes, "1 with code 7 (historic peak) left out") {
			t.Errorf("%s: %v, %q", name, s.Ladder.Gauge.Record, s.PeakNotes)
		}
	}
}
