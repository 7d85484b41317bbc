package priority

import "golang.org/x/sys/windows"

// Lower gives this process the lowest priority.
func Lower() error {
	return windows.SetPriorityClass(windows.CurrentProcess(), windows.IDLE_PRIORITY_CLASS)
}

// Follow has nothing to do, since a child inherits all that counts.
func Follow() {}
