package jobfile

import (
	"fmt"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
)

// Blob returns the bytes that have a hash: the kernel as submitted or as admitted, a whole input, or an input's index.
func (j *Job) Blob(hash contract.Hash) (*inputs.Content, error) {
	if i := j.Contract.BlobIndex(hash); i >= 0 {
		return j.Local.Blob(i), nil
	}
	switch hash {
	case j.Contract.Kernel:
		return inputs.FromBytes(j.Admitted), nil
	case contract.HashOf(j.Submitted):
		return inputs.FromBytes(j.Submitted), nil
	}
	return nil, fmt.Errorf("the job has no file with the hash %v", hash)
}

// OpenBlob opens what [Job.Blob] returns.
func (j *Job) OpenBlob(hash contract.Hash) (io.ReadCloser, error) {
	content, err := j.Blob(hash)
	if err != nil {
		return nil, err
	}
	return io.NopCloser(content.Open()), nil
}

// Chunk returns one of an input's chunks, unchecked.
func (j *Job) Chunk(input int, chunk inputs.Chunk) ([]byte, error) {
	data := make([]byte, chunk.Size)
	return data, j.Local.Contents[input].Read(data, chunk.Offset)
}

// Inputs returns every input by name, and fails if one is a folder, or no longer what the contract says.
func (j *Job) Inputs() (map[string][]byte, error) { return j.Local.Load() }

// Paths yields each file on this machine that the job was made from, or that its shards read.
func (j *Job) Paths(yield func(string) bool) {
	lists := []iter.Seq[string]{slices.Values(j.loadedFrom)}
	for i, input := range j.Contract.Inputs {
		lists = append(lists, j.Local.Contents[i].Paths, j.InputResults[input.Name].paths(input.Source.Shards))
	}
	for _, list := range lists {
		for path := range list {
			if !yield(path) {
				return
			}
		}
	}
}

// paths yields a result's export and its kept files, as far as it names those.
func (r Result) paths(shards uint64) iter.Seq[string] {
	return func(yield func(string) bool) {
		more := r.Export == "" || yield(r.Export)
		for shard := uint64(0); more && r.Files != "" && shard < shards; shard++ {
			more = yield(r.folder().Path(shard))
		}
	}
}

// describeInputs finds every input before it reads any, so that a mistake does not cost minutes.
func (j *Job) describeInputs(spec Spec) (err error) {
	contents := make([]*inputs.Content, len(j.Contract.Inputs))
	for i, input := range j.Contract.Inputs {
		if contents[i], err = j.content(spec, input.Name); err != nil {
			return fmt.Errorf("input %q: %w", input.Name, err)
		}
		j.Contract.Inputs[i] = contents[i].Outline(input.Name, spec.WholeInputs || input.Template)
		j.Contract.Inputs[i].Template = input.Template
	}
	if err := j.Contract.Validate(); err != nil {
		return err
	}
	j.Local, err = inputs.Describe(j.Contract.Inputs, contents)
	return err
}

func (j *Job) content(s Spec, input string) (*inputs.Content, error) {
	if data, ok := s.Inputs[input]; ok {
		return inputs.FromBytes(data), nil
	} else if data, ok := s.Templates[input]; ok {
		return inputs.FromBytes(data), nil
	} else if content, ok := s.atHand[input]; ok {
		return content, nil
	} else if result, ok := s.InputResults[input]; ok {
		return j.resultContent(input, result, s)
	}
	return inputs.FromPath(s.InputPaths[input])
}

// readFile refuses what would take for ever to read: a pipe, a device or a huge file.
func readFile(path string, limit uint64) ([]byte, error) {
	info, err := os.Stat(path)
	switch {
	case os.IsNotExist(err):
		return nil, fmt.Errorf("there is no file %q", path)
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%q is not a plain file", path)
	case uint64(info.Size()) > limit:
		return nil, fmt.Errorf("%q has %d bytes, over the limit of %s", path, info.Size(), humanize.IBytes(limit))
	}
	return os.ReadFile(path)
}
