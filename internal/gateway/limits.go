package gateway

import "time"

// limits bound what peers share, and how long they may keep it. Tests shrink them.
type limits struct {
	// longHellos bounds the memory of strangers. Each may take longHelloTime before it counts as falling behind.
	longHellos    int
	longHelloTime time.Duration
	// requests bounds the sockets that API requests take from a coordinator. Most are long polls.
	requests int
	// cachedDownloads bounds the files and sockets that offices' caches keep open.
	cachedDownloads int
	// rollCallWindow is how many replies a new leader may always owe before the gateway introduces no more agents.
	rollCallWindow int
	// readStall ends an upload that has stopped.
	readStall time.Duration
	// writeStall ends a download that has stopped. It is long, since megabytes
	// of socket buffers may have to drain over a slow link before a write returns.
	writeStall time.Duration
}

func newLimits() limits {
	return limits{
		longHellos:      256,
		longHelloTime:   2 * time.Second,
		requests:        2048,
		cachedDownloads: 4096,
		rollCallWindow:  512,
		readStall:       30 * time.Second,
		writeStall:      5 * time.Minute,
	}
}
