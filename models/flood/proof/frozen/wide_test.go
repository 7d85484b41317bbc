//go:build cgo

package frozen

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// A small study passes 4 GiB too if its heap starts just below, and addresses that are never touched cost nothing.
func TestEveryProgramRebuildsItsExportsBeyond4GiB(t *testing.T) {
	tier.Long(t)
	defer func(usual uint64) { heapStart = usual }(heapStart)
	heapStart = 4<<30 - 1<<20
	for _, m := range Methods {
		exports := exporttest.Unpack(t, must(zstd.DecodeTo(nil, must(os.ReadFile(fmt.Sprintf("../testdata/method-%d.zip.zst", m.Number))))))
		path := filepath.Join(t.TempDir(), "study.zip")
		if err := os.WriteFile(path, exports.Get("river.zip"), 0o600); err != nil {
			t.Fatal(err)
		}
		if verdict, err := m.Rebuild(t.Context(), path, t.TempDir()); err != nil || verdict.Link != "" || len(verdict.Figures) == 0 {
			t.Errorf("method %d: %s: %s, %v", m.Number, verdict.Link, verdict.Problem, err)
		}
		stopped, stop := context.WithCancel(t.Context())
		stop()
		if err := m.run(stopped, filepath.Dir(path), t.TempDir(), []string{"verify", givenFolder + "/study.zip"}, nil, nil); !errors.Is(err, context.Canceled) {
			t.Errorf("method %d goes on after it is stopped: %v", m.Number, err)
		}
	}
}
