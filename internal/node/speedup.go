package node

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
)

// SpeedUpVariable names the environment variable by which a benchmark tells coordinators how many times as fast as a
// real day it runs. The rules then wait that much less, and so cost what they would at the true pace. It is off because
// a real fleet would have its checks and copies too early. Set it only for a sped-up run. See journal/sped-up-rules.md.
const SpeedUpVariable = "TIDEPOOL_SPEED_UP"

func speedUpOfRules() (float64, error) {
	const most = 1e6
	text := cmp.Or(os.Getenv(SpeedUpVariable), "1")
	if factor, err := strconv.ParseFloat(text, 64); err == nil && factor >= 1 && factor <= most {
		return factor, nil
	}
	return 0, fmt.Errorf("%s is %.40q, but must be a number from 1 to %.0f", SpeedUpVariable, text, most)
}
