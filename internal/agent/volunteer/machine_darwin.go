package volunteer

import (
	"bytes"
	"os/exec"
)

func onBattery() (bool, error) {
	report, err := exec.Command("/usr/bin/pmset", "-g", "batt").Output()
	return err == nil && !bytes.Contains(report, []byte("'AC Power'")), err
}
