//go:build unix

package volunteer

import (
	"os"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
)

// yielders are the programs that have been niced. The system adds up their time.
type yielders struct{}

func (yielders) seconds(machine cpu.TimesStat) float64 { return machine.Nice }

// localTime reads the machine's time zone afresh. Go reads it only once, and laptops travel.
func localTime() time.Time { return inZoneOf("/etc/localtime", time.Now()) }

func inZoneOf(file string, now time.Time) time.Time {
	rules, _ := os.ReadFile(file)
	zone, err := time.LoadLocationFromTZData("", rules)
	if _, overridden := os.LookupEnv("TZ"); overridden || err != nil {
		return now
	}
	return now.In(zone)
}
