package volunteer

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

func onBattery() (bool, error) { return discharging(os.DirFS("/sys/class/power_supply")) }

func discharging(supplies fs.FS) (bool, error) {
	entries, err := fs.ReadDir(supplies, ".")
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil // a kernel without battery drivers
	}
	for _, entry := range entries {
		says := func(attribute, value string) bool {
			text, _ := fs.ReadFile(supplies, path.Join(entry.Name(), attribute))
			return strings.TrimSpace(string(text)) == value
		}
		// A mouse's battery has the scope Device.
		if says("status", "Discharging") && !says("scope", "Device") {
			return true, nil
		}
	}
	return false, err
}

// lowerPriority renices each thread, since on Linux a priority is a thread's.
// New threads inherit it, and the second pass catches any made during the first.
func lowerPriority() error {
	const nicest = 19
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
	return nil
}
