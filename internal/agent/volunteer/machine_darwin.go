package volunteer

import "time"

func readPower() (powerReading, error) {
	report, err := askSystem("/usr/bin/pmset", "-g", "batt")
	if err != nil {
		return powerReading{}, err
	}
	return powerByPMSet(report), nil
}

func readIdleTime() (time.Duration, error) {
	report, err := askSystem("/usr/sbin/ioreg", "-r", "-d", "1", "-c", "IOHIDSystem")
	if err != nil {
		return 0, err
	}
	return idleByIOReg(report)
}
