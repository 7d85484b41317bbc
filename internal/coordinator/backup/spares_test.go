package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// restoreWithABadBitIn damages the folder of a restored pool, whose log does not go back to the founding.
func restoreWithABadBitIn(t *testing.T, pattern string, options Options) error {
	restore := func(from string) (string, error) {
		member := replica.Config{Name: "c1", Address: "127.0.0.1:1", Dir: t.TempDir()}
		_, err := Restore(t.Context(), coordinator.Config{Replica: member}, []string{from}, options)
		return member.Dir, err
	}
	folder, err := restore("../../node/testdata/0.6.0.backup")
	paths, _ := filepath.Glob(filepath.Join(folder, "store-*", pattern))
	if err != nil || len(paths) == 0 {
		t.Fatal("there is no store to damage:", err)
	}
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		data[bytes.Index(data, []byte("analyst"))] ^= 1
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	_, err = restore(folder)
	return err
}

func TestOneBadBitCostsASmallPoolNothing(t *testing.T) {
	if err := restoreWithABadBitIn(t, "*.sst", Options{}); err != nil {
		t.Error(err)
	}
}
