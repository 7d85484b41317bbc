package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// The folder is that of a restored pool, whose log does not go back to the founding.
func TestOneBadBitCostsASmallPoolNothing(t *testing.T) {
	restore := func(from string) (string, error) {
		member := replica.Config{Name: "c1", Address: "127.0.0.1:1", Dir: t.TempDir()}
		_, err := Restore(t.Context(), coordinator.Config{Replica: member}, []string{from}, Options{})
		return member.Dir, err
	}
	folder, err := restore("../../node/testdata/0.6.0.backup")
	tables, _ := filepath.Glob(filepath.Join(folder, "store-*", "*.sst"))
	if err != nil || len(tables) == 0 {
		t.Fatal("there is no store to damage:", err)
	}
	table, _ := os.ReadFile(tables[0])
	if err := os.WriteFile(tables[0], bytes.Replace(table, []byte("analyst"), []byte("Analyst"), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := restore(folder); err != nil {
		t.Errorf("one bad bit has cost every job: %v", err)
	}
}
