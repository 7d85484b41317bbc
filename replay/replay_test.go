package replay_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/replay"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// trueSums stands in for a block's shards: two normal sums, and one that is nearly always zero.
func trueSums(b reduce.Block) []int64 {
	r, size := rand.New(rand.NewPCG(b.Start, 0)), float64(b.Size())
	normal := func(mean float64) int64 { return int64(mean * (size + r.NormFloat64()*math.Sqrt(size)/10)) }
	return []int64{normal(1e9), normal(1e3), r.Int64N(50) / 49}
}

func encode(sums []int64) (encoded []byte) {
	for _, sum := range sums {
		encoded = binary.AppendVarint(encoded, sum)
	}
	return encoded
}

// newJob returns a job in which forge, if not nil, has changed the subtrees with the given indexes.
func newJob(shards uint64, forge func(sums []int64), forged ...int) exporttest.Job {
	job := exporttest.Job{Contract: &contract.Contract{
		Kernel: contract.HashOf(nil), Shards: shards, MemoryBytes: contract.DefaultMemoryBytes,
		Outputs: []contract.Output{{Name: "x", Type: contract.I64, Length: 3, Reduce: contract.Sum}},
	}}
	for i, block := range reduce.Kept(job.Contract) {
		sums := trueSums(block)
		if slices.Contains(forged, i) {
			forge(sums)
		}
		job.Values = append(job.Values, encode(sums))
	}
	return job
}

func nudge(sums []int64) { sums[0]++ }

type fakeRunner struct {
	export *bundle.Export
	// err, if set, ends the run after this many blocks.
	err   error
	after int
}

func (f fakeRunner) Blocks(_ context.Context, blocks []reduce.Block, done func(int, *reduce.Value) error) error {
	for i, block := range blocks {
		if f.err != nil && i == f.after {
			return f.err
		}
		value, err := reduce.Decode(f.export.Contract, block, encode(trueSums(block)))
		if err = errors.Join(err, done(i, value)); err != nil {
			return err
		}
	}
	return nil
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

// resume replays what the record lacks of a share, and returns how many subtrees that was.
func resume(t *testing.T, runner fakeRunner, share []bundle.Subtree, path string) (int, error) {
	t.Helper()
	record, err := replay.OpenRecord(path, runner.export.Seal.Contract, sandbox.Wazero)
	if err != nil {
		return 0, err
	}
	defer record.Close()
	left := record.Left(share)
	return len(left), replay.Check(t.Context(), runner, left, record)
}

func TestTheFirstDifferenceIsNamed(t *testing.T) {
	honest, forged := newJob(10_000, nil).Open(t), newJob(10_000, nudge, 7, 900).Open(t)
	if err := errors.Join(replay.Check(t.Context(), fakeRunner{export: honest}, honest.Subtrees, nil), replay.Compare(honest, honest)); err != nil {
		t.Fatal(err)
	}
	wantError(t, replay.Check(t.Context(), fakeRunner{export: forged}, forged.Subtrees, nil), "differs is shards 28 to 31")
	wantError(t, replay.Compare(forged, honest), "differs is shards 28 to 31")
	wantError(t, replay.Compare(honest, newJob(9, nil).Open(t)), "contracts differ in shards")
	failing := fakeRunner{honest, &compute.Failure{Shard: 9, Reason: "trapped"}, 2}
	wantError(t, replay.Check(t.Context(), failing, honest.Subtrees, nil), "shards 8 to 11: the export has a value, but shard 9 failed")
}

func TestARecordCutAtAnyByteResumes(t *testing.T) {
	export, path := newJob(6, nil).Open(t), filepath.Join(t.TempDir(), "record")
	if _, err := resume(t, fakeRunner{export, context.Canceled, 3}, export.Subtrees, path); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	for size := strings.Index(string(text), "\n"); size <= len(text); size++ {
		if err := os.WriteFile(path, text[:size], 0o600); err != nil {
			t.Fatal(err)
		}
		wholeLines := strings.Count(string(text[:min(size+1, len(text))]), "\n") - 1
		left, err := resume(t, fakeRunner{export: export}, export.Subtrees, path)
		if err = errors.Join(err, replay.Merge(export, []string{path})); err != nil || left != 6-wholeLines {
			t.Fatalf("cut at %d: %d subtrees were left: %v", size, left, err)
		}
	}
}

func TestARecordCannotVouchForAnotherExport(t *testing.T) {
	honest, forged, path := newJob(6, nil).Open(t), newJob(6, nudge, 4).Open(t), filepath.Join(t.TempDir(), "record")
	if _, err := resume(t, fakeRunner{export: honest}, honest.Subtrees, path); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		_, err := resume(t, fakeRunner{export: forged}, forged.Subtrees, path)
		wantError(t, err, "differs is shard 4")
	}
	_, err := replay.OpenRecord(path, contract.Hash{}, sandbox.Wazero)
	wantError(t, err, "another contract")

	_ = os.WriteFile(path, []byte("my thesis"), 0o600)
	_, err = replay.OpenRecord(path, honest.Seal.Contract, sandbox.Wazero)
	wantError(t, err, "not the record")
	if text, _ := os.ReadFile(path); string(text) != "my thesis" {
		t.Errorf("another file became %q", text)
	}
}

