package basin

import (
	_ "embed" // for the study file
	"fmt"
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/portable"
)

//go:embed catalogue.toml
var catalogueTemplate string

// A storm has its peaks of the river in m³/s, of the surge in metres and of the rain in mm an hour.
type storm struct {
	kind                     string
	number, hours            int
	rate, river, surge, rain float64
}

// Winter storms are long and swell the river. Hurricanes are short, and bring the sea and cloudbursts.
var storms = []storm{
	{"winter", 1, 36, 1.2, 900, 0.3, 2}, {"winter", 2, 36, 0.3, 1500, 0.5, 3}, {"winter", 3, 48, 0.06, 2000, 0.4, 4}, {"winter", 4, 48, 0.01, 2600, 0.8, 6},
	{"hurricane", 1, 18, 0.15, 400, 1.5, 20}, {"hurricane", 2, 18, 0.04, 700, 2.4, 35}, {"hurricane", 3, 24, 0.01, 1400, 3.1, 50}, {"hurricane", 4, 24, 0.002, 1100, 4.2, 60},
}

func (s storm) series() []byte {
	const tidalHours, baseFlow = 12.4, 60
	text := []byte("hours,river_m3s,sea_m,rain_mm_h\n")
	for hour := range s.hours + 1 {
		from := float64(hour-s.hours/2) / float64(s.hours)
		bell := func(width float64) float64 { return portable.Exp(-from * from / (width * width)) }
		tide, _ := portable.Sincos(2 * math.Pi * float64(hour) / tidalHours)
		text = fmt.Appendf(text, "%d,%.0f,%.2f,%.1f\n", hour, baseFlow+float64((s.river-baseFlow)*bell(0.18)), float64(0.4*tide)+float64(s.surge*bell(0.15)), s.rain*bell(0.08))
	}
	return text
}

// WriteCatalogue is like Write, for a study whose floods are a catalogue of storms.
func (t Town) WriteCatalogue(dir string) error {
	files, table := map[string][]byte{}, []byte("storm,kind,rate,series\n")
	for _, s := range storms {
		name := fmt.Sprint(s.kind, "-", s.number)
		files[name+".csv"], table = s.series(), fmt.Appendf(table, "%s,%s,%v,%[1]s.csv\n", name, s.kind, s.rate)
	}
	files["storms.csv"] = table
	return t.write(dir, catalogueTemplate, files)
}
