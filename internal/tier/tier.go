// Package tier parts the tests into quick ones, which `go test ./...` runs, and long ones, which need `-tags long`.
package tier

import "testing"

// Long skips a test unless the long tier was asked for. Call it first in any test that takes over a CPU-second, or waits for over three seconds.
func Long(t testing.TB) {
	t.Helper()
	if !long {
		t.Skip("a long test: run it with -tags long")
	}
}

// Numerical is [Long] for a test of figures alone. The run under the race detector, which passes -short, leaves it out:
// there it would take minutes, and other tests run the same goroutines.
func Numerical(t testing.TB) {
	t.Helper()
	if Long(t); testing.Short() {
		t.Skip("a long numerical test: run it without -short")
	}
}
