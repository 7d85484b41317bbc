package brook

import (
	"fmt"
	"regexp"
	"strings"
)

// Catalogued returns the brook with a catalogue of three storms, each with its series of flow and rain.
func Catalogued() Site {
	site := New().Replace("study.toml", "duration_hours = 3", "").Replace("study.toml", "[inflow]", "[inflow]\nflow = 'flow_m3s'")
	site["study.toml"] = regexp.MustCompile(`log_.*\n`).ReplaceAllString(site["study.toml"], "")
	for name, peak := range map[string]int{"thaw": 250, "front": 400, "cyclone": 900} {
		site[name+".csv"] = fmt.Sprintf("hours,flow_m3s,rain_mm_h\n0,1,0\n1,%d,%d\n2,%[1]d,0\n3,1,0\n", peak, peak/20)
	}
	return site.Append("study.toml", "[rain]\nrate = 'rain_mm_h'\n[catalogue]\nfile = 'storms.csv'\n").
		Append("storms.csv", "storm,kind,rate,series\nthaw,winter,1.5,thaw.csv\nfront,winter,0.25,front.csv\ncyclone,summer,0.015,cyclone.csv\n")
}

// Gridded returns a study of two houses, and a catalogue with some rows. Its grids 1.asc, 3.asc and 5.asc cost so many hundred
// thousands. The first two wet only the western house, and the last both.
func Gridded(rows string) Site {
	site := Site{
		"buildings.csv": "id,x_m,y_m,occtype,found_ht,val_struct,val_cont\nwest,50,50,RES,0,1000000,0\neast,150,50,RES,0,1000000,0\n",
		"curves.csv":    "occtype,part,depth_m,damage_pct,sd_pct\nRES,structure,0,0,0\nRES,structure,5,50,10\nRES,structure,10,100,0\n",
		"storms.csv":    strings.TrimSpace(rows) + "\n",
		"study.toml": "seed = 1\nyears = 100_000\nuncertainty = false\nbuildings = { file = 'buildings.csv', height_unit = 'm', curves = 'curves.csv' }\n" +
			"[catalogue]\nfile = 'storms.csv'\nholds = 'depth'\nunit = 'm'\n",
	}
	for name, depths := range map[string]string{"1": "1 0", "3": "3 0", "5": "4 1"} {
		site[name+".asc"] = "ncols 2\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 100\n0 0\n" + depths + "\n"
	}
	return site
}
