package bundle_test

import (
	"archive/zip"
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/reduce"
)

func sampleJob() exporttest.Job {
	job := exporttest.Job{Submitted: []byte("submitted"), Admitted: []byte("admitted"), Inputs: map[string][]byte{"a.csv": []byte("1,2\n")}}
	job.Contract = &contract.Contract{
		Kernel: contract.HashOf(job.Admitted), Seed: "1", Shards: 3, MemoryBytes: contract.DefaultMemoryBytes,
		Inputs: []contract.Input{{Name: "a.csv", Hash: contract.HashOf(job.Inputs["a.csv"]), Size: 4}},
		Outputs: []contract.Output{
			{Name: "rows", Type: contract.I64, Length: 1, Reduce: contract.Concat},
			{Name: "total", Type: contract.I64, Length: 2, Reduce: contract.Sum},
		},
	}
	job.Values = [][]byte{{0, 2, 4}, {2, 9, 2, 4}, {0, 2, 4}}
	return job
}

func wantRefusal(t *testing.T, archive []byte, words ...string) {
	t.Helper()
	_, err := exporttest.Read(archive, nil)
	if !errors.As(err, new(*bundle.PartError)) {
		t.Fatalf("got %v, want a refusal with %q", err, words)
	}
	for _, word := range words {
		if !strings.Contains(err.Error(), word) {
			t.Fatalf("%q lacks %q", err, word)
		}
	}
}

func TestAnExportReadsBack(t *testing.T) {
	job := sampleJob()
	archive := job.Export(t, exporttest.Key)
	if !bytes.Equal(archive, job.Export(t, exporttest.Key)) {
		t.Error("two exports of one job differ")
	}
	entries := exporttest.Unpack(t, archive)
	if got := string(entries.Get("outputs.json")); got != `{"rows":[["-5"]],"total":[["3","6"]]}`+"\n" {
		t.Errorf("outputs.json is %s", got)
	}
	slices.Reverse(entries)
	want := job.Seal(t)
	want.PoolKey = exporttest.PoolKey
	for _, archive := range [][]byte{archive, entries.With("inputs/", nil).Pack(t, zip.Deflate)} {
		export, err := exporttest.Read(archive, exporttest.PoolKey)
		if err != nil {
			t.Fatal(err)
		}
		kernel, _ := export.Kernel()
		submitted, _ := export.SubmittedKernel()
		inputs, _ := export.Inputs()
		if !reflect.DeepEqual([]any{export.Seal, export.Contract, kernel, submitted, inputs}, []any{want, job.Contract, job.Admitted, job.Submitted, job.Inputs}) {
			t.Errorf("read %+v", export)
		}
	}
}

func TestEveryAlterationNamesItsPart(t *testing.T) {
	entries := exporttest.Unpack(t, sampleJob().Export(t, exporttest.Key))
	for _, entry := range entries {
		name := entry.Name
		for offset := range entry.Data {
			wantRefusal(t, entries.Flip(name, offset).Pack(t, zip.Store), name)
			wantRefusal(t, entries.With(name, entry.Data[:offset]).Pack(t, zip.Store), name)
		}
		wantRefusal(t, entries.With(name, append(entries.Get(name), '\n')).Pack(t, zip.Store), name)
		wantRefusal(t, entries.Without(name).Pack(t, zip.Store), name, "is missing")
		wantRefusal(t, append(slices.Clone(entries), entry).Pack(t, zip.Store), name, "twice")
	}
}

func TestAnyChangeToTheFileIsRefused(t *testing.T) {
	tier.Long(t)
	archive := sampleJob().Export(t, exporttest.Key)
	wantRefusal(t, append(bytes.Clone(archive), 0), "bytes follow its end")
	for offset := range archive {
		wantRefusal(t, archive[:offset], "the archive is truncated")
		for _, bit := range []byte{1, 0x40} {
			altered := bytes.Clone(archive)
			altered[offset] ^= bit
			wantRefusal(t, altered)
		}
	}
}

// A failingDisk fails every read after the first few.
type failingDisk struct {
	io.ReaderAt
	reads int
}

var errDisk = errors.New("input/output error")

func (d *failingDisk) ReadAt(p []byte, offset int64) (int, error) {
	if d.reads--; d.reads < 0 {
		return 0, errDisk
	}
	return d.ReaderAt.ReadAt(p, offset)
}

func TestAFailingDiskIsNotCalledAnAlteration(t *testing.T) {
	archive := sampleJob().Export(t, exporttest.Key)
	for reads := 0; ; reads++ {
		disk := &failingDisk{bytes.NewReader(archive), reads}
		_, err := bundle.Read(disk, int64(len(archive)), nil)
		if disk.reads >= 0 && err == nil {
			return
		}
		if !errors.Is(err, errDisk) || errors.As(err, new(*bundle.PartError)) {
			t.Fatalf("after %d reads: got %v", reads, err)
		}
	}
}

