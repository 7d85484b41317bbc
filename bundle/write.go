package bundle

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/ziplayout"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Source is where [Write] finds a sealed job.
type Source struct {
	// Signed is what [Sign] returned.
	Signed   []byte
	Contract *contract.Contract
	// Blob opens a kernel, as submitted or as admitted, a whole input, or an index.
	Blob func(contract.Hash) (io.ReadCloser, error)
	// Chunk returns a chunk of an input that is not whole.
	Chunk func(input int, chunk inputs.Chunk) ([]byte, error)
	// Digests returns those of a kept input's files, from start up to end.
	Digests func(input int, start, end uint64) ([]contract.Digest, error)
	// Origin returns the job that made a kept input's files. It needs no seal or subtrees, but has Submitted: the hash of its kernel as submitted.
	Origin    func(input int) (Source, error)
	Submitted contract.Hash
	// Subtree returns the encoded value of one of the subtrees that the seal keeps. It is called once for each, in order.
	Subtree func(index int, block reduce.Block) ([]byte, error)
	// ReadsTwice has each kernel and input looked at before it is written, so that one with ZIP records that readers would
	// refuse is wrapped in Deflate. A pool cannot set it: its jobs keep their bytes, and its downloads must not stand still.
	ReadsTwice bool
}

// Write streams an export to w, and checks each part against the seal as it
// goes. After an error, what was written is no archive. A job always gives the
// same bytes. Parts are not compressed, so no honest export looks like a bomb.
func Write(w io.Writer, source Source) error {
	text, signature := splitSigned(source.Signed)
	seal, err := verifySeal(text, signature)
	if err != nil {
		return err
	}
	c := source.Contract
	out := &writer{archive: newChecksummedZIP(w), source: source, seal: seal, sources: map[contract.Hash]bool{}}
	out.archive.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, flate.NoCompression) })
	if out.holders, err = chooseHolders(source, seal.PoolKey != nil); err != nil {
		return fmt.Errorf("exporting the inputs: %w", err)
	}
	out.bytes(readmePart, readmeOf(seal))
	out.bytes(sealPart, text)
	if seal.PoolKey != nil {
		out.bytes(signaturePart, signature)
	}
	out.part(contractPart, func(w io.Writer) error { return copyChecked(w, bytes.NewReader(c.Encode()), seal.Contract) })
	source.Submitted = seal.Submitted
	out.recipe("", source)
	out.part(subtreesPart, out.subtrees)
	out.part(outputsPart, func(w io.Writer) error { return writeOutputs(w, out.root) })
	if out.err != nil {
		return out.err
	}
	return out.archive.Close()
}

// A writer does nothing after its first error.
type writer struct {
	archive *checksummedZIP
	source  Source
	seal    Seal
	root    *reduce.Value // known once the subtrees are written
	err     error

	sources map[contract.Hash]bool
	holders map[contract.Input]string
}

// recipe writes a job's kernels and inputs.
func (w *writer) recipe(folder string, of Source) {
	w.blob(folder+kernelPart, of, of.Contract.Kernel)
	w.blob(folder+submittedPart, of, of.Submitted)
	w.inputs(folder, of)
}

func (w *writer) part(name string, fill func(io.Writer) error) { w.partWith(zip.Store, name, fill) }

// file writes a part whose bytes an analyst chose. preview writes the same as fill.
func (w *writer) file(name string, preview, fill func(io.Writer) error) {
	var end ziplayout.EndFinder
	if w.source.ReadsTwice && w.err == nil {
		_ = preview(&end) // fill meets any error too
	}
	if end.Found {
		w.partWith(zip.Deflate, name, fill)
	} else {
		w.part(name, fill)
	}
}

func (w *writer) partWith(method uint16, name string, fill func(io.Writer) error) {
	if w.err != nil {
		return
	}
	body, err := w.archive.CreateHeader(&zip.FileHeader{Name: name, Method: method, Modified: w.seal.SealedAt})
	if err == nil {
		err = fill(body)
	}
	if err != nil {
		w.err = fmt.Errorf("exporting %s: %w", name, err)
	}
}

func (w *writer) bytes(name string, data []byte) {
	w.part(name, func(body io.Writer) error {
		_, err := body.Write(data)
		return err
	})
}

func (w *writer) blob(name string, of Source, hash contract.Hash) {
	fill := func(body io.Writer) error {
		blob, err := of.Blob(hash)
		if err != nil {
			return err
		}
		defer blob.Close()
		return copyChecked(body, blob, hash)
	}
	w.file(name, fill, fill)
}

// subtrees writes each kept value after its size, which is 8 big-endian bytes.
func (w *writer) subtrees(body io.Writer) (err error) {
	var sealed Seal
	sealed, w.root, err = foldKept(w.source.Contract, w.seal.LeastLevel, func(i int, block reduce.Block) ([]byte, error) {
		encoded, err := w.source.Subtree(i, block)
		if err == nil {
			err = binary.Write(body, binary.BigEndian, uint64(len(encoded)))
		}
		if err == nil {
			_, err = body.Write(encoded)
		}
		return encoded, err
	})
	if err == nil && (sealed.Subtrees != w.seal.Subtrees || sealed.Result != w.seal.Result) {
		return errors.New("the stored values are not those that were sealed")
	}
	return err
}

// copyChecked copies r to w, and then fails unless what it copied has the given hash.
func copyChecked(w io.Writer, r io.Reader, want contract.Hash) error {
	got, err := contract.CopyHashed(w, r)
	if err == nil && got != want {
		return fmt.Errorf("its hash is %.12s…, not %.12s…", got, want)
	}
	return err
}
