package volunteer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"regexp"
	"strconv"
	"time"
)

// What the systems' tools print is read here, so that every system tests it.

// nobodyThere is the idle time of a machine at which nobody is signed in.
const nobodyThere = time.Duration(math.MaxInt64)

// askSystem runs one of the system's tools. One that hangs must not keep the agent from following its terms.
func askSystem(tool string, arguments ...string) ([]byte, error) {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	report, err := exec.CommandContext(ctx, tool, arguments...).Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", tool, err)
	}
	return report, nil
}

var (
	logindIdle      = regexp.MustCompile(`(?m)^IdleHint=(yes|no)$`)
	logindIdleSince = regexp.MustCompile(`(?m)^IdleSinceHint=(\d+)$`)
	macIdle         = regexp.MustCompile(`"HIDIdleTime" = (\d+)`)
	macCharge       = regexp.MustCompile(`\s(\d+)%;`)
)

// idleByLogind reads the verdict on all sessions together. A desktop that gives no hints counts as in use while anybody is signed in.
func idleByLogind(report []byte, now time.Time) (time.Duration, error) {
	idle := logindIdle.FindSubmatch(report)
	microseconds, hasSince := numberIn(report, logindIdleSince)
	switch {
	case idle == nil:
		return 0, errors.New("logind gives no hint")
	case string(idle[1]) == "no":
		return 0, nil
	case !hasSince || microseconds == 0:
		return nobodyThere, nil
	}
	return max(now.Sub(time.UnixMicro(microseconds)), 0), nil
}

func idleByIOReg(report []byte) (time.Duration, error) {
	if nanoseconds, found := numberIn(report, macIdle); found {
		return time.Duration(nanoseconds), nil
	}
	return 0, errors.New("the system gives no idle time")
}

var macOnMains = regexp.MustCompile(`'AC Power'`)

func powerByPMSet(report []byte) powerReading {
	percent, found := numberIn(report, macCharge)
	return powerReading{onBattery: !macOnMains.Match(report), hasCharge: found, percent: int(percent)}
}

func numberIn(report []byte, pattern *regexp.Regexp) (number int64, found bool) {
	match := pattern.FindSubmatch(report)
	if match == nil {
		return 0, false
	}
	number, err := strconv.ParseInt(string(match[1]), 10, 64)
	return number, err == nil
}
