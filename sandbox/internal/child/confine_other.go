//go:build !linux || !(amd64 || arm64)

package child

import "errors"

// Confine is only for Linux.
func Confine() error { return errors.ErrUnsupported }
