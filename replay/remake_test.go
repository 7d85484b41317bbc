package replay

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shirou/gopsutil/v4/disk"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A watchedWorkshop has no room in memory. It notes the most shards of sources that ran at once, and the most sources that were loaded.
type watchedWorkshop struct {
	*workshop
	mostRunning, mostLoaded int
}

func watch(t *testing.T, export *bundle.Export, cores int) *watchedWorkshop {
	w := &watchedWorkshop{workshop: newWorkshop(sandbox.DefaultEngine)}
	w.files.memory.limit = 0
	w.runners.remake = func(input contract.Input, source *bundle.Recipe) inputs.Kept {
		kept := w.remake(input, source)
		prove := kept.Prove
		kept.Prove = func(ctx context.Context, file uint64, want contract.Digest) error {
			w.count()
			return prove(ctx, file, want)
		}
		return kept
	}
	var err error
	if w.reader, err = w.runners.load(&export.Recipe); err != nil {
		t.Fatal(err)
	}
	w.reader.Cores, w.reader.OnClose = cores, w.close
	t.Cleanup(w.reader.Close)
	return w
}

func (w *watchedWorkshop) count() {
	w.runners.mu.Lock()
	defer w.runners.mu.Unlock()
	running, loaded := 0, 0
	for _, source := range w.runners.sources {
		if running += source.users; source.get != nil {
			loaded++
		}
	}
	w.mostRunning, w.mostLoaded = max(w.mostRunning, running), max(w.mostLoaded, loaded)
}

// Each of the export's shards reads all 130 files of its source, of which 104 are not empty.
func TestFilesThatDoNotFitMemoryAreKeptOnDiskAndCheckedThere(t *testing.T) {
	export, err := bundle.Open("../docs/vectors/match/kept-folder.zip", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer export.Close()
	w := watch(t, export, 1)
	replay := func(when string, madeAgain int) {
		if err := Check(t.Context(), w.reader, export.Subtrees, nil); err != nil || w.files.again != madeAgain {
			t.Errorf("%s: %d files were made again, and not %d: %v", when, w.files.again, madeAgain, err)
		}
	}
	replay("at first", 0)
	spilt, _ := filepath.Glob(filepath.Join(w.files.folder, "*"))
	if len(spilt) != 103 || os.Truncate(spilt[0], 1) != nil || os.WriteFile(spilt[1], []byte("wrong bytes"), 0o600) != nil {
		t.Fatalf("%d files are on disk, beside the newest", len(spilt))
	}
	replay("after two were damaged", 2)
	replay("once more", 2)
	if w.close(); os.Remove(spilt[2]) == nil {
		t.Error("the files were left on disk")
	}
}

func checkChain(t *testing.T, steps int, tiles uint64, reach, cores int) {
	export := exporttest.Chain(t, steps, tiles, reach).Open(t)
	w := watch(t, export, cores)
	if err := Check(t.Context(), w.reader, export.Subtrees, nil); err != nil {
		t.Fatal(err)
	}
	if w.files.firsts != (steps-1)*int(tiles) || w.files.again > 0 || w.mostRunning > 3*cores || w.mostLoaded > mostIdle+3*cores {
		t.Errorf("%d shards ran to their end, and %d again. %d ran at once, and %d sources were loaded", w.files.firsts, w.files.again, w.mostRunning, w.mostLoaded)
	}
}

func TestAChainHoldsFewStepsAndEndsEachShardOnce(t *testing.T) {
	for _, reach := range []int{0, 1, 9} {
		for _, cores := range []int{1, 4} {
			t.Run(fmt.Sprint("reach ", reach, " on ", cores), func(t *testing.T) { checkChain(t, 40, 8, reach, cores) })
		}
	}
}

func TestTheLongestChainReplays(t *testing.T) {
	tier.Long(t)
	checkChain(t, contract.MaxSources+1, 2, 1, 2)
}

func TestAChainReplaysInChildProcesses(t *testing.T) {
	tier.Long(t)
	compute.Confinement = &compute.Children{Unconfined: func(error) {}}
	defer func() { compute.Confinement = nil }()
	checkChain(t, mostIdle+4, 4, 1, 2)
}

func TestTheBoundOnDiskGrowsToWhatAStepNeeds(t *testing.T) {
	const steps, tiles = 20, 8
	export := exporttest.Chain(t, steps, tiles, tiles).Open(t)
	w := watch(t, export, 1)
	w.files.disk.limit = 0
	err := Check(t.Context(), w.reader, export.Subtrees, nil)
	if onDisk := w.files.disk.byUse.Len(); err != nil || w.files.again > 5*tiles || onDisk > 5*tiles {
		t.Errorf("%d shards ran again, and %d are on disk: %v", w.files.again, onDisk, err)
	}
}

func TestAChainWithNoRoomForItsFilesSaysSo(t *testing.T) {
	export := exporttest.Chain(t, 10, 8, 8).Open(t)
	w := watch(t, export, 1)
	w.files.folder = filepath.Join(t.TempDir(), "missing")
	err := Check(t.Context(), w.reader, export.Subtrees, nil)
	if err == nil || !strings.Contains(err.Error(), "temporary folder") || strings.Contains(err.Error(), "MISMATCH") {
		t.Errorf("got %v", err)
	}
}

func TestKeptFilesLeaveTheEnginesRoomInTheTemporaryFolder(t *testing.T) {
	export := exporttest.Chain(t, 3, 4, 4).Open(t)
	w := watch(t, export, 1)
	err := Check(t.Context(), w.reader, export.Subtrees, nil)
	if room, unknown := disk.Usage(w.files.folder); err != nil || unknown != nil || w.files.room > room.Total-min(room.Total/4, enginesBytes) {
		t.Errorf("they may take %d bytes of %+v: %v, %v", w.files.room, room, err, unknown)
	}
	w.files.room = w.files.disk.bytes / 2
	if w.files.spill(w.files.memory.takeOldest()); w.files.disk.bytes > w.files.room+shardBytesOnDisk {
		t.Errorf("they take %d bytes of %d", w.files.disk.bytes, w.files.room)
	}
}