func TestWhatAnotherEngineRecordedIsRunAgain(t *testing.T) {
	forged, path := newJob(6, nudge, 4).Open(t), filepath.Join(t.TempDir(), "record")
	for _, by := range []string{"", "wazero-1.12a ", "wasmtime-48 "} {
		text := fmt.Appendf(nil, "tidepool/1/replay %v\n", forged.Seal.Contract)
		for _, s := range forged.Subtrees {
			text = fmt.Appendf(text, "%s%d %d %v\n", by, s.Start, s.Level, s.Hash)
		}
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		if by == "" {
			wantError(t, replay.Merge(forged, []string{path}), "before 0.5.0")
		}
		_, err := resume(t, fakeRunner{export: forged}, forged.Subtrees, path)
		wantError(t, err, "differs is shard 4")
	}
}

func TestPartsMerge(t *testing.T) {
	replayParts := func(export *bundle.Export) (paths []string) {
		for number := 1; number <= 4; number++ {
			part, err := replay.ParsePart(fmt.Sprint(number, "/4"))
			if err != nil {
				t.Fatal(err)
			}
			paths = append(paths, filepath.Join(t.TempDir(), "record"))
			_, _ = resume(t, fakeRunner{export: export}, part.Of(export.Subtrees), paths[number-1])
		}
		return paths
	}
	honest, forged := newJob(2_000_000, nil).Open(t), newJob(2_000_000, nudge, 3, 8).Open(t)
	paths := replayParts(honest)
	if err := replay.Merge(honest, paths); err != nil {
		t.Error(err)
	}
	wantError(t, replay.Merge(honest, []string{paths[0], paths[0], paths[2], paths[3]}), "lack 977 of 3907 subtrees, starting with shards 512 to 1023")
	wantError(t, replay.Merge(forged, replayParts(forged)), "differs is shards 1536 to 2047")
	for _, text := range []string{"", "0/4", "5/4", "1/4/2", "-1/-1", "2", "1/5000"} {
		_, err := replay.ParsePart(text)
		wantError(t, err, "is not a part")
	}
}

func TestALaterLineOfARecordHidesNoMismatch(t *testing.T) {
	export, path := newJob(1, nil).Open(t), filepath.Join(t.TempDir(), "record")
	for _, lines := range []string{"wasmtime-48 0 0 %[2]v\nwazero-1 0 0 %[3]v\n", "wazero-1 0 0 %[3]v\nwasmtime-48 0 0 %[2]v\n"} {
		_ = os.WriteFile(path, fmt.Appendf(nil, "tidepool/1/replay %[1]v\n"+lines, export.Seal.Contract, export.Seal.Result, export.Subtrees[0].Hash), 0o600)
		wantError(t, replay.Merge(export, []string{path}), "differs")
	}
}

func TestARecordKeepsAShardThatFailed(t *testing.T) {
	export, path := newJob(6, nil).Open(t), filepath.Join(t.TempDir(), "record")
	_, err := resume(t, fakeRunner{export, &compute.Failure{Shard: 2, Reason: "trapped"}, 2}, export.Subtrees, path)
	wantError(t, err, "MISMATCH")
	wantError(t, replay.Merge(export, []string{path}), "MISMATCH: the first subtree that differs is shard 2")
	if _, err := resume(t, fakeRunner{export: export}, export.Subtrees, path); err != nil {
		t.Fatal(err)
	}
	wantError(t, replay.Merge(export, []string{path}), "the export has a value, but a record says")
}

func FuzzRecord(f *testing.F) {
	export := newJob(2, nil).Open(f)
	f.Add(fmt.Sprintf("wasmtime-48 0 0 %v\nwasmtime-48 1 0 %v\n", export.Subtrees[0].Hash, export.Subtrees[1].Hash))
	f.Fuzz(func(t *testing.T, lines string) {
		path := filepath.Join(t.TempDir(), "record")
		_ = os.WriteFile(path, fmt.Appendf(nil, "tidepool/1/replay %v\n%s", export.Seal.Contract, lines), 0o600)
		if replay.Merge(export, []string{path}) == nil && !strings.Contains(lines, export.Subtrees[1].Hash.String()) {
			t.Fatal("a subtree that is not in the record was merged")
		}
	})
}
