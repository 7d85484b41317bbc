package agent

import (
	"context"
	"fmt"
	"sync"

	"github.com/tidepool-compute/tidepool/sandbox"
)

// SelfTest runs the known-answer test, as an agent runs shards.
func SelfTest(engine sandbox.Engine) error {
	_, err := KernelsConfig{}.selfTest(engine)
	return err
}

// selfTest also says why the system does not confine kernels, if it does not.
func (c KernelsConfig) selfTest(engine sandbox.Engine) (unconfined, err error) {
	if c.InProcess {
		err = sandbox.SelfTest(engine)
	} else {
		budget := sandbox.NewBudget(func() sandbox.Limits { return sandbox.CompileLimits })
		unconfined, err = sandbox.Loader{Engine: engine, Budget: budget}.SelfTest(context.Background())
	}
	if err != nil {
		return nil, fmt.Errorf("this machine cannot compute for a pool: %w", err)
	}
	return unconfined, nil
}

// soundEngines tests the machine's own engine. The function lists that, and then the others that are safe here and pass the
// self-test. Those take most of the time, so they are tested only when it is called, and a saved shard need not wait for them.
func (c KernelsConfig) soundEngines() (own sandbox.Engine, all func() []sandbox.Engine, err error) {
	unconfined, err := c.selfTest(c.Engine)
	if err != nil {
		return "", nil, err
	}
	isSafe := func(e sandbox.Engine) bool { return unconfined == nil || e == e.IfUnconfined() }
	if !isSafe(c.Engine) {
		c.Engine = c.Engine.IfUnconfined()
		return c.soundEngines()
	} else if unconfined != nil {
		c.Logger.Info("only the WebAssembly engine confines kernels here", "engine", c.Engine, "why", unconfined)
	}
	return c.Engine, sync.OnceValue(func() []sandbox.Engine {
		engines := []sandbox.Engine{c.Engine}
		for _, other := range sandbox.AllEngines() {
			if other == c.Engine || !isSafe(other) {
				continue
			}
			if _, err := c.selfTest(other); err == nil {
				engines = append(engines, other)
			} else {
				c.Logger.Warn("this machine checks no answers on one of its engines", "error", err)
			}
		}
		return engines
	}), nil
}
