package faults

import (
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestAChildSeesTheWrongDate(t *testing.T) {
	if !canShiftClocks {
		t.Skip("it changes code for amd64")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var output strings.Builder
	command := exec.Command("date", "+%s")
	command.Stdout, command.SysProcAttr = &output, endWithParent()
	must(t, startWithClockError(command, -10*time.Hour))
	must(t, command.Wait())
	seconds, err := strconv.ParseInt(strings.TrimSpace(output.String()), 10, 64)
	if behind := time.Since(time.Unix(seconds, 0)).Round(time.Hour); err != nil || behind != 10*time.Hour {
		t.Errorf("it is %v behind: %v", behind, err)
	}
}
