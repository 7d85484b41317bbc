package study

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

// version is the newest study file that this program reads.
const version = 1

// File is a study file as its author wrote it. docs/flood.md describes the keys.
type File struct {
	Version       int     `toml:"version"`
	Name          string  `toml:"name"`
	Seed          any     `toml:"seed"`
	Years         int64   `toml:"years"`
	YearsPerShard int64   `toml:"years_per_shard"`
	Precision     float64 `toml:"precision"`
	Mode          string  `toml:"mode"`
	Uncertainty   bool    `toml:"uncertainty"`
	Currency      string  `toml:"currency"`
	Pool          PoolUse `toml:"pool"`

	yearsOverride int64

	Terrain struct {
		File          string `toml:"file"`
		Unit          string `toml:"unit"`
		ElevationUnit string `toml:"elevation_unit"`
		CRS           string `toml:"crs"`
		Blocks        *bool  `toml:"blocks"`

		Tiles  []tileFile `toml:"tiles"`
		Survey string     `toml:"survey"`

		Datum     string `toml:"datum"`
		NoBanks   bool   `toml:"no_banks"`
		Unchecked bool   `toml:"unchecked"`
	} `toml:"terrain"`

	Buildings struct {
		File       string            `toml:"file"`
		Layer      string            `toml:"layer"`
		CRS        string            `toml:"crs"`
		Occtype    string            `toml:"occtype"`
		Columns    map[string]string `toml:"columns"`
		HeightUnit string            `toml:"height_unit"`
		Curves     string            `toml:"curves"`
		CurveUnit  string            `toml:"curve_unit"`
		Occupancy  string            `toml:"occupancy"`

		Datum             string `toml:"datum"`
		ContentsPercentOf string `toml:"contents_percent_of"`
	} `toml:"buildings"`

	Flows struct {
		Unit         string   `toml:"unit"`
		Distribution string   `toml:"distribution"`
		Peaks        string   `toml:"peaks"`
		LogMean      *float64 `toml:"log_mean"`
		LogSD        *float64 `toml:"log_sd"`
		LogSkew      *float64 `toml:"log_skew"`
		peaksFile
	} `toml:"flows"`

	Hydraulics struct {
		ManningN         any      `toml:"manning_n"`
		HydrographLength any      `toml:"hydrograph_length"`
		Roughness        string   `toml:"roughness"`
		Series           string   `toml:"series"`
		Theta            float64  `toml:"theta"` // of release 0.2.0's smoothing; read and unused
		Alpha            float64  `toml:"alpha"`
		DryDepth         *float64 `toml:"dry_depth"`
		LeastDepth       *float64 `toml:"least_depth"`
		Subgrid          *int     `toml:"subgrid"`
		HighestDam       float64  `toml:"highest_dam"`
		RampHours        float64  `toml:"ramp_hours"`
		DurationHours    *float64 `toml:"duration_hours"`
	} `toml:"hydraulics"`

	Economics *economicsFile `toml:"economics"`

	Maps     *mapsFile      `toml:"maps"`
	Observed []observedFile `toml:"observed"`

	Sea  *seaFile  `toml:"sea"`
	Rain *rainFile `toml:"rain"`

	Correlation correlationFile `toml:"correlation"`
	Reaches     []reachFile     `toml:"reach"`
	Culverts    []culvertFile   `toml:"culvert"`

	Inflow      *inflowFile    `toml:"inflow"`
	Tributaries []inflowFile   `toml:"tributary"`
	Outflows    []outflow      `toml:"outflow"`
	Scenarios   []scenarioFile `toml:"scenario"`
}

// PoolUse is handed on to each job file, which checks it.
type PoolUse struct {
	Assurance string `toml:"assurance,omitempty"`
	Timeout   string `toml:"timeout,omitempty"`
	Group     string `toml:"group,omitempty"`
	Vouched   bool   `toml:"vouched,omitempty"`
}

// stretch is part of one edge of the terrain.
type stretch struct {
	Edge string   `toml:"edge"`
	From *float64 `toml:"from"`
	To   *float64 `toml:"to"`
}

