package terms

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestHoursAsPeopleTypeThem(t *testing.T) {
	for text, want := range map[string]string{
		"22:00-07:00": "22:00-07:00", "22-7": "22:00-07:00", "10 PM to 7 AM": "22:00-07:00", "22.00 – 7.00": "22:00-07:00",
		"12-13; 18:30-24:00": "12:00-13:00,18:30-00:00", "always": "", "": "",
		"Mon-Fri 18-8, Sat-Sun": "Mon-Fri 18:00-08:00,Sat-Sun all day", "weekends all day; weekdays: 6pm to 8am": "Sat-Sun all day,Mon-Fri 18:00-08:00",
		"Saturdays, SUNDAY": "Sat all day,Sun all day", "Friday to Monday 0:00-24:00": "Fri-Mon all day", "Tues. 9-17, daily 22-6": "Tue 09:00-17:00,Mon-Sun 22:00-06:00",
	} {
		var hours Hours
		if err := hours.UnmarshalText([]byte(text)); err != nil || hours.String() != want {
			t.Errorf("%q gave %q and %v, want %q", text, hours, err, want)
		}
	}
	for text, want := range map[string]string{
		"Mon,Wed 9-17": "two ways", "Mon 9-12, 13-17": "two ways", "18-8, Sat": "two ways",
		"S 9-17": "is not", "Mon-Fry": "is not", "Mon 9": "is not", "Mon-": "is not", "Mon Wed": "is not",
	} {
		if err := new(Hours).UnmarshalText([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want a mention of %q", text, err, want)
		}
	}
}

func TestANightBelongsToTheDayOnWhichItBegins(t *testing.T) {
	var hours Hours
	if err := hours.UnmarshalText([]byte("Wed-Fri 18-8, Tue 12-13, Sun")); err != nil {
		t.Fatal(err)
	}
	for clock, want := range map[string]bool{ // 7 January 2030 is a Monday
		"07 00:00": false, "08 12:00": true, "08 13:00": false, "08 18:00": false, "09 07:59": false, "09 12:30": false, "09 18:00": true,
		"10 07:59": true, "10 08:00": false, "12 07:59": true, "12 18:00": false, "13 00:00": true, "13 23:59": true,
	} {
		if now, err := time.Parse("2006-01-02 15:04", "2030-01-"+clock); err != nil || hours.Include(now) != want {
			t.Errorf("%s %s: want %v", now.Weekday(), clock, want)
		}
	}
}

func TestRatesAsPeopleTypeThem(t *testing.T) {
	for text, want := range map[string]uint64{"0": 0, "500KiB/s": 500 << 10, "2MB": 2e6, "10 Mbit/s": 1.25e6, "10mbps": 1.25e6, "500kbit/s": 62_500} {
		var rate Rate
		if err := rate.UnmarshalText([]byte(text)); err != nil || rate.Bytes != want {
			t.Errorf("%q gave %d and %v, want %d", text, rate.Bytes, err, want)
		}
	}
	for _, text := range []string{"", "500000", "10M", "10mb/s", "10Mb/s", "1,5MB/s", "100kbit/s", "1bit", "1MB/h", "-1MB"} {
		if err := new(Rate).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

func FuzzHoursAndRatesSurviveSaving(f *testing.F) {
	f.Add("Mon-Fri 18-8, Sat-Sun")
	f.Add("500kbit/s")
	f.Fuzz(func(t *testing.T, text string) {
		var hours, again Hours
		if hours.UnmarshalText([]byte(text)) == nil && (again.UnmarshalText([]byte(hours.String())) != nil || !reflect.DeepEqual(hours, again)) {
			t.Errorf("%v became %v", hours, again)
		}
		var rate Rate
		if rate.UnmarshalText([]byte(text)) == nil {
			var again Rate
			if saved, _ := rate.MarshalText(); again.UnmarshalText(saved) != nil || again != rate {
				t.Errorf("%s cannot be read back", saved)
			}
		}
	})
}

func FuzzAnOfficesTermsReachItsMachinesWhole(f *testing.F) {
	f.Add(`{"paused_until":"2030-01-01T03:00:00+02:00","cores":2,"memory":"2GiB","rate":"1Mbps","hours":"weekends","idle_minutes":5}`)
	f.Fuzz(func(t *testing.T, text string) {
		var office, machine Terms
		if office.Merge(text) != nil {
			return
		}
		var now time.Time
		if err := machine.Merge(office.Encode()); err != nil || office.Encode() == "" || len(machine.Phrases(now)) != len(office.Phrases(now)) {
			t.Errorf("%s became %s: %v", office.Encode(), machine.Encode(), err)
		}
	})
}

func TestASlipOfTheHandLiftsNoLimit(t *testing.T) {
	for _, slip := range []string{
		`{"rate":"0.5"}`, `{"rate":"0.5B/s"}`, `{"memory":"0.5"}`, `{"traffic":".9"}`, `{"hours":","}`, `{"hours":"always, Sat"}`, `{"hours":"Mon 24-8"}`,
	} {
		var got Terms
		if err := got.Merge(slip); err == nil {
			t.Errorf("%s is taken for %s", slip, got.Encode())
		}
	}
}
