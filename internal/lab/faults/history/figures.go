package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/client"
)

// settleTime keeps the wake of one fault out of the measurement of the next.
const settleTime = time.Second

// Figures say how much a history shows, and what its faults cost.
type Figures struct {
	Seconds float64              `json:"seconds"`
	Calls   map[Outcome]int      `json:"calls"`
	Jobs    map[client.State]int `json:"jobs"`
	Shards  uint64               `json:"sealed_shards"`
	Replays int                  `json:"replays"`
	Faults  map[string]int       `json:"faults"`

	Outages        int        `json:"outages"`
	CallsInOutages map[Op]int `json:"calls_in_outages"`
	SlowestStatus  float64    `json:"slowest_status_seconds"`
	// LongestStandstill is the longest time in which no job was seen to advance.
	LongestStandstill float64 `json:"longest_standstill_seconds"`
	// Resumed has the seconds from a fault on the leader until a job was next seen to
	// advance, in rising order by kind of fault. It leaves out faults that overlapped others.
	Resumed map[string][]float64 `json:"resumed_seconds"`

	// Calm and Struck are the sealed jobs during which no fault hit the leader, and the others.
	Calm   Cost `json:"calm"`
	Struck Cost `json:"struck"`
	// Runs are those that the pool knew of, in all jobs. FleetRuns were made.
	Runs      uint64 `json:"runs"`
	FleetRuns uint64 `json:"fleet_runs,omitempty"`
}

// Cost is the runs that some jobs took.
type Cost struct {
	Jobs   int    `json:"jobs"`
	Shards uint64 `json:"shards"`
	Runs   uint64 `json:"runs"`
}

// Measure returns a history's figures.
func Measure(h *History) Figures {
	c := index(h)
	f := Figures{Calls: map[Outcome]int{}, Jobs: map[client.State]int{}, Faults: map[string]int{}, Resumed: map[string][]float64{}, Outages: len(h.Outages), CallsInOutages: map[Op]int{}}
	if h.End != nil {
		f.FleetRuns = h.End.FleetRuns
	}
	for _, call := range c.calls {
		f.addCall(call, c.inOutage(call.Span))
	}
	for _, j := range c.jobs {
		f.addJob(j, h.Faults)
	}
	advances := c.advances()
	for i := 1; i < len(advances); i++ {
		f.LongestStandstill = max(f.LongestStandstill, (advances[i].Ended - advances[i-1].Ended).Seconds())
	}
	for _, fault := range h.Faults {
		f.Faults[fault.Kind]++
		if took, ok := c.resumed(fault, advances); ok {
			f.Resumed[fault.Kind] = append(f.Resumed[fault.Kind], took.Seconds())
			slices.Sort(f.Resumed[fault.Kind])
		}
	}
	return f
}

func (f *Figures) addCall(call *Call, inOutage bool) {
	f.Seconds = call.Ended.Seconds()
	f.Calls[call.Outcome]++
	if call.Replay != nil {
		f.Replays++
	}
	if inOutage {
		f.CallsInOutages[call.Op]++
	}
	if call.Op == Status {
		f.SlowestStatus = max(f.SlowestStatus, call.Took().Seconds())
	}
}

func (f *Figures) addJob(j *job, faults []Fault) {
	end := j.last()
	f.Jobs[end.State]++
	f.Runs += end.Runs
	sealed := slices.IndexFunc(j.sightings, func(s sighting) bool { return s.State == client.Sealed })
	if sealed < 0 {
		return
	}
	f.Shards += j.order.Shards
	life, cost := Span{j.sightings[0].Began, j.sightings[sealed].Ended}, &f.Calm
	if slices.ContainsFunc(faults, func(fault Fault) bool { return fault.Leader && Span{fault.Began, fault.Began}.within(life) }) {
		cost = &f.Struck
	}
	*cost = Cost{cost.Jobs + 1, cost.Shards + j.order.Shards - j.order.Reused, cost.Runs + end.Runs}
}

// advances returns spans in each of which some job is known to have advanced, in the order of their ends.
func (c *checker) advances() (spans []Span) {
	for _, j := range c.jobs {
		latest := j.sightings[0]
		for _, s := range j.sightings {
			if s.Accepted+s.Screened > latest.Accepted+latest.Screened {
				spans = append(spans, Span{latest.Began, s.Ended})
			}
			if s.Accepted+s.Screened >= latest.Accepted+latest.Screened {
				latest = s
			}
		}
	}
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.Ended, b.Ended) })
	return spans
}

// resumed counts only an advance between two views that were both asked for after the
// fault had struck, so that work from before it cannot pass for new work.
func (c *checker) resumed(fault Fault, advances []Span) (time.Duration, bool) {
	i := slices.IndexFunc(advances, func(s Span) bool { return s.Began > fault.Began })
	if !fault.Leader || i < 0 {
		return 0, false
	}
	gap := Span{fault.Began - settleTime, advances[i].Ended}
	crowded := slices.ContainsFunc(c.Faults, func(other Fault) bool { return other.Span != fault.Span && other.overlaps(gap) })
	return gap.Ended - fault.Began, !crowded
}
