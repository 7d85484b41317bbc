package brook

import "regexp"

const series = `hours,tide_m,storm_m,flow_m3s,rain_mm_h
0,101,101,0,0
1,101.25,102,40,20
2,101.5,103,100,10
3,101.25,102,60,0
8,101,101,0,0
`

func withSeries() Site {
	return New().Replace("study.toml", "duration_hours = 3", `series = "series.csv"`).Append("series.csv", series)
}

// Flashy returns the brook with a hydrograph, a tributary and rain.
func Flashy() Site {
	return withSeries().Replace("study.toml", "[inflow]", "[inflow]\nhydrograph = 'flow_m3s'").
		Append("study.toml", "[[tributary]]\npoint = [350, 450]\nshare = 0.1\nhydrograph = 'flow_m3s'\n[rain]\nrate = 'rain_mm_h'\n")
}

// Coast returns the brook with a trickle in it, and storms in a sea at its east end.
func Coast() Site {
	site := withSeries().Replace("study.toml", "[inflow]", "[inflow]\nflow = 5")
	site["study.toml"] = regexp.MustCompile(`log_.*\n|(?s)\[\[outflow.*`).ReplaceAllString(site["study.toml"], "")
	return site.Append("study.toml", `[sea]
edge = "east"
level = "storm_m"
tide = "tide_m"
location = 102.5
scale = 0.25
shape = -0.1
record_years = 50
`)
}
