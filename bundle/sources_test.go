package bundle_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestTheSealCoversEveryPartOfAChain(t *testing.T) {
	job := exporttest.Chain(t, 3, 2, 0)
	job.NamesSources = true
	if got := job.Open(t).Seal.AssuranceName(); got != "standard" {
		t.Errorf("the assurance is %q", got)
	}
	entries := exporttest.Unpack(t, job.Export(t, exporttest.Key))
	for _, entry := range entries {
		wantRefusal(t, entries.With(entry.Name, append(entries.Get(entry.Name), exporttest.CustomSection...)).Pack(t, zip.Store))
	}
}

func TestAnInputCannotEndItsOwnEntry(t *testing.T) {
	// The marks lie before, across and after the end of a piece that is read at once.
	for _, at := range []int{0, 1, 256<<10 - 8, 256<<10 - 5, 256<<10 - 2, 256 << 10} {
		for _, crcError := range []uint32{0, 1} {
			job, input := sampleJob(), exporttest.EndingAt(at, crcError)
			job.Inputs["a.csv"], job.Contract.Inputs[0].Hash, job.Contract.Inputs[0].Size = input, contract.HashOf(input), uint64(len(input))
			source, twice := job.Source(t, nil), new(bytes.Buffer)
			source.ReadsTwice = true
			err := bundle.Write(twice, source)
			if _, unread := exporttest.Read(twice.Bytes(), nil); err != nil || unread != nil {
				t.Fatal(err, unread)
			}
			if once := job.Export(t, nil); crcError == 0 {
				wantRefusal(t, once, "inputs/a.csv", "stream")
			} else if !bytes.Equal(once, twice.Bytes()) {
				t.Error("a harmless mark changed the export")
			}
		}
	}
}

func TestAChainListsItsFolderOnceOnlyIfItMust(t *testing.T) {
	tier.Long(t)
	const files = 400
	export := exporttest.ChainOverFolder(contract.MaxSources+1, files, false).Open(t)
	if parts := len(export.Parts()); parts > files+5*contract.MaxSources {
		t.Errorf("the export has %d parts", parts)
	}
	local, err := export.Sources[0].LocalInputs()
	if err != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(local.Contents[0].Open()); string(got) != strings.Repeat("x", files) {
		t.Errorf("the first step reads %q, %v", got, err)
	}

	short := exporttest.Unpack(t, exporttest.ChainOverFolder(3, 1, false).Export(t, nil))
	for _, entry := range short {
		if strings.HasPrefix(entry.Name, "sources/") && strings.Contains(entry.Name, "/tiles") {
			short = short.Without(entry.Name)
		}
	}
	wantRefusal(t, short.Pack(t, zip.Store), "indexes/tiles is missing")
}

func TestAChainThatNoExportCanListIsFoundBeforeItRuns(t *testing.T) {
	tier.Long(t)
	for steps, want := range map[int]error{700: nil, 800: bundle.ErrTooManyFiles} {
		if err := bundle.CheckListing(exporttest.ChainOverFolder(steps, 400, true).Source(t, nil)); !errors.Is(err, want) {
			t.Errorf("%d steps gave %v", steps, err)
		}
	}
}
