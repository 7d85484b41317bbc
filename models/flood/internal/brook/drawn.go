package brook

import (
	"fmt"
	"strconv"
	"strings"
)

// Estuary returns the brook with a hydrograph and a sea, whose peaks each year draws together.
func Estuary() Site {
	site := Coast().Replace("study.toml", "flow = 5", "hydrograph = 'flow_m3s'").
		Replace("study.toml", "[hydraulics]", "log_mean = 2\nlog_sd = 0.25\nlog_skew = -0.3\nrecord_years = 40\n[hydraulics]").
		Replace("study.toml", "location = 102.5", "location = 101.7").Replace("study.toml", "years = 2000", "years = 500")
	return site.Replace("study.toml", `edge = "east"`, "edge = 'east'\nfrom = 400\nto = 500").Append("study.toml", "[correlation]\nriver_sea = 0.5\n")
}

// Leveed returns the estuary with a roughness for each year, and its buildings behind a levee that can fail.
func Leveed() Site {
	const leveeRow, header = 3, 5
	site := Estuary().Replace("study.toml", "[hydraulics]", "[hydraulics]\nmanning_n = [0.03, 0.035, 0.045]")
	lines := strings.Split(site["terrain.asc"], "\n")
	lines[header+leveeRow], lines[header+leveeRow-1] = "", lines[header+leveeRow]
	for cell := range strings.FieldsSeq(lines[header+leveeRow-1]) {
		bed, _ := strconv.ParseFloat(cell, 64)
		lines[header+leveeRow] += fmt.Sprint(bed+1.2, " ")
	}
	site["terrain.asc"], site["buildings.csv"] = strings.Join(lines, "\n"), "id,x_m,y_m,occtype,found_ht,val_struct,val_cont\n"
	for i := range 24 {
		site["buildings.csv"] += fmt.Sprintf("%d,%d,%d,HOME,0.25,100000,50000\n", i, 450+100*(i/2), []int{650, 250}[i%2])
	}
	return site.Append("study.toml", `[[reach]]
name = "weak"
ends = [[1050, 450], [1050, 650]]
fragility = [[102.4, 0], [103, 0.3], [103.5, 1]]
breach_width = 40
breach_hours = 0.25
`)
}

// Stormy returns the brook with a trickle in it, and a storm whose depth each year draws.
func Stormy() Site {
	site := withSeries().Replace("study.toml", "[inflow]", "[inflow]\nflow = 5")
	site["study.toml"] = strings.Replace(site["study.toml"], "log_mean = 2.2\nlog_sd = 0.25\nlog_skew = -0.3\n", "", 1)
	return site.Append("study.toml", "[rain]\nrate = 'rain_mm_h'\nunit = 'mm'\nlocation = 250\nscale = 100\nshape = -0.1\ninfiltration = 5\n")
}