// Go's reader takes a CRC-32 of zero to mean that there is none.
func TestAZeroCRCIsRefusedLikeAnyWrongOne(t *testing.T) {
	archive := sampleJob().Export(t, exporttest.Key)
	sound, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	if err != nil {
		t.Fatal(err)
	}
	for _, victim := range sound.File {
		var repacked bytes.Buffer
		w := zip.NewWriter(&repacked)
		for _, file := range sound.File {
			copied := *file
			if file == victim {
				copied.CRC32, copied.Flags = 0, 0
			}
			err = errors.Join(err, w.Copy(&copied))
		}
		if err := errors.Join(err, w.Close()); err != nil {
			t.Fatal(err)
		}
		wantRefusal(t, repacked.Bytes(), victim.Name, "checksum")
	}
}

func TestAnArchiveThatToolsWouldReadOtherwiseIsRefused(t *testing.T) {
	sound := sampleJob().Export(t, exporttest.Key)
	repack := func(unicodeName string) []byte {
		var out bytes.Buffer
		w := zip.NewWriter(&out)
		r, _ := zip.NewReader(bytes.NewReader(sound), int64(len(sound)))
		for _, file := range r.File {
			if file.Name == "kernel.wasm" {
				file.Extra = append([]byte{0x75, 0x70, byte(5 + len(unicodeName)), 0, 1, 0, 0, 0, 0}, unicodeName...)
			}
			if err := w.Copy(file); err != nil {
				t.Fatal(err)
			}
		}
		_ = w.Close()
		return out.Bytes()
	}
	plain := repack("kernel.wasm")
	if _, err := exporttest.Read(plain, nil); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, repack("kernel-submitted.wasm"), "kernel.wasm", "second name")
	wantRefusal(t, append([]byte("#!/bin/sh\n"), plain...), "bytes before its start")
}

func TestAnArchiveHasOnlyOneReading(t *testing.T) {
	for trick, archive := range exporttest.Unpack(t, sampleJob().Export(t, exporttest.Key)).Ambiguous() {
		if _, err := exporttest.Read(archive, nil); errors.As(err, new(*bundle.PartError)) != (trick != "") {
			t.Errorf("with %q: %v", trick, err)
		}
	}
}

func TestStrayEntriesAreRefused(t *testing.T) {
	entries := exporttest.Unpack(t, sampleJob().Export(t, exporttest.Key))
	for name, want := range map[string]string{
		"../x": "../x is a path that leaves", "/x": "leaves", "inputs/../../x": "leaves", `..\x`: "leaves", "C:x": "leaves",
		"notes.txt": "notes.txt was added", "inputs/b": "inputs/b was added", "a\x1b[2J": `"a\x1b[2J" was added`,
	} {
		wantRefusal(t, entries.With(name, nil).Pack(t, zip.Store), want)
	}
	entries[0].SetMode(fs.ModeSymlink)
	wantRefusal(t, entries.Pack(t, zip.Store), "README.txt is a link")
}

func TestBombsCostLittleMemory(t *testing.T) {
	tier.Long(t)
	job := sampleJob()
	entries := exporttest.Unpack(t, job.Export(t, exporttest.Key))
	zeros := make([]byte, 64<<20)
	job.Inputs["a.csv"] = zeros
	job.Contract.Inputs[0].Hash, job.Contract.Inputs[0].Size = contract.HashOf(zeros), uint64(len(zeros))
	honest := job.Export(t, exporttest.Key)
	crowd := slices.Clone(entries)
	for i := range 30_000 {
		crowd = append(crowd, exporttest.Entry{FileHeader: zip.FileHeader{Name: fmt.Sprint(i)}})
	}
	// The directory's last entry now claims that its zeros unpack to 4 bytes.
	understated := entries.With("inputs/a.csv", zeros).Pack(t, zip.Deflate)
	binary.LittleEndian.PutUint32(understated[bytes.LastIndex(understated, []byte("PK\x01\x02"))+24:], 4)

	for want, archive := range map[string][]byte{
		"subtrees.bin is a compression bomb": entries.With("subtrees.bin", zeros).Pack(t, zip.Deflate),
		"inputs/a.csv is a compression bomb": exporttest.Unpack(t, honest).Pack(t, zip.Deflate),
		"inputs/a.csv was altered":           understated,
		"cannot have 1099511627776 bytes":    entries.With("subtrees.bin", binary.BigEndian.AppendUint64(nil, 1<<40)).Pack(t, zip.Store),
		"far more parts":                     crowd.Pack(t, zip.Store),
	} {
		if used := allocated(func() { wantRefusal(t, archive, want) }); used > 16<<20 {
			t.Errorf("%s: allocated %d bytes", want, used)
		}
	}
	var err error
	if used := allocated(func() { _, err = exporttest.Read(honest, nil) }); err != nil || used > 1<<20 {
		t.Errorf("an honest export of zeros: allocated %d bytes, %v", used, err)
	}
}

