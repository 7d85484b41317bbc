package pooltest

import (
	"testing"
	"time"
)

// Patience only turns a hang into a failure. No test takes this long to pass.
const Patience = 3 * time.Minute

// Eventually returns once holds does. what completes "it never happened that".
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	// Asking a pool every 10 ms takes a sixth of a core, so a long wait asks less often.
	for began := time.Now(); !holds(); time.Sleep(min(10*time.Millisecond+time.Since(began)/10, 100*time.Millisecond)) {
		if time.Since(began) > Patience {
			t.Fatalf("it never happened that %s", what)
		}
	}
}
