package agent

import "runtime/debug"

// shrink gives the system back the memory that compiling and running kernels left behind.
func shrink() {
	debug.FreeOSMemory()
	trimCHeap()
	dropCodePages()
}
