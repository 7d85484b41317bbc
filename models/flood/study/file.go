package study

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/internal/tomltext"
	"github.com/tidepool-compute/tidepool/models/flood/study/dem"
	"github.com/tidepool-compute/tidepool/models/flood/study/maxima"
	"github.com/tidepool-compute/tidepool/models/flood/study/works"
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
	solverKey     string // one that the file has, if any

	Terrain struct {
		File          string `toml:"file"`
		Unit          string `toml:"unit"`
		ElevationUnit string `toml:"elevation_unit"`
		CRS           string `toml:"crs"`
		Blocks        *bool  `toml:"blocks"`

		Tiles  []dem.TileFile `toml:"tiles"`
		Survey string         `toml:"survey"`
	} `toml:"terrain"`

	Buildings struct {
		File       string            `toml:"file"`
		Layer      string            `toml:"layer"`
		CRS        string            `toml:"crs"`
		Occtype    string            `toml:"occtype"`
		Columns    map[string]string `toml:"columns"`
		HeightUnit string            `toml:"height_unit"`
		Curves     string            `toml:"curves"`
		Occupancy  string            `toml:"occupancy"`
		CurveUnit  string            `toml:"curve_unit"`
		OffTerrain string            `toml:"off_terrain"`

		baselineCurves string // if these are a scenario's

		DamageCorrelation float64 `toml:"damage_correlation"`
	} `toml:"buildings"`

	Tables *tablesFile `toml:"tables"`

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

	Maps      *mapsFile      `toml:"maps"`
	Observed  []observedFile `toml:"observed"`
	Catalogue *CatalogueFile `toml:"catalogue"`

	Sea  *seaFile  `toml:"sea"`
	Rain *rainFile `toml:"rain"`

	Correlation correlationFile     `toml:"correlation"`
	Reaches     []works.ReachFile   `toml:"reach"`
	Culverts    []works.CulvertFile `toml:"culvert"`
	Pumps       []works.PumpFile    `toml:"pump"`

	Inflow      *inflowFile    `toml:"inflow"`
	Tributaries []inflowFile   `toml:"tributary"`
	Outflows    []outflow      `toml:"outflow"`
	Scenarios   []scenarioFile `toml:"scenario"`
	Economics   *economicsFile `toml:"economics"`
}

// PoolUse is handed on to each job file, which checks it.
type PoolUse struct {
	Assurance string `toml:"assurance,omitempty"`
	Timeout   string `toml:"timeout,omitempty"`
	Group     string `toml:"group,omitempty"`
	Vouched   bool   `toml:"vouched,omitempty"`
	// PricingGroup is the Group of only those jobs that read the buildings.
	PricingGroup string `toml:"pricing_group,omitempty"`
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
	works.Stretch
	Point      []float64 `toml:"point"`
	Share      *float64  `toml:"share"`
	Hydrograph string    `toml:"hydrograph"`
	Flow       any       `toml:"flow"`
}

type seaFile struct {
	works.Stretch
	Below  *float64        `toml:"below"`
	Level  any             `toml:"level"`
	CutOff string          `toml:"cut_off"`
	Tide   string          `toml:"tide"`
	Maxima *maxima.SeaFile `toml:"maxima"`
	peaksFile

	SurgeShiftHours any `toml:"surge_shift_hours"`
}

type outflow struct {
	works.Stretch
	Slope float64 `toml:"slope"`
}

type scenarioFile struct {
	Name        string            `toml:"name"`
	Against     string            `toml:"against"`
	Terrain     string            `toml:"terrain"`
	Maps        map[string]string `toml:"maps"`
	Levees      []works.LeveeFile `toml:"levee"`
	RaiseFloors float64           `toml:"raise_floors"`
	RaiseWhere  map[string]any    `toml:"raise_where"`
	SeaRise     float64           `toml:"sea_rise"`
	FlowFactor  any               `toml:"flow_factor"`
	RainFactor  *float64          `toml:"rain_factor"`
	Catalogue   string            `toml:"catalogue"`

	Buildings   string         `toml:"buildings"`
	Curves      string         `toml:"curves"`
	ValueFactor *float64       `toml:"value_factor"`
	ValueWhere  map[string]any `toml:"value_where"`
	RemoveWhere map[string]any `toml:"remove_where"`
	appraisalFile

	Fragility map[string][][]float64 `toml:"fragility"`
	Culverts  []works.CulvertFile    `toml:"culvert"`
	Pumps     []works.PumpFile       `toml:"pump"`
}

// parseFile reads a study file over the defaults.
func parseFile(text []byte) (*File, error) {
	f := &File{Version: version, Uncertainty: true, Currency: "USD"}
	f.Flows.Sizes = usualSizes
	h := &f.Hydraulics
	h.ManningN, h.Alpha, h.RampHours = 0.035, 0.7, 1

	err := tomltext.Decode(text, f)
	if f.Version != version {
		return nil, fmt.Errorf("version %d needs another release of Tidepool: this one reads version %d", f.Version, version)
	}
	if f.solverKey = solverKeyIn(text); err == nil && f.Maps != nil && f.solverKey != "" {
		err = fmt.Errorf("%s is for the solver, which [maps] replaces; delete one of the two", f.solverKey)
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
