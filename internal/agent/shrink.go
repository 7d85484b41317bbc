package agent

import "runtime/debug"

// shrink gives the system back the memory that loading kernels and folding shards left behind.
func shrink() {
	debug.FreeOSMemory()
	dropCodePages()
}
