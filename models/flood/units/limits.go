package units

// Hour is in seconds.
const Hour = 3600

const (
	// MaxHeight bounds a curve's depths and a scenario's changes, in feet or metres.
	MaxHeight = 1000
	// MaxFlow (in cubic metres a second) is several times the Amazon in flood.
	MaxFlow = 2e6
	// MaxHours is the longest flood.
	MaxHours = 1000
	// maxRain, in metres a second, is above the most that has fallen in a minute.
	maxRain = 2.5 / Hour
	// MaxCoordinate is several times round the Earth, in feet.
	MaxCoordinate = 1e9
)

// Manning's n lies between glass and dense forest.
const (
	Smoothest = 0.005
	Roughest  = 1
)

// No land is higher or lower, in feet or metres. Beyond lie markers for missing data.
const (
	MaxElevation = 30_000
	MinElevation = -2_000
)

// A Quantity is something that is measured: the units that it may be given in, and its range in metres and seconds.
type Quantity struct {
	Units       []Unit
	Least, Most float64
}

// The quantities that a flood's series and its size may be.
var (
	FlowRate = Quantity{Flows, 0, MaxFlow}
	RainRate = Quantity{[]Unit{{"mm_h", 0.001 / Hour}, {"in_h", 0.0254 / Hour}, {"mm_d", 0.001 / (24 * Hour)}, {"in_d", 0.0254 / (24 * Hour)}}, 0, maxRain}
	// WaterLevel reaches the highest lake. Within its limits, steps between rows tell markers from levels.
	WaterLevel = Quantity{Lengths, -500, 6500}
	// RainDepth reaches the most that a storm has brought, which is 4.9 m in four days.
	RainDepth = Quantity{[]Unit{millimetre, inch}, 0, 5}
)
