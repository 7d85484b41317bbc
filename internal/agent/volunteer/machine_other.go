//go:build !linux && !darwin && !windows

package volunteer

import "errors"

func onBattery() (bool, error) { return false, errors.ErrUnsupported }
