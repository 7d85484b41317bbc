package bundle

import (
	"context"
	"errors"
	"io"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/memo"
)

// Readers hold an archive's directory in memory, so it is bounded. The steps of a chain often read one large folder,
// which would pass that bound if each listed it. Then, and only then, the first job that reads a folder holds it for all.
// Every other export lists a folder for each job, as it always has.

const (
	// headerBytes is about what a part takes in the directory, beside its name.
	headerBytes     = 96
	maxListingBytes = maxDirectoryBytes - freeDirectoryBytes
)

// ErrTooManyFiles says that a job cannot be exported.
var ErrTooManyFiles = errors.New("the job and those whose files it reads have more input files together than an export can list, which is about 600,000. " +
	"A folder counts once if all give it the same name and files, so keep what changes in another input")

// CheckListing returns [ErrTooManyFiles] if [Write] would. The source needs no seal or subtrees.
func CheckListing(source Source) error {
	_, err := chooseHolders(source, true)
	return err
}

// chooseHolders returns the folder of the job that holds each folder input, or nil if each job has its own.
func chooseHolders(source Source, signed bool) (map[contract.Input]string, error) {
	jobs, err := source.jobs()
	if err != nil || len(jobs) == 1 { // one job always fits
		return nil, err
	}
	holders, repeated := map[contract.Input]string{}, 0
	needed := listingOf(readmePart, sealPart, subtreesPart, outputsPart).bytesIn("")
	if signed {
		needed += listingOf(signaturePart).bytesIn("")
	}
	for _, job := range jobs {
		needed += listingOf(contractPart, kernelPart, submittedPart).bytesIn(job.folder)
		for _, input := range job.Contract.Inputs {
			parts, err := job.listingOf(input)
			if err != nil {
				return nil, err
			}
			if _, isHeld := holders[input]; isHeld {
				repeated += parts.bytesIn(job.folder)
				continue
			} else if input.Kind == contract.Folder {
				holders[input] = job.folder
			}
			needed += parts.bytesIn(job.folder)
		}
		if needed > maxListingBytes {
			return nil, ErrTooManyFiles
		}
	}
	if needed+repeated <= maxListingBytes {
		return nil, nil
	}
	return holders, nil
}

// A listing is the size of some parts' entries.
type listing struct{ parts, nameBytes int }

func listingOf(names ...string) (l listing) {
	for _, name := range names {
		l.parts, l.nameBytes = l.parts+1, l.nameBytes+len(name)
	}
	return l
}

func (l listing) bytesIn(folder string) int { return l.parts*(headerBytes+len(folder)) + l.nameBytes }

// folderListings spares each new step of a chain the reading of all earlier steps' indexes.
var folderListings = memo.New[contract.Input](4<<20, func(listing) int { return 0 })

func (s Source) listingOf(input contract.Input) (listing, error) {
	switch input.Kind {
	case contract.Whole:
		return listingOf(inputsFolder + input.Name), nil
	case contract.Kept:
		return listingOf(indexesFolder + input.Name), nil
	case contract.Chunked:
		return listingOf(indexesFolder+input.Name, inputsFolder+input.Name), nil
	}
	return folderListings.Get(context.Background(), input, func() (listing, error) {
		indexes, err := inputs.LoadIndexes([]contract.Input{input}, s.index)
		if err != nil {
			return listing{}, err
		}
		names := []string{indexesFolder + input.Name}
		for _, part := range partsOf("", input, indexes[0]) {
			names = append(names, part.Name)
		}
		return listingOf(names...), nil
	})
}

func (s Source) index(input contract.Input) ([]byte, error) {
	blob, err := s.Blob(input.Hash)
	if err != nil {
		return nil, err
	}
	defer blob.Close()
	return io.ReadAll(io.LimitReader(blob, inputs.MaxIndexBytes+1))
}

// A heldFolder is a folder input as the first job that reads it has it.
type heldFolder struct {
	by      *Recipe
	input   int
	content *inputs.Content // once another job has read it
}

// borrowFolders notes the job's folders that an earlier one holds for it.
func (e *Export) borrowFolders(r *Recipe) {
	r.borrowed = map[int]*heldFolder{}
	for i, input := range r.Contract.Inputs {
		held, index := e.folders[input], r.Folder+indexesFolder+input.Name
		if held == nil && input.Kind == contract.Folder {
			e.folders[input] = &heldFolder{by: r, input: i}
		} else if held != nil && e.archive.byName[index] == nil {
			r.borrowed[i] = held
		}
	}
}

// checkBorrowing refuses an export that had room for the folders which it lacks. Even with the longest names, [inputs.MaxEntries] parts fit.
func (e *Export) checkBorrowing() error {
	parts, missing := len(e.archive.files), ""
	for _, source := range e.Sources {
		for i := range source.borrowed {
			parts += 1 + len(source.indexes[i].Files)
			missing = max(missing, source.Folder+indexesFolder+source.Contract.Inputs[i].Name)
		}
	}
	if missing != "" && parts <= inputs.MaxEntries {
		return refuse(missing, "is missing")
	}
	return nil
}
