package agent

import (
	"math"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// assignable has the engines that a lease can name. allowance is how many times as long a shard may run on
// each as on the fastest. That is well over the usual factor, since a kernel may suit one engine badly.
var assignable = map[sandbox.Engine]struct {
	number    wire.Engine
	allowance float64
}{
	sandbox.Wasmtime:    {wire.Engine_ENGINE_WASMTIME, 1},
	sandbox.Wazero:      {wire.Engine_ENGINE_WAZERO, 16},
	sandbox.Interpreter: {wire.Engine_ENGINE_INTERPRETER, 2000},
}

func (a *Agent) offeredEngines() (numbers []wire.Engine) {
	for _, e := range a.config.Engines() {
		numbers = append(numbers, assignable[e].number)
	}
	return numbers
}

// engineFor returns the engine that a lease names, if the runner has it. It is empty for the runner's own.
func (a *Agent) engineFor(grant *wire.Lease) (_ sandbox.Engine, has bool) {
	if grant.Engine == wire.Engine_ENGINE_OWN {
		return "", true
	}
	engines := a.config.Engines()
	at := slices.IndexFunc(engines, func(e sandbox.Engine) bool { return assignable[e].number == grant.Engine })
	if at < 0 {
		return "", false
	}
	return engines[at], true
}

// timeoutOn lengthens a job's limit for an engine that is slower than the machine's own. Zero is none.
func timeoutOn(assigned, own sandbox.Engine, timeout time.Duration) time.Duration {
	factor := max(1, assignable[assigned].allowance/assignable[own].allowance)
	return time.Duration(min(float64(timeout)*factor, math.MaxInt64/2))
}