// peaksFile is the keys that a river's peaks and the sea's share.
type peaksFile struct {
	Location    *float64 `toml:"location"`
	Scale       *float64 `toml:"scale"`
	Shape       *float64 `toml:"shape"`
	RecordYears int      `toml:"record_years"`
	Sizes       int      `toml:"sizes"`
	ExtraSizes  *int     `toml:"extra_sizes"`
	Lowest      float64  `toml:"lowest"`
	Highest     float64  `toml:"highest"`
	DryBelow    float64  `toml:"dry_below"` // read and unused: full mode finds its harmless years itself
}

type inflowFile struct {
	stretch
	Point      []float64 `toml:"point"`
	Share      *float64  `toml:"share"`
	Hydrograph string    `toml:"hydrograph"`
	Flow       any       `toml:"flow"`
	CalmFlow   *float64  `toml:"calm_flow"`
}

type seaFile struct {
	stretch
	Below  *float64    `toml:"below"`
	Level  any         `toml:"level"`
	Datum  string      `toml:"datum"`
	CutOff string      `toml:"cut_off"`
	Tide   string      `toml:"tide"`
	Maxima *maximaFile `toml:"maxima"`
	peaksFile

	CalmLevel       *float64 `toml:"calm_level"`
	SurgeShiftHours any      `toml:"surge_shift_hours"`
}

type maximaFile struct {
	File   string `toml:"file"`
	Column string `toml:"column"`
	Unit   string `toml:"unit"`
}

type outflow struct {
	stretch
	Slope float64 `toml:"slope"`
}

type scenarioFile struct {
	Name        string            `toml:"name"`
	Against     string            `toml:"against"`
	Terrain     string            `toml:"terrain"`
	Maps        map[string]string `toml:"maps"`
	Levees      []levee           `toml:"levee"`
	RaiseFloors float64           `toml:"raise_floors"`
	RaiseWhere  map[string]any    `toml:"raise_where"`
	RemoveWhere map[string]any    `toml:"remove_where"`
	ValueFactor *float64          `toml:"value_factor"`
	ValueWhere  map[string]any    `toml:"value_where"`
	SeaRise     float64           `toml:"sea_rise"`
	FlowFactor  any               `toml:"flow_factor"`

	DamageBegins *float64 `toml:"damage_begins"`

	Cost       *float64 `toml:"cost"`
	AnnualCost *float64 `toml:"annual_cost"`

	Fragility map[string][][]float64 `toml:"fragility"`
	Culverts  []culvertFile          `toml:"culvert"`
}

type levee struct {
	Line  [][]float64    `toml:"line"`
	Lines string         `toml:"lines"`
	Layer string         `toml:"layer"`
	Cells string         `toml:"cells"`
	Where map[string]any `toml:"where"`
	Crest *float64       `toml:"crest"`
	Raise *float64       `toml:"raise"`
}

// parseFile reads a study file over the defaults.
func parseFile(text []byte) (*File, error) {
	f := &File{Version: version, Uncertainty: true, Currency: "USD"}
	f.Flows.Sizes = usualSizes
	h := &f.Hydraulics
	h.Alpha, h.RampHours = 0.7, 1

	err := tomltext.Decode(text, f)
	if f.Version != version {
		return nil, fmt.Errorf("version %d needs another release of Tidepool: this one reads version %d", f.Version, version)
	}
	if err == nil && f.Maps != nil {
		err = checkKeysOfMaps(text)
	}
	return f, err
}

// WithYears is the adjustment that --years makes. Zero changes nothing.
func WithYears(years int64) func(*File) {
	return func(f *File) {
		if years != 0 {
			f.Years, f.yearsOverride, f.Precision = years, years, 0
		}
	}
}

// bound is a setting and its allowed range.
type bound struct {
	key             string
	value, min, max float64
}

func checkBounds(bounds ...bound) error {
	for _, b := range bounds {
		if !(b.value >= b.min && b.value <= b.max) {
			return fmt.Errorf("%s is %.12g, but must lie between %.12g and %.12g", b.key, b.value, b.min, b.max)
		}
	}
	return nil
}