func allocated(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestAPinnedKeyRefusesOtherSigners(t *testing.T) {
	stranger := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	for want, key := range map[string]ed25519.PrivateKey{"is unsigned": nil, "is signed by the key": stranger} {
		archive := sampleJob().Export(t, key)
		if export, err := exporttest.Read(archive, nil); err != nil || (export.Seal.PoolKey == nil) != (key == nil) {
			t.Errorf("unpinned: %v", err)
		}
		if _, err := exporttest.Read(archive, exporttest.PoolKey); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestLabelsCannotAddLines(t *testing.T) {
	seal := sampleJob().Seal(t)
	seal.Name = "x\nresult: y\x1b\xff" + strings.Repeat("𝄞", 5000)
	got, err := bundle.Verify(bundle.Sign(exporttest.Key, seal))
	if err != nil || got.Result != seal.Result || !strings.HasPrefix(got.Name, "x result: y \uFFFD𝄞") || len(got.Name) > 1024 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestWriteRefusesDamagedStorage(t *testing.T) {
	blob, value := sampleJob().Source(t, exporttest.Key), sampleJob().Source(t, exporttest.Key)
	blob.Blob = func(contract.Hash) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader("rot")), nil }
	value.Subtree = func(int, reduce.Block) ([]byte, error) { return []byte{0, 2, 4}, nil }
	for part, source := range map[string]bundle.Source{"kernel.wasm": blob, "subtrees.bin": value} {
		var archive bytes.Buffer
		if err := bundle.Write(&archive, source); err == nil || !strings.Contains(err.Error(), part) {
			t.Errorf("%s: got %v", part, err)
		}
		wantRefusal(t, archive.Bytes(), "truncated")
	}
}

func TestAFileThatChangesAfterOpeningIsNoticed(t *testing.T) {
	archive, path := sampleJob().Export(t, exporttest.Key), filepath.Join(t.TempDir(), "job.zip")
	if err := os.WriteFile(path, archive, 0o600); err != nil {
		t.Fatal(err)
	}
	export, err := bundle.Open(path, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer export.Close()
	if err := os.WriteFile(path, bytes.ReplaceAll(archive, []byte("admitted"), []byte("replaced")), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := export.Kernel(); err == nil {
		t.Error("another kernel was loaded")
	}
}

func checkRead(t *testing.T, archive []byte) {
	export, err := exporttest.Read(archive, nil)
	if err != nil && !errors.As(err, new(*bundle.PartError)) {
		t.Fatalf("%v names no part", err)
	}
	if err == nil && reduce.ResultHash(export.Contract, export.Root) != export.Seal.Result {
		t.Fatal("accepted a root that was not sealed")
	}
}

func FuzzRead(f *testing.F) {
	archive := sampleJob().Export(f, nil)
	f.Add(archive)
	f.Add(exporttest.Unpack(f, archive).Pack(f, zip.Deflate))
	for _, ambiguous := range exporttest.Unpack(f, archive).Ambiguous() {
		f.Add(ambiguous)
	}
	chain, err := os.ReadFile("../docs/vectors/match/kept-chain.zip")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(chain)
	f.Fuzz(checkRead)
}

// FuzzReadResealed gets past the hashes, as a dishonest pool would.
func FuzzReadResealed(f *testing.F) {
	job := sampleJob()
	entries, honest := exporttest.Unpack(f, job.Export(f, exporttest.Key)), job.Seal(f)
	f.Add(entries.Get("contract.bin"), job.Values[0], job.Values[1], job.Values[2])
	f.Fuzz(func(t *testing.T, encoded, first, second, third []byte) {
		var subtrees []byte
		var hashes []contract.Hash
		for _, value := range [][]byte{first, second, third} {
			subtrees = append(binary.BigEndian.AppendUint64(subtrees, uint64(len(value))), value...)
			hashes = append(hashes, contract.HashOf(value))
		}
		seal := honest
		seal.Contract, seal.Subtrees = contract.HashOf(encoded), bundle.SubtreesHash(hashes)
		checkRead(t, entries.With("contract.bin", encoded).With("subtrees.bin", subtrees).Resealed(seal).Pack(t, zip.Store))
	})
}

func FuzzVerify(f *testing.F) {
	f.Add(bundle.Sign(nil, sampleJob().Seal(f)))
	f.Add(bundle.Sign(nil, sampleJob().At(f, 3).Seal(f)))
	f.Fuzz(func(t *testing.T, signed []byte) {
		if seal, err := bundle.Verify(signed); err == nil && seal.PoolKey == nil && !bytes.Equal(bundle.Sign(nil, seal), signed) {
			t.Fatal("a seal has two texts")
		}
	})
}
