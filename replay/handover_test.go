package replay

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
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

// sealed runs a job, as a pool would that holds these files for its kept input, if it has one.
func sealed(t *testing.T, job exporttest.Job, source *exporttest.Job, files ...[]byte) exporttest.Job {
	t.Helper()
	c := *job.Contract
	job.Contract = &c
	var contents []*inputs.Content
	if source != nil {
		var digests []contract.Digest
		for _, file := range files {
			digests = append(digests, contract.DigestOf(file))
		}
		tree := inputs.NewTree(c.Shards, func(_ context.Context, start, end uint64) ([]contract.Digest, error) { return digests[start:end], nil })
		kept := inputs.NewKept(inputs.KeptInput(source.Contract, "state", contract.JoinAll(digests)), inputs.Kept{
			Listing: tree.Listing,
			Read: func(_ context.Context, file uint64, p []byte, within uint64) error {
				copy(p, files[file][within:])
				return nil
			},
		})
		contents, c.Inputs = append(contents, kept), []contract.Input{kept.Outline("from", false)}
		job.Kept = map[string]exporttest.Kept{"from": {By: *source, Digests: digests}}
	}
	local, err := inputs.Describe(c.Inputs, contents)
	if err != nil {
		t.Fatal(err)
	}
	runner, err := compute.Load(sandbox.DefaultEngine, &c, job.Admitted, local.Set())
	if err != nil {
		t.Fatal(err)
	}
	defer runner.Close()
	if job.Values, _, err = runner.Kept(t.Context()); err != nil {
		t.Fatal(err)
	}
	return job
}

func TestAHandoverChangesNoVerdict(t *testing.T) {
	step := exporttest.Chain(t, 1, 2, 0)
	written, empty, forged := [][]byte{{1, 0, 0, 0}, {2, 0, 0, 0}}, [][]byte{{}, {}}, [][]byte{{1, 0, 0, 0}, {9, 0, 0, 0}}
	// Its shards end well, but fail since their files are too large. So those count as empty.
	failing := sealed(t, step, nil)
	failing.Contract.MayFail = 2
	failing.Contract.UseShardClocks()
	failing.Contract.Outputs = []contract.Output{{Name: "state", Reduce: contract.Files, MaxBytes: 3}}
	failing = sealed(t, failing, nil)
	// It was sealed with the values of the step after it.
	lying := step
	lying.Values = sealed(t, step, &step, written...).Values

	for name, test := range map[string]struct {
		source  exporttest.Job
		files   [][]byte
		isSound bool
	}{
		"true files":                     {step, written, true},
		"a forged file":                  {step, forged, false},
		"emptied files":                  {step, empty, false},
		"a forged source, and its files": {lying, [][]byte{{2, 0, 0, 0}, {4, 0, 0, 0}}, false},
		"failed shards' empty files":     {failing, empty, true},
	} {
		for sample := range 3 {
			source, reader := test.source.Open(t), sealed(t, step, &test.source, test.files...).Open(t)
			load := func(export *bundle.Export, h *Handover) (*compute.Runner, error) {
				return h.Load(export, sandbox.DefaultEngine)
			}
			_, err := Together{Load: load}.Check(t.Context(), []Share{{reader, reader.Subtrees}, {source, source.Subtrees[:sample]}})
			if test.isSound && err != nil || !test.isSound && !errors.As(err, new(*Mismatch)) {
				t.Errorf("%s, with %d of the source's shards checked: got %v", name, sample, err)
			}
		}
	}
}
