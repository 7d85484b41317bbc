package fleetsim

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/sandbox"
)

var engineNumbers = map[sandbox.Engine]quorum.Engine{sandbox.Wasmtime: quorum.Wasmtime, sandbox.Wazero: quorum.Wazero, sandbox.Interpreter: quorum.Interpreter}

// assigned returns the engine that the run's lease names, if any.
func (r *run) assigned() sandbox.Engine {
	if r.Engine == quorum.NoEngine {
		return ""
	}
	return sandbox.Engine(r.Engine.String())
}

func (m *machine) offeredEngines() (engines []wire.Engine) {
	for _, e := range m.Build.Engines() {
		engines = append(engines, wire.Engine(engineNumbers[e]))
	}
	return engines
}

// workIn returns the seconds of work in a run's next shard, on its engine. It panics if the machine lacks that.
func (m *machine) workIn(r *run) float64 {
	j := m.sim.job(r.Job)
	work := float64(j.seconds[r.next])
	if r.Engine == quorum.NoEngine {
		return work
	}
	if !slices.Contains(m.Build.Engines(), r.assigned()) {
		panic(fmt.Sprintf("worker %d was assigned %v, which it lacks", m.id, r.Engine))
	}
	j.Assigned[r.Engine]++
	return work * r.Engine.SlowerThan(engineNumbers[m.Build.Engine()])
}
