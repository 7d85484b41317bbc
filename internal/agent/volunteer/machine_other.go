//go:build !linux && !darwin && !windows

package volunteer

import "errors"

func onBattery() (bool, error) { return false, errors.ErrUnsupported }

func lowerPriority() error { return errors.ErrUnsupported }
