package vectors

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// cutEvery returns the index of data in chunks of one size, since a reader must take any cut.
func cutEvery(size int, data []byte, files ...inputs.File) *inputs.Index {
	index := &inputs.Index{Files: files}
	for chunk := range slices.Chunk(data, size) {
		index.Chunks = append(index.Chunks, inputs.Chunk{Hash: contract.HashOf(chunk), Offset: uint64(len(index.Chunks) * size), Size: uint64(len(chunk))})
	}
	return index
}

// folderJob has an input of each kind. Its chunks end inside files, between them, and beside empty ones.
func folderJob(t *testing.T) exporttest.Job {
	text := []byte(strings.Repeat("Forty thousand machines, and one answer. ", 3))
	job := exporttest.Job{
		Submitted: must(os.ReadFile("kernel/tree.wasm")), Contract: plainContract(5, contract.I64, 1, contract.Concat),
		Inputs: map[string][]byte{"dem": text[7:], "none": nil, "tiles": text[:60], "whole": text[:9]},
	}
	job.Admitted = must(sandbox.Admit(job.Submitted))
	job.Indexes = map[string]*inputs.Index{"dem": cutEvery(50, text[7:]), "none": {}, "tiles": cutEvery(16, text[:60],
		inputs.File{Path: "a/b", Size: 5}, inputs.File{Path: "a/deep/er/empty"}, inputs.File{Path: "a/deep/z", Size: 11},
		inputs.File{Path: "a-empty"}, inputs.File{Path: "a.b", Size: 40}, inputs.File{Path: "\uFF5E 1.tif", Size: 1}, inputs.File{Path: "🌊", Size: 3})}
	c := job.Contract
	c.Kernel, c.MemoryBytes = contract.HashOf(job.Admitted), 1<<20
	local := new(inputs.Local)
	for _, input := range []contract.Input{
		{Name: "dem", Kind: contract.Chunked}, {Name: "none", Kind: contract.Folder}, {Name: "tiles", Kind: contract.Folder}, {Name: "whole"},
	} {
		data := job.Inputs[input.Name]
		if input.Hash, input.Size = contract.HashOf(data), uint64(len(data)); input.Kind != contract.Whole {
			input.Hash = contract.HashOf(job.Indexes[input.Name].Encode())
		}
		c.Inputs, local.Contents = append(c.Inputs, input), append(local.Contents, inputs.FromBytes(data))
	}
	local.Inputs = c.Inputs
	local.Indexes = must(inputs.LoadIndexes(c.Inputs, func(input contract.Input) ([]byte, error) { return job.Indexes[input.Name].Encode(), nil }))
	runner := must(compute.Load(sandbox.DefaultEngine, c, job.Admitted, local.Set()))
	defer runner.Close()
	job.Values = keptValues(t, runner)
	return job
}

func brokenFolders(good exporttest.Entries) map[string]brokenEntries {
	moved := good.With("inputs/tiles/a/b", good.Get("inputs/tiles/a/b")[:4])
	return map[string]brokenEntries{
		"altered-chunk":         {"inputs/dem", good.Flip("inputs/dem", 70)},
		"altered-shared-chunk":  {"inputs/tiles/a/deep/z", good.Flip("inputs/tiles/a/b", 0)},
		"altered-index":         {"indexes/tiles", good.Flip("indexes/tiles", 40)},
		"short-file-in-folder":  {"inputs/tiles/a/b", moved},
		"missing-index":         {"indexes/none", good.Without("indexes/none")},
		"missing-empty-file":    {"inputs/tiles/a-empty", good.Without("inputs/tiles/a-empty")},
		"extra-file-in-folder":  {"inputs/tiles/more", good.With("inputs/tiles/more", nil)},
		"index-of-a-whole-file": {"indexes/whole", good.With("indexes/whole", nil)},
	}
}

type brokenEntries struct {
	part    string
	entries exporttest.Entries
}

func indexVectors() (vectors []indexVector) {
	add := func(why string, refuse bool, kind contract.Kind, size uint64, encoded []byte) {
		vectors = append(vectors, indexVector{why, contract.Input{Name: "in", Hash: contract.HashOf(encoded), Size: size, Kind: kind}, encoded, refuse})
	}
	folder := func(why string, refuse bool, paths ...string) {
		index := cutEvery(2, make([]byte, len(paths)))
		for _, path := range paths {
			index.Files = append(index.Files, inputs.File{Path: path, Size: 1})
		}
		add(why, refuse, contract.Folder, uint64(len(paths)), index.Encode())
	}
	sized := func(size uint64) []byte { return (&inputs.Index{Chunks: []inputs.Chunk{{Size: size}}}).Encode() }
	listing := cutEvery(2, []byte("abc"), inputs.File{Path: "a", Size: 2}).Encode()
	add("the largest chunk", false, contract.Chunked, 1<<20, sized(1<<20))
	add("too large a chunk", true, contract.Chunked, 1<<20+1, sized(1<<20+1))
	add("an empty chunk", true, contract.Chunked, 0, sized(0))
	add("another size", true, contract.Chunked, 2, sized(1))
	add("cut short", true, contract.Chunked, 1, sized(1)[:60])
	add("a byte after the end", true, contract.Chunked, 1, append(sized(1), 0))
	add("version 3", true, contract.Chunked, 1, bytes.Replace(sized(1), []byte("/2/"), []byte("/3/"), 1))
	add("files, but no folder", true, contract.Chunked, 3, listing)
	add("files that leave a byte over", true, contract.Folder, 3, listing)
	folder("no files", false)
	folder("a folder sorts by its own name", false, "a/z", "a-b", "a.b")
	folder("names sort by their bytes", false, "\uFF5E", "🌊")
	folder("the longest path", false, strings.Repeat("é", 126))
	folder("too long a path", true, strings.Repeat("é", 126)+"e")
	folder("sorted as whole paths", true, "a-b", "a/z")
	folder("a path twice", true, "a", "a")
	folder("a file that is also a folder", true, "a", "a/b")
	folder("a folder that is also a file", true, "a/b", "a")
	for _, path := range []string{"", "/a", "a/", "a//b", "./a", "a/../b", `a\b`, "c:a", "a\nb", "a\u0085", "\xff"} {
		folder("the path "+strings.ToValidUTF8(path, "that is not UTF-8"), true, path)
	}
	return vectors
}
