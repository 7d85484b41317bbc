package volunteer

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
)

func onBattery() (bool, error) { return unplugged(os.DirFS("/sys/class/power_supply")) }

// unplugged believes a charger before a battery, since some full batteries say "Discharging" and some never know.
func unplugged(supplies fs.FS) (bool, error) {
	entries, err := fs.ReadDir(supplies, ".")
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil // a kernel without battery drivers
	}
	var discharging, unsure, chargerOff bool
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
		case online == "0":
			chargerOff = true
		default:
			return false, nil
		}
	}
	return discharging || unsure && chargerOff, err
}
