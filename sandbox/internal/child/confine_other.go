//go:build !windows && (!linux || !(amd64 || arm64))

package child

import "errors"

// Confine is only for Linux and Windows.
func Confine() error { return errors.ErrUnsupported }
