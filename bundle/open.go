package bundle

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Export is an export whose parts all agree with its seal. It is not safe for concurrent use.
type Export struct {
	Seal Seal
	Recipe
	// Sources are the jobs whose kept files it reads, and theirs in turn. Each comes after its own sources.
	Sources  []*Recipe
	Subtrees []Subtree
	// Root is the fold of the subtrees. Its result hash is the seal's.
	Root *reduce.Value

	sources map[contract.Hash]*Recipe
	folders map[contract.Input]*heldFolder
	file    *os.File // nil unless opened by path
}

// Part is one file in an export.
type Part struct {
	Name string `json:"name"`
	Size uint64 `json:"size"`
}

// Open is [Read] for the file at path. The caller closes the export.
func Open(path string, pinned PublicKey) (export *Export, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		export, err = Read(file, info.Size(), pinned)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	export.file = file
	return export, nil
}

// Read checks every part of an export, or returns a [*PartError] or r's own error. It holds a
// few subtree values and the inputs' indexes in memory, and no kernel or input.
//
// Unless pinned is nil, the export must be signed by that key. With nil, it may
// be signed by anyone, or say that it is unsigned.
func Read(r io.ReaderAt, size int64, pinned PublicKey) (*Export, error) {
	archive, err := openArchive(r, size)
	if err != nil {
		return nil, err
	}
	e := &Export{Recipe: Recipe{archive: archive}, sources: map[contract.Hash]*Recipe{}, folders: map[contract.Input]*heldFolder{}}
	if err := e.readSeal(pinned); err != nil {
		return nil, err
	}
	e.submitted = e.Seal.Submitted
	readContract := func() error { return e.readContract(e.Seal.Contract) }
	steps := []func() error{readContract, e.checkFiles, e.checkBorrowing, e.checkSealedSources, e.hashSubtrees, e.foldSubtrees, e.checkOutputs, archive.checkContainer}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return e, nil
}

// Close closes the file that [Open] opened.
func (e *Export) Close() error {
	if e.file == nil {
		return nil
	}
	return e.file.Close()
}

func (e *Export) readSeal(pinned PublicKey) error {
	text, err := e.archive.read(sealPart, maxSealBytes)
	if err != nil {
		return err
	}
	var signature []byte
	if file := e.archive.byName[signaturePart]; file != nil {
		if signature, err = e.archive.read(signaturePart, ed25519.SignatureSize); err != nil {
			return err
		}
		if len(signature) == 0 {
			return refuse(signaturePart, "is empty")
		}
	}
	if e.Seal, err = verifySeal(text, signature); err != nil {
		return err
	}
	switch key := e.Seal.PoolKey; {
	case pinned == nil || bytes.Equal(key, pinned):
		return nil
	case key == nil:
		return refuse(sealPart, "is unsigned, but the key %v was asked for", pinned)
	default:
		return refuse(sealPart, "is signed by the key %v, not by %v", key, pinned)
	}
}

func (r *Recipe) readContract(hash contract.Hash) error {
	encoded, err := r.archive.load(r.Folder+contractPart, contract.MaxEncodedBytes, hash)
	if err != nil {
		return err
	}
	if r.Contract, err = contract.Decode(encoded); err != nil {
		return refuse(r.Folder+contractPart, "is invalid: %w", err)
	}
	return nil
}

func (e *Export) checkFiles() error {
	known := map[string]bool{}
	for _, name := range []string{readmePart, sealPart, signaturePart, subtreesPart, outputsPart} {
		known[name] = true
	}
	readme := readmeOf(e.Seal)
	if err := e.archive.check(readmePart, uint64(len(readme)), contract.HashOf(readme)); err != nil {
		return err
	}
	if err := e.checkRecipe(&e.Recipe, known); err != nil {
		return err
	}
	for _, file := range e.archive.files {
		if !known[file.Name] {
			return refuse(printable(file.Name), "was added: it is no part of this export")
		}
	}
	return nil
}

// checkRecipe checks a job's kernels, inputs and sources, and adds their parts to known.
func (e *Export) checkRecipe(r *Recipe, known map[string]bool) error {
	for _, name := range []string{contractPart, kernelPart, submittedPart} {
		known[r.Folder+name] = true
	}
	err := cmp.Or(
		r.archive.check(r.Folder+kernelPart, contract.MaxKernelBytes, r.Contract.Kernel),
		r.archive.check(r.Folder+submittedPart, contract.MaxKernelBytes, r.submitted),
	)
	if err == nil {
		e.borrowFolders(r)
		err = r.checkInputs(known)
	}
	r.Origins, r.trees, r.digests = map[int]*Recipe{}, map[int]*inputs.Tree{}, map[int]io.ReaderAt{}
	for i, input := range r.Contract.Inputs {
		if err == nil && input.Kind == contract.Kept {
			err = e.checkKept(r, i, known)
		}
	}
	return err
}

func (e *Export) checkOutputs() error {
	hasher := sha256.New()
	if err := writeOutputs(hasher, e.Root); err != nil {
		return err
	}
	return e.archive.check(outputsPart, math.MaxUint64, contract.Hash(hasher.Sum(nil)))
}

// Parts lists the export's files.
func (e *Export) Parts() []Part {
	parts := make([]Part, len(e.archive.files))
	for i, file := range e.archive.files {
		parts[i] = Part{file.Name, file.UncompressedSize64}
	}
	return parts
}

// Kernel returns the kernel as admitted. Like the other loaders, it checks the
// very bytes that it returns, in case the file has changed since it was opened.
func (r *Recipe) Kernel() ([]byte, error) {
	return r.archive.load(r.Folder+kernelPart, contract.MaxKernelBytes, r.Contract.Kernel)
}

// SubmittedKernel returns the kernel as it was before admission.
func (r *Recipe) SubmittedKernel() ([]byte, error) {
	return r.archive.load(r.Folder+submittedPart, contract.MaxKernelBytes, r.submitted)
}
