//go:build !linux

package bench

import "errors"

var errNoPinning = errors.New("servers can have cores of their own only on Linux")

func allowedCores() ([]int, error) { return nil, errNoPinning }

func moveTo([]int) error { return errNoPinning }
