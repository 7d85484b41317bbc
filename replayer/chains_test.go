package replayer_test

import (
	"archive/zip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// wantFromNode gives node the archive's path as its last argument.
func wantFromNode(t *testing.T, want string, archive []byte, args ...string) {
	t.Helper()
	path, temporary := filepath.Join(t.TempDir(), "export.zip"), t.TempDir()
	if err := os.WriteFile(path, archive, 0o600); err != nil {
		t.Fatal(err)
	}
	node := exec.CommandContext(t.Context(), "node", append(args, path)...)
	node.Env = append(os.Environ(), "TMPDIR="+temporary)
	if output, err := node.CombinedOutput(); !strings.Contains(string(output), want) {
		t.Errorf("got %v, and no %q in: %s", err, want, output)
	}
	if left, _ := os.ReadDir(temporary); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}

func TestAChainMatchesUnlessASourcesKernelWasAltered(t *testing.T) {
	tier.Long(t)
	needNode(t)
	job := exporttest.Chain(t, 20, 6, 1)
	job.NamesSources = true
	sound := job.Export(t, exporttest.Key)
	wantFromNode(t, job.Seal(t).Result.String(), sound, "replay.js", "--threads=3")
	entries, part := exporttest.Unpack(t, sound), job.Open(t).Sources[7].Folder+"kernel-submitted.wasm"
	altered := entries.With(part, append(entries.Get(part), exporttest.CustomSection...))
	wantFromNode(t, "the seal names other kernels", altered.Pack(t, zip.Store), "replay.js")
}

func TestAFolderMayBeListedOnceOnlyInALongChain(t *testing.T) {
	tier.Long(t)
	needNode(t)
	const open = `import("./export.js").then((m) => console.log([...m.openExport(process.argv[1]).sources.values()][0].inputs[0].files.length, "tiles"))`
	wantFromNode(t, "400 tiles", exporttest.ChainOverFolder(contract.MaxSources+1, 400, false).Export(t, nil), "-e", open)
	job := exporttest.ChainOverFolder(2, 0, false)
	lacking := exporttest.Unpack(t, job.Export(t, nil)).Without(job.Open(t).Sources[0].Folder + "indexes/tiles")
	wantFromNode(t, "it is missing", lacking.Pack(t, zip.Store), "-e", open)
}

func TestAnInputCannotEndItsOwnEntry(t *testing.T) {
	tier.Long(t)
	needNode(t)
	for _, at := range []int{0, 1<<24 - 2, 1<<24 + 5} {
		job := exporttest.Chain(t, 1, 1, 0)
		for crcError, want := range []string{"as a stream", "Match"} {
			input := exporttest.EndingAt(at, uint32(crcError))
			job.Inputs, job.Contract.Inputs = map[string][]byte{"a": input}, []contract.Input{{Name: "a", Hash: contract.HashOf(input), Size: uint64(len(input))}}
			wantFromNode(t, want, job.Export(t, nil), "replay.js")
		}
	}
}
