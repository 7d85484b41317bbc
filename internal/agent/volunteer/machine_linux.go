package volunteer

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
	"time"
)

func readIdleTime() (time.Duration, error) {
	report, err := askSystem("loginctl", "show-session", "--property=IdleHint", "--property=IdleSinceHint")
	if err != nil {
		return 0, err
	}
	return idleByLogind(report, time.Now())
}

func readPower() (powerReading, error) { return powerOf(os.DirFS("/sys/class/power_supply")) }

// powerOf believes a charger before a battery, since some full batteries say "Discharging" and some never know.
// Of two batteries it takes the fuller, since a laptop empties one before the other.
func powerOf(supplies fs.FS) (power powerReading, err error) {
	entries, err := fs.ReadDir(supplies, ".")
	if errors.Is(err, fs.ErrNotExist) {
		return power, nil // a kernel without battery drivers
	}
	var discharging, unsure, chargerOff, chargerOn bool
	for _, entry := range entries {
		read := func(attribute string) string {
			text, _ := fs.ReadFile(supplies, path.Join(entry.Name(), attribute))
			return strings.TrimSpace(string(text))
		}
		switch status, online := read("status"), read("online"); {
		case read("scope") == "Device" || read("present") == "0": // a mouse's battery, or an empty bay
		case read("type") == "Battery" || read("type") == "UPS" || online == "":
			discharging = discharging || status == "Discharging"
			unsure = unsure || status != "Charging"
			if percent, err := strconv.Atoi(read("capacity")); err == nil {
				power.hasCharge, power.percent = true, max(power.percent, percent)
			}
		case online == "0":
			chargerOff = true
		default:
			chargerOn = true
		}
	}
	power.onBattery = !chargerOn && (discharging || unsure && chargerOff)
	return power, err
}
