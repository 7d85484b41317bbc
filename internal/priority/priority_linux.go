package priority

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Most desktops share the processor among sessions first, and a nice value counts only inside one.
// So a session needs a nice value too. It is set in sessionFile, which a Linux that does not do this lacks.
const (
	nicest      = 19
	sessionFile = "/proc/self/autogroup"
)

// Lower renices each thread, since on Linux a priority is a thread's, and the session if this process leads it.
func Lower() error {
	// New threads inherit it, and the second pass catches any made during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.Setpriority(unix.PRIO_PROCESS, id, nicest); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	if session, _ := unix.Getsid(0); session == os.Getpid() {
		return lowerSession()
	}
	return nil
}

// Follow is for a child. If its parent was lowered, but has to share a terminal's session, it takes one of its own.
func Follow() {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // 20 minus the nice value
	session, err := os.ReadFile(sessionFile)
	if priority != 20-nicest || err != nil || strings.HasSuffix(string(session), " 19\n") {
		return
	}
	if _, err := unix.Setsid(); err == nil {
		_ = lowerSession() // it is still the lowest in its own
	}
}

// lowerSession does not use package os, which would meet EAGAIN by waiting on the poller.
func lowerSession() error {
	file, err := unix.Open(sessionFile, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer unix.Close(file)
	const attempts, gap = 20, 100 * time.Millisecond // Linux allows all its users one change in each gap
	for range attempts {
		_, err = unix.Write(file, []byte(strconv.Itoa(nicest)))
		if !errors.Is(err, unix.EAGAIN) {
			break
		}
		time.Sleep(gap)
	}
	return err
}
