package gateway

import (
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// limits bound what peers share, and how long they may keep it. Tests shrink them.
type limits struct {
	// helloBytes holds the long Hellos of strangers, and valueBytes the large values that are on their way through.
	helloBytes, valueBytes *budget
	// requests bounds the sockets that API requests take from a coordinator. Most are long polls.
	requests int
	// cachedDownloads bounds the files and sockets that offices' caches keep open.
	cachedDownloads int
	// readStall ends an upload that has stopped, and a large frame that is this far behind minBytesPerSecond.
	readStall time.Duration
	// writeStall ends a download that has stopped. It is long, since megabytes
	// of socket buffers may have to drain over a slow link before a write returns.
	writeStall time.Duration
}

func newLimits() limits {
	return limits{
		helloBytes:      newBudget(64<<20, wire.MaxFrameBytes, helloTimeout/5),
		valueBytes:      newBudget(1<<30, maxValueBytes, 10*time.Second),
		requests:        2048,
		cachedDownloads: 4096,
		readStall:       30 * time.Second,
		writeStall:      5 * time.Minute,
	}
}
