package coordinator

import (
	"slices"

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
