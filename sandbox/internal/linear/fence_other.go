//go:build !linux

package linear

import "errors"

// Only Linux has fences.
var canFence = func() bool { return false }

func fence([]byte) error { return errors.ErrUnsupported }

func unfence([]byte) error { return errors.ErrUnsupported }

func populate([]byte) {}

func resident([]byte) []byte { return nil }
