package inputs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func noise(size int, seed byte) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func describe(content *Content, whole bool) *Local {
	return must(Describe([]contract.Input{content.Outline("in", whole)}, []*Content{content}))
}

func writeFolder(t *testing.T, files map[string][]byte) string {
	dir := t.TempDir()
	for name, data := range files {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// These hashes are part of users' contracts, so they may never change.
func TestTheCutIsFrozen(t *testing.T) {
	files := map[string][]byte{"zeros": make([]byte, 3<<20), "edge/under": noise(ownChunksBytes-1, 1), "edge/at": noise(ownChunksBytes, 2), "empty": nil}
	for i := range 100 {
		files[fmt.Sprint("small/", i)] = noise(100*i, byte(i))
	}
	for want, content := range map[string]*Content{
		" 729a719e230c464c":        FromBytes(noise(MaxWholeBytes, 1)),
		"chunked 2add945faad45cc4": FromBytes(noise(MaxWholeBytes+1, 1)),
		"folder 42c90cc089b90f71":  must(FromPath(writeFolder(t, files))),
	} {
		if got := describe(content, false).Inputs[0]; fmt.Sprintf("%s %.16s", got.Kind, got.Hash) != want {
			t.Errorf("got %s %.16s, want %s", got.Kind, got.Hash, want)
		}
	}
}

func TestAnEditChangesOnlyNearbyChunks(t *testing.T) {
	tier.Long(t)
	const size, edited = 48 << 20, 48 << 20 / 100
	data, known := noise(size, 1), map[contract.Hash]bool{}
	for _, chunk := range must(FromBytes(data).Cut()) {
		known[chunk.Hash] = true
	}
	for at := 0; at < size-edited; at += size / 3 {
		for how, changed := range map[string][]byte{
			"replacing": slices.Concat(data[:at], noise(edited, 2), data[at+edited:]),
			"inserting": slices.Concat(data[:at], noise(edited, 2), data[at:]),
			"deleting":  slices.Concat(data[:at], data[at+edited:]),
		} {
			var fresh uint64
			for _, chunk := range must(FromBytes(changed).Cut()) {
				if !known[chunk.Hash] {
					fresh += chunk.Size
				}
			}
			if fresh > size/20 {
				t.Errorf("%s 1%% at %d made %d bytes of new chunks", how, at, fresh)
			}
		}
	}
}

func TestFoldersAsUsersHaveThem(t *testing.T) {
	files := map[string][]byte{"a/z": {1}, "a.b": {2}, "B 1.tif": {3}, ".zarray": {4}}
	want := describe(must(FromPath(writeFolder(t, files))), false)
	if got := fmt.Sprint(want.Indexes[0].Files); got != "[{.zarray 1} {B 1.tif 1} {a/z 1} {a.b 1}]" {
		t.Errorf("got %s", got)
	}
	files[".DS_Store"], files["a/Thumbs.db"] = []byte{5}, []byte{6}
	dir := writeFolder(t, files)
	_ = os.Mkdir(filepath.Join(dir, "empty"), 0o700)
	if got := describe(must(FromPath(dir)), false); got.Inputs[0] != want.Inputs[0] {
		t.Errorf("clutter changed the input to %v", got.Indexes[0].Files)
	}

	if os.Symlink(dir, filepath.Join(dir, "loop")) == nil {
		if _, err := FromPath(dir); err == nil {
			t.Error("a loop of links was taken")
		}
	}
	if _, err := FromPath(t.TempDir()); err == nil || !strings.Contains(err.Error(), "holds no file") {
		t.Errorf("an empty folder gave %v", err)
	}
	content := NewFolder([]File{{Path: "12:00.tif"}}, nil)
	if _, err := Describe([]contract.Input{content.Outline("in", false)}, []*Content{content}); err == nil || !strings.Contains(err.Error(), "12:00.tif") {
		t.Errorf("a name that an archive cannot hold gave %v", err)
	}
}

// A tally is a source that notes which chunks it was asked for.
type tally struct {
	*Local
	mu         sync.Mutex
	fetched    map[Chunk]bool
	unexpected int
	onDiscard  func()
}

func tallied(l *Local) (*tally, *Set) {
	source := &tally{Local: l, fetched: map[Chunk]bool{}, onDiscard: func() {}}
	return source, NewSet(l.Inputs, l.Indexes, source)
}

func (s *tally) ReadChunk(ctx context.Context, input int, chunk Chunk, p []byte, within uint64) error {
	s.mu.Lock()
	if !s.fetched[chunk] {
		s.fetched[chunk], s.unexpected = true, s.unexpected+1
	}
	s.mu.Unlock()
	return s.Local.ReadChunk(ctx, input, chunk, p, within)
}

func (s *tally) Expect(_ context.Context, _ int, chunks []Chunk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, chunk := range chunks {
		s.fetched[chunk] = true
	}
}

func (s *tally) Discard(context.Context, int, Chunk) { s.onDiscard() }

func TestReadsGiveTheBytes(t *testing.T) {
	tier.Long(t)
	data := noise(residentBytes+9<<20, 1)
	var files []File
	var starts []int
	for r, at := rand.New(rand.NewPCG(1, 1)), 0; at < len(data); {
		size := min(len(data)-at, r.IntN(1<<r.IntN(22)))
		files, starts, at = append(files, File{fmt.Sprintf("%06d", len(files)), uint64(size)}), append(starts, at), at+size
	}
	folder := NewFolder(files, func(file int, p []byte, offset int64) error {
		copy(p, data[starts[file]:][:files[file].Size][offset:])
		return nil
	})
	for _, local := range []*Local{describe(folder, false), describe(FromBytes(data), false), describe(FromBytes(data), true)} {
		set := local.Set()
		var shards sync.WaitGroup
		for seed := range uint64(4) {
			shards.Go(func() {
				r, reader, at, buffer := rand.New(rand.NewPCG(seed, 2)), set.NewReader(), 0, make([]byte, 1<<21)
				for range 1000 {
					if r.IntN(2) == 0 {
						at = r.IntN(len(data) + 1)
					}
					got := buffer[:min(len(data)-at, r.IntN(1<<r.IntN(22)))]
					if err := reader.ReadAt(t.Context(), 0, got, uint64(at)); err != nil || !bytes.Equal(got, data[at:at+len(got)]) {
						t.Errorf("%q: %d bytes at %d are wrong, or %v", local.Inputs[0].Kind, len(got), at, err)
						return
					}
					at += len(got)
				}
			})
		}
		shards.Wait()
	}
}

func TestNoWrongByteIsEverRead(t *testing.T) {
	data := noise(residentBytes+4<<20, 1)
	at, got := uint64(len(data)-5), make([]byte, 1)
	for _, whole := range []bool{false, true} {
		for _, readBefore := range []bool{false, true} {
			source, set := tallied(describe(FromBytes(data), whole))
			if readBefore {
				must(0, set.NewReader().ReadAt(t.Context(), 0, make([]byte, len(data)), 0))
			}
			reader := set.NewReader()
			data[at]++
			if err := reader.ReadAt(t.Context(), 0, got, at); !errors.Is(err, errWrongBytes) {
				t.Errorf("whole %v, read before %v: got %v", whole, readBefore, err)
			}
			source.onDiscard = func() { data[at]-- }
			if err := reader.ReadAt(t.Context(), 0, got, at); err != nil || got[0] != data[at] {
				t.Errorf("whole %v, read before %v: a second copy gave %v", whole, readBefore, err)
			}
		}
	}
}

func TestAnInputInMemoryMustHaveItsSize(t *testing.T) {
	c := &contract.Contract{Inputs: []contract.Input{{Name: "terrain", Size: 3}}}
	for _, data := range []string{"", "ab", "abc", "abcd"} {
		reader := Memory(c, map[string][]byte{"terrain": []byte(data)}).NewReader()
		if err := reader.ReadAt(t.Context(), 0, make([]byte, 1), 0); (err == nil) != (len(data) == 3) {
			t.Errorf("with %d bytes: %v", len(data), err)
		}
	}
}

func TestReadingAheadFetchesLittleMore(t *testing.T) {
	const start, size = 5 << 20, 24 << 20
	local := describe(FromBytes(noise(40<<20, 1)), false)
	for _, step := range []int{1 << 10, 1 << 20, size} {
		source, set := tallied(local)
		reader, buffer := set.NewReader(), make([]byte, step)
		for at := start; at < start+size; at += step {
			must(0, reader.ReadAt(t.Context(), 0, buffer, uint64(at)))
		}
		var fetched uint64
		for chunk := range source.fetched {
			fetched += chunk.Size
		}
		if fetched > size+size/aheadShare+2*MaxChunkBytes || source.unexpected > len(source.fetched)/5 {
			t.Errorf("in steps of %d: fetched %d bytes, and %d of %d chunks were not read ahead", step, fetched, source.unexpected, len(source.fetched))
		}
	}
}

func TestReadingATileFetchesNoOther(t *testing.T) {
	const tileBytes = 600 << 10
	data := noise(3*tileBytes, 1)
	source, set := tallied(describe(NewFolder([]File{{"a", tileBytes}, {"b", tileBytes}, {"c", tileBytes}}, func(file int, p []byte, offset int64) error {
		copy(p, data[file*tileBytes+int(offset):])
		return nil
	}), false))
	must(0, set.NewReader().ReadAt(t.Context(), 0, make([]byte, tileBytes), tileBytes))
	for chunk := range source.fetched {
		if chunk.Offset/tileBytes != 1 || chunk.End() > 2*tileBytes {
			t.Errorf("fetched %+v", chunk)
		}
	}
}

func FuzzIndex(f *testing.F) {
	f.Add((&Index{Files: []File{{"a/b", 1}, {"c", 2}}, Chunks: []Chunk{{Size: 2}, {Size: 1}}}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		size, _ := IndexedSize(encoded)
		all := []contract.Input{{Name: "in", Hash: contract.HashOf(encoded), Size: size, Kind: contract.Folder}}
		indexes, err := LoadIndexes(all, func(contract.Input) ([]byte, error) { return encoded, nil })
		if err != nil {
			return
		}
		if !bytes.Equal(indexes[0].Encode(), encoded) {
			t.Error("an index has two encodings")
		}
		for _, file := range indexes[0].Files {
			if !filepath.IsLocal(file.Path) || filepath.Clean(file.Path) != filepath.FromSlash(file.Path) {
				t.Errorf("the path %q was taken", file.Path)
			}
		}
	})
}

func TestALinkMayNotLeadOutOfItsFolder(t *testing.T) {
	for target, isInside := range map[string]bool{
		"../../secret": false, "../..": false, "../../tiles-old/a": false, "ROOT/secret": false, "../../back": true,
		"../a": true, "../../tiles/a": true, "ROOT/tiles/a": true,
	} {
		root := writeFolder(t, map[string][]byte{"secret": {1}, "tiles-old/a": {2}, "tiles/a": {3}, "tiles/sub/b": {4}})
		for link, to := range map[string]string{"tiles/sub/link": strings.Replace(target, "ROOT", root, 1), "back": "tiles/a", "named": "tiles"} {
			if err := os.Symlink(filepath.FromSlash(to), filepath.Join(root, link)); err != nil {
				t.Skip(err) // Windows may not allow it
			}
		}
		t.Chdir(root)
		for _, folder := range []string{"tiles", "named", filepath.Join(root, "tiles")} {
			if _, err := FromPath(folder); (err == nil) != isInside || err != nil && !strings.Contains(err.Error(), "leads out of its folder") {
				t.Errorf("a link to %s in %s gave %v", target, folder, err)
			}
		}
	}
}
