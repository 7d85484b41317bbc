package volunteer

import (
	"bytes"
	"os/exec"

	"golang.org/x/sys/unix"
)

func onBattery() (bool, error) {
	report, err := exec.Command("/usr/bin/pmset", "-g", "batt").Output()
	return err == nil && !bytes.Contains(report, []byte("'AC Power'")), err
}

func lowerPriority() error {
	const nicest = 20
	return unix.Setpriority(unix.PRIO_PROCESS, 0, nicest)
}
