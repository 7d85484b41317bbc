// Package outside gives tests the reference data that does not ship with Tidepool.
package outside

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// Path returns a file of the folder shared/data beside the repository, or skips the test.
func Path(t *testing.T, name string) string {
	t.Helper()
	_, here, _, _ := runtime.Caller(0)
	path := filepath.Join(filepath.Dir(here), "../../../../../shared/data", name)
	if _, err := os.Stat(path); err != nil {
		t.Skipf("the reference file %s is not here", name)
	}
	return path
}
