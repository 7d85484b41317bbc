package volunteer

import (
	"os"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
)

func TestTheZoneAndTheProcessesAreRead(t *testing.T) {
	_, want := time.Now().Zone()
	if _, offset := localTime().Zone(); offset != want {
		t.Errorf("the clock is %d s ahead of UTC, want %d", offset, want)
	}
	var y yielders
	y.seconds(cpu.TimesStat{})
	if _, listed := y.used[uintptr(os.Getpid())]; !listed {
		t.Errorf("this process is not among %v", y.used)
	}
}

func TestThePowerAndTheIdleTimeAreRead(t *testing.T) {
	if _, err := readPower(); err != nil {
		t.Error(err)
	}
	if idle, err := readIdleTime(); err != nil || idle < 0 {
		t.Errorf("got %v and %v", idle, err)
	}
}
