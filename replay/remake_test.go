package replay

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/internal/memo"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// Each of the export's shards reads all 130 files of its source, of which 104 are not empty.
func TestFilesThatDoNotFitMemoryAreKeptOnDiskAndCheckedThere(t *testing.T) {
	export, err := bundle.Open("../docs/vectors/match/kept-folder.zip", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer export.Close()
	w := newWorkshop(sandbox.DefaultEngine)
	w.recent = memo.New[sourceShard](0, madeShard.size)
	if w.reader, err = w.load(&export.Recipe); err != nil {
		t.Fatal(err)
	}
	defer w.reader.Close()
	w.reader.Cores = 1
	replay := func(when string) {
		if err := Check(t.Context(), w.reader, export.Subtrees, nil); err != nil {
			t.Errorf("%s: %v", when, err)
		}
	}
	replay("at first")
	spilt, _ := filepath.Glob(filepath.Join(w.folder, "*"))
	if len(spilt) != 104 || os.Truncate(spilt[1], 10) != nil {
		t.Fatalf("%d files are on disk", len(spilt))
	}
	replay("after one was damaged")
	w.loaded[0].Close()
	replay("without the source")
	if w.close(); os.Remove(spilt[0]) == nil {
		t.Error("the files were left on disk")
	}
}
