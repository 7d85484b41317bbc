package agent

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// dropCodePages unmaps the program's own code and constants, most of which an
// idle agent never touches again. The kernel maps them back from the file on use.
func dropCodePages() {
	program, _ := os.Executable()
	mappings, _ := os.ReadFile("/proc/self/smaps")
	var start, end uintptr
	ours := false
	for line := range strings.Lines(string(mappings)) {
		if first, _, _ := strings.Cut(line, " "); !strings.HasSuffix(first, ":") { // a mapping's heading
			var access string
			_, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &access)
			ours = err == nil && strings.HasSuffix(line, " "+program+"\n") && !strings.Contains(access, "w")
		}
		// A page that the loader has patched is anonymous, and is not in the file.
		if ours && strings.HasPrefix(line, "Anonymous:") && strings.HasSuffix(line, " 0 kB\n") {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED)
		}
	}
}
