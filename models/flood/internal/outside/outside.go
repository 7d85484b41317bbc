// Package outside gives tests the reference data that does not ship with Tidepool.
package outside

import (
	"os"
	"path/filepath"
	"testing"
)

// Path returns a file of the folder that TIDEPOOL_REFERENCE_DATA names, or skips the test.
// That path must be absolute, since each test runs in its own package's folder.
func Path(t *testing.T, name string) string {
	t.Helper()
	folder := os.Getenv("TIDEPOOL_REFERENCE_DATA")
	path := filepath.Join(folder, name)
	if _, err := os.Stat(path); folder == "" || err != nil {
		t.Skipf("TIDEPOOL_REFERENCE_DATA names no folder with the reference file %s", name)
	}
	return path
}
