// Package bundle writes and reads an export: the one file from which a regulator
// can check a job years later.
//
// A pool calls [Sign] when it seals a job, and [Write] whenever the job is
// exported. [Open] trusts nothing in the file. It follows the chain from the
// signature to the seal, the contract and every other part, and refuses the
// first broken link by name. That shows the file to be whole, not its result to
// be true: only running the shards can. docs/spec.md defines the bytes.
package bundle

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"io"

	"github.com/tidepool-compute/tidepool/reduce"
)

// The parts of an export, which is a ZIP archive.
const (
	readmePart    = "README.txt"
	sealPart      = "seal.txt"
	signaturePart = "seal.sig"
	contractPart  = "contract.bin"
	kernelPart    = "kernel.wasm"
	submittedPart = "kernel-submitted.wasm"
	inputsFolder  = "inputs/"
	indexesFolder = "indexes/"
	sourcesFolder = "sources/"
	subtreesPart  = "subtrees.bin"
	outputsPart   = "outputs.json"

	// wholeArchive stands for a part when the container itself is at fault.
	wholeArchive = "the archive"
)

// firstReadme is part of the format, like all that a reader sees: no edit goes unnoticed.
//
//go:embed README.txt
var firstReadme []byte

func readmeOf(seal Seal) []byte {
	return bytes.Replace(firstReadme, []byte("version 1"), fmt.Append(nil, "version ", seal.Version()), 1)
}

// PartError says which part of an export is wrong, and how.
type PartError struct {
	Part string
	Err  error
}

func (e *PartError) Error() string { return fmt.Sprintf("%s %v", e.Part, e.Err) }
func (e *PartError) Unwrap() error { return e.Err }

func refuse(part, format string, args ...any) error {
	return &PartError{part, fmt.Errorf(format, args...)}
}

// writeOutputs writes outputs.json: one line, with no spaces, in the order of its names.
func writeOutputs(w io.Writer, root *reduce.Value) error {
	outputsErr := root.OutputsAndFailures().WriteJSON(w)
	_, err := io.WriteString(w, "\n")
	return cmp.Or(outputsErr, err)
}
