package replay

import (
	"os"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func TestAReaderRunsOnlyTheShardsOfItsSourceThatWereNotHandedOver(t *testing.T) {
	const tiles = 8
	for name, test := range map[string]struct {
		checked, damaged, wantRun int
	}{
		"all were checked":         {tiles, 0, 0},
		"a sample was":             {3, 0, tiles - 3},
		"two were damaged on disk": {tiles, 2, 2},
	} {
		source, reader := exporttest.Chain(t, 1, tiles, 1).Open(t), exporttest.Chain(t, 2, tiles, 1).Open(t)
		var w *workshop
		load := func(export *bundle.Export, h *Handover) (*compute.Runner, error) {
			h.files.memory.limit = 0
			for place, i := h.files.disk.byUse.Front(), 0; place != nil && i < test.damaged; place, i = place.Next(), i+1 {
				if err := os.WriteFile(place.Value.(*madeShard).pathOf(0), []byte("lies"), 0o600); err != nil {
					return nil, err
				}
			}
			w = newWorkshop(sandbox.DefaultEngine)
			return w.load(export, h)
		}
		// On one core, no shard opens a file just as another finds it damaged.
		_, err := Together{Load: load, Cores: 1}.Check(t.Context(), []Share{{reader, reader.Subtrees}, {source, source.Subtrees[:test.checked]}})
		if ran := w.files.firsts + w.files.again; err != nil || ran != test.wantRun {
			t.Errorf("%s: the reader ran %d of them, and not %d: %v", name, ran, test.wantRun, err)
		}
		if _, err := os.Stat(w.handover.files.folder); err == nil {
			t.Errorf("%s: the files were left on disk", name)
		}
	}
}
