package bundle

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
)

// An export holds no kept file. For each kept input it has the files' digests, and the recipe of the
// job that made them, whose own inputs may be kept too. Each recipe is there once, under its contract hash.

// digestsAtOnce is a power of two, so that each such run of files is a subtree.
const digestsAtOnce = 1024

// A Recipe is what an export holds to run one job's shards: its own job's, or a source's.
type Recipe struct {
	Contract *contract.Contract
	// Folder starts the names of its parts.
	Folder string
	// Origins has the source of each kept input, by that input's place in the contract.
	Origins map[int]*Recipe

	submitted contract.Hash
	indexes   []*inputs.Index
	borrowed  map[int]*heldFolder
	trees     map[int]*inputs.Tree
	digests   map[int]io.ReaderAt
	archive   *archive
}

func folderOf(source contract.Hash) string { return sourcesFolder + source.String() + "/" }

// A placedJob is a job with the folder of its parts.
type placedJob struct {
	Source
	folder string
}

// jobs returns the job and then its sources, in the order in which writers and readers meet them.
func (s Source) jobs() (all []placedJob, _ error) {
	met := map[contract.Hash]bool{}
	var visit func(placedJob) error
	visit = func(job placedJob) error {
		all = append(all, job)
		for i, input := range job.Contract.Inputs {
			if input.Kind != contract.Kept || met[input.Source.Contract] {
				continue
			} else if len(met) == contract.MaxSources {
				return errTooManySources
			}
			met[input.Source.Contract] = true
			origin, err := job.Origin(i)
			if err == nil {
				err = visit(placedJob{origin, folderOf(input.Source.Contract)})
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	err := visit(placedJob{Source: s})
	return all, err
}

// kept writes a kept input's digests, and then its source unless that is there.
func (w *writer) kept(folder string, of Source, i int) {
	input := of.Contract.Inputs[i]
	w.part(folder+indexesFolder+input.Name, func(body io.Writer) error {
		return joinRuns(input, func(start, end uint64) ([]contract.Digest, error) {
			digests, err := of.Digests(i, start, end)
			var e contract.Encoder
			for _, d := range digests {
				e.Digest(d)
			}
			_, unwritten := body.Write(e)
			return digests, cmp.Or(err, unwritten)
		})
	})
	hash := input.Source.Contract
	if w.err != nil || w.sources[hash] {
		return
	}
	w.sources[hash] = true
	var origin Source
	w.part(folderOf(hash)+contractPart, func(body io.Writer) (err error) {
		if origin, err = of.Origin(i); err != nil {
			return err
		}
		return copyChecked(body, bytes.NewReader(origin.Contract.Encode()), hash)
	})
	if w.err == nil {
		w.recipe(folderOf(hash), origin)
	}
}

var errTooManySources = fmt.Errorf("a job can rest on the files of at most %d others", contract.MaxSources)

// joinRuns reads all of a kept input's digests in order, and fails unless they make the contract's.
func joinRuns(input contract.Input, read func(start, end uint64) ([]contract.Digest, error)) error {
	var runs []contract.Digest
	for start := uint64(0); start < input.Source.Shards; start += digestsAtOnce {
		digests, err := read(start, min(start+digestsAtOnce, input.Source.Shards))
		if err != nil {
			return err
		}
		runs = append(runs, contract.JoinAll(digests))
	}
	if contract.JoinAll(runs) != input.Digest() {
		return errors.New("its digests do not make the contract's")
	}
	return nil
}

func readDigests(r io.Reader, count uint64) ([]contract.Digest, error) {
	d := contract.Decoder{Rest: make([]byte, count*contract.DigestBytes)}
	_, err := io.ReadFull(r, d.Rest)
	digests := make([]contract.Digest, count)
	for i := range digests {
		digests[i] = d.Digest()
	}
	return digests, err
}

// checkKept checks a kept input's source and digests, and adds their parts to known.
func (e *Export) checkKept(r *Recipe, i int, known map[string]bool) error {
	input := r.Contract.Inputs[i]
	origin, err := e.readSource(input.Source.Contract, known)
	if err != nil {
		return err
	}
	output := origin.Contract.OutputIndex(input.Source.Output)
	if output < 0 || origin.Contract.Outputs[output].Reduce != contract.Files || origin.Contract.Shards != input.Source.Shards {
		return refuse(r.Folder+contractPart, "is invalid: the source of input %q does not keep %d files as %q", input.Name, input.Source.Shards, input.Source.Output)
	}
	tree := inputs.NewTree(input.Source.Shards, func(_ context.Context, start, end uint64) ([]contract.Digest, error) {
		return readDigests(io.NewSectionReader(r.digests[i], int64(start*contract.DigestBytes), int64((end-start)*contract.DigestBytes)), end-start)
	})
	part, bound := r.Folder+indexesFolder+input.Name, origin.Contract.Outputs[output].MaxBytes
	r.Origins[i], r.trees[i], known[part] = origin, tree, true
	return r.archive.use(part, input.Source.Shards*contract.DigestBytes, func(body io.Reader, _ uint64) error {
		return joinRuns(input, func(start, end uint64) ([]contract.Digest, error) {
			digests, err := readDigests(body, end-start)
			for n, d := range digests {
				if d.Size > bound {
					return nil, fmt.Errorf("file %d cannot have %d bytes", start+uint64(n), d.Size)
				}
			}
			tree.Know(start, end, contract.JoinAll(digests))
			return digests, err
		})
	})
}

func (e *Export) readSource(hash contract.Hash, known map[string]bool) (*Recipe, error) {
	r := &Recipe{Folder: folderOf(hash), archive: e.archive}
	if earlier := e.sources[hash]; earlier != nil {
		return earlier, nil
	} else if e.sources[hash] = r; len(e.sources) > contract.MaxSources {
		return nil, refuse(r.Folder+contractPart, "is one too many: %w", errTooManySources)
	}
	if err := r.readContract(hash); err != nil {
		return nil, err
	}
	// The seal names all sources' submitted kernels at once, unless it is from before release 0.7.0.
	err := r.archive.use(r.Folder+submittedPart, contract.MaxKernelBytes, func(body io.Reader, _ uint64) (err error) {
		r.submitted, err = contract.CopyHashed(io.Discard, body)
		return err
	})
	if err == nil {
		err = e.checkRecipe(r, known)
	}
	e.Sources = append(e.Sources, r)
	return r, err
}

// A RemakeFunc returns how a kept input's files are made again by their source. It need not set the listing.
type RemakeFunc func(input contract.Input, origin *Recipe) inputs.Kept

func neverRemake(contract.Input, *Recipe) inputs.Kept {
	return inputs.Kept{Prove: func(context.Context, uint64, contract.Digest) error {
		return errors.New("an export holds no kept file: only a replay makes them again")
	}}
}

func (r *Recipe) keptContent(i int, remake RemakeFunc) (_ *inputs.Content, err error) {
	input := r.Contract.Inputs[i]
	if r.digests[i] == nil {
		if r.digests[i], err = r.archive.readerAt(r.Folder + indexesFolder + input.Name); err != nil {
			return nil, err
		}
	}
	files := remake(input, r.Origins[i])
	files.Listing = r.trees[i].Listing
	return inputs.NewKept(input, files), nil
}

// Source returns the recipe as a [Source.Origin], to be copied into a later job's export.
func (r *Recipe) Source() (Source, error) {
	local, err := r.LocalInputs()
	if err != nil {
		return Source{}, err
	}
	source := SourceOf(r.Contract, r.submitted, local, func(hash contract.Hash) ([]byte, error) {
		if hash == r.submitted {
			return r.SubmittedKernel()
		}
		return r.Kernel()
	})
	source.Origin = func(input int) (Source, error) { return r.Origins[input].Source() }
	return source, nil
}

// SourceOf returns a job whose inputs are on this machine, without its seal, subtrees and origins. kernel returns either of its two.
func SourceOf(c *contract.Contract, submitted contract.Hash, local *inputs.Local, kernel func(contract.Hash) ([]byte, error)) Source {
	set := local.Set()
	return Source{
		Contract: c, Submitted: submitted,
		Blob: func(hash contract.Hash) (io.ReadCloser, error) {
			if i := c.BlobIndex(hash); i >= 0 {
				return io.NopCloser(local.Blob(i).Open()), nil
			}
			module, err := kernel(hash)
			return io.NopCloser(bytes.NewReader(module)), err
		},
		Chunk: func(input int, chunk inputs.Chunk) ([]byte, error) {
			data := make([]byte, chunk.Size)
			return data, local.Contents[input].Read(data, chunk.Offset)
		},
		Digests: func(input int, start, end uint64) ([]contract.Digest, error) {
			return set.Digests(context.Background(), input, start, end)
		},
	}
}
