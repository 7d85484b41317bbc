package coordinator

import (
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// poolEngine returns none for an engine that this release does not know.
func poolEngine(e wire.Engine) quorum.Engine {
	if slices.ContainsFunc(quorum.Engines(), func(known quorum.Engine) bool { return wire.Engine(known) == e }) {
		return quorum.Engine(e)
	}
	return quorum.NoEngine
}

// enginesOf returns what an agent runs by itself, and what it can be assigned. One of 0.5.0, or
// behind such a gateway, can be assigned nothing, but its platform ends in its engine and that engine's release.
func enginesOf(hello *wire.Hello) (own quorum.Engine, assignable quorum.EngineSet) {
	for _, e := range quorum.Engines() {
		if slices.Contains(hello.Engines, wire.Engine(e)) {
			assignable = assignable.With(e)
		}
		if strings.Contains(hello.Platform, "/"+e.String()+"-") {
			own = e
		}
	}
	if len(hello.Engines) > 0 {
		own = poolEngine(hello.Engines[0])
	}
	return own, assignable
}
