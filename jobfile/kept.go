package jobfile

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/syspath"
	"github.com/tidepool-compute/tidepool/reduce"
)

// FetchKept says how this machine reads an input's files from the pool's job that kept them. It fetches nothing yet.
type FetchKept func(job string, input contract.Input) inputs.Kept

// keptContent returns the files that a job kept as r's output. export is nil unless r names one.
func keptContent(r Result, export *bundle.Export, fetch FetchKept) (*inputs.Content, error) {
	terms := r.Contract
	output, err := terms.FilesOutput(r.Output)
	if err != nil {
		return nil, err
	}
	input := inputs.KeptInput(terms, r.Output, r.Root.Digest(output))
	switch {
	case r.Files == "" && r.Job != "" && fetch != nil:
		return inputs.NewKept(input, fetch(r.Job, input)), nil
	case r.Files == "":
		return inputs.NewKept(input, inputs.Kept{Listing: func(context.Context, uint64) ([]byte, error) { return nil, errNoFolder }}), nil
	}
	folder := r.folder()
	if info, err := os.Stat(string(folder)); err != nil || !info.IsDir() {
		return nil, fmt.Errorf("there is no folder %q: files must name the folder that --files was given", folder)
	}
	tree := inputs.NewTree(terms.Shards, folder.DigestsWithout(r.Root.FailedShards()))
	if export != nil {
		err = export.EachSubtree(func(i int, encoded []byte) error {
			block := export.Subtrees[i].Block
			value, err := reduce.Decode(terms, block, encoded)
			if err == nil {
				tree.Know(block.Start, block.End(), value.Digest(output))
			}
			return err
		})
	}
	return inputs.NewKept(input, inputs.Kept{Listing: tree.Listing, Read: folder.Read}), err
}

func (r Result) folder() inputs.KeptFolder {
	return inputs.KeptFolder(filepath.Join(syspath.Clean(r.Files), r.Output))
}

var errNoFolder = errors.New("its files are not on this machine: make them with `tidepool replay EXPORT --files FOLDER`, and add files = \"FOLDER\" to the input")

// Source returns the job as [bundle.Write] reads it, without its seal and subtrees. origins has, by the name of each
// kept input, the export of the job that made its files. They must stay open until the new one is written.
func (j *Job) Source(origins map[string]*bundle.Export) bundle.Source {
	submitted := contract.HashOf(j.Submitted)
	source := bundle.SourceOf(j.Contract, submitted, j.Local, func(hash contract.Hash) ([]byte, error) {
		if hash == submitted {
			return j.Submitted, nil
		}
		return j.Admitted, nil
	})
	source.Origin = func(input int) (bundle.Source, error) {
		export := origins[j.Contract.Inputs[input].Name]
		if export == nil {
			return bundle.Source{}, errors.New("the export of that job was not given")
		}
		return export.Source()
	}
	return source
}
