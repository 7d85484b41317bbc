// Package exporttest makes exports for tests: honest ones, forged ones and broken ones.
package exporttest

import (
	"archive/zip"
	"bytes"
	"crypto/ed25519"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Key signs test exports. Its seed is 32 zero bytes.
var Key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// PoolKey is the public half of [Key].
var PoolKey = bundle.PublicKey(Key.Public().(ed25519.PublicKey))

// Job is all that goes into an export.
type Job struct {
	Contract            *contract.Contract
	Submitted, Admitted []byte
	Inputs              map[string][]byte
	// Indexes has those of the inputs that are not whole.
	Indexes map[string]*inputs.Index
	// Kept has the kept inputs instead.
	Kept map[string]Kept
	// Values are the kept subtrees. They need not be true.
	Values     [][]byte
	LeastLevel reduce.LeastLevel
	// NamesSources seals it as releases from 0.7.0 on do.
	NamesSources bool
}

// Kept is the files that a job is said to have kept.
type Kept struct {
	By      Job
	Digests []contract.Digest
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// At returns the job with its values added up to the subtrees of a higher least level.
func (j Job) At(t testing.TB, least reduce.LeastLevel) Job {
	t.Helper()
	blocks, values := j.LeastLevel.Kept(j.Contract), j.Values
	j.LeastLevel, j.Values = least, nil
	for _, kept := range least.Kept(j.Contract) {
		folder := reduce.NewFolder(j.Contract, kept.Start)
		for ; folder.Next() < kept.End(); blocks, values = blocks[1:], values[1:] {
			check(t, folder.AddEncoded(blocks[0], values[0]))
		}
		value, err := folder.Encode()
		check(t, err)
		j.Values = append(j.Values, value)
	}
	return j
}

// Seal returns the job's seal, with fixed labels.
func (j Job) Seal(t testing.TB) bundle.Seal {
	t.Helper()
	seal, err := bundle.SealAt(j.LeastLevel, j.Contract, contract.HashOf(j.Submitted), j.Values)
	check(t, err)
	seal.Job, seal.Name, seal.Assurance, seal.SealedAt = "1", "test ≈ 水", "standard", time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)
	if j.NamesSources {
		check(t, seal.NameSources(j.unsealed()))
	}
	return seal
}

// Source returns the job as [bundle.Write] reads it, signed by key unless that is nil.
func (j Job) Source(t testing.TB, key ed25519.PrivateKey) bundle.Source {
	t.Helper()
	source := j.unsealed()
	source.Signed = bundle.Sign(key, j.Seal(t))
	return source
}

func (j Job) unsealed() bundle.Source {
	blobs := map[contract.Hash][]byte{contract.HashOf(j.Submitted): j.Submitted, j.Contract.Kernel: j.Admitted}
	for _, input := range j.Contract.Inputs {
		if blobs[input.Hash] = j.Inputs[input.Name]; input.Kind.HasIndex() {
			blobs[input.Hash] = j.Indexes[input.Name].Encode()
		}
	}
	return bundle.Source{
		Submitted: contract.HashOf(j.Submitted),
		Contract:  j.Contract,
		Blob: func(hash contract.Hash) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(blobs[hash])), nil
		},
		Chunk: func(input int, chunk inputs.Chunk) ([]byte, error) {
			return j.Inputs[j.Contract.Inputs[input].Name][chunk.Offset:chunk.End()], nil
		},
		Digests: func(input int, start, end uint64) ([]contract.Digest, error) {
			return j.Kept[j.Contract.Inputs[input].Name].Digests[start:end], nil
		},
		Origin: func(input int) (bundle.Source, error) {
			return j.Kept[j.Contract.Inputs[input].Name].By.unsealed(), nil
		},
		Subtree: func(i int, _ reduce.Block) ([]byte, error) { return j.Values[i], nil },
	}
}

// Export returns the job's export, signed by key unless that is nil.
func (j Job) Export(t testing.TB, key ed25519.PrivateKey) []byte {
	t.Helper()
	var archive bytes.Buffer
	check(t, bundle.Write(&archive, j.Source(t, key)))
	return archive.Bytes()
}

// Open returns the job's signed export, opened.
func (j Job) Open(t testing.TB) *bundle.Export {
	t.Helper()
	export, err := Read(j.Export(t, Key), PoolKey)
	check(t, err)
	return export
}

// Read is [bundle.Read] from memory.
func Read(archive []byte, pinned bundle.PublicKey) (*bundle.Export, error) {
	return bundle.Read(bytes.NewReader(archive), int64(len(archive)), pinned)
}

// Entry is one file in an archive.
type Entry struct {
	zip.FileHeader
	Data []byte
}

// Entries is an unpacked archive. Its methods return a changed copy.
type Entries []Entry

// Unpack returns an archive's files.
func Unpack(t testing.TB, archive []byte) (entries Entries) {
	t.Helper()
	reader, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	check(t, err)
	for _, file := range reader.File {
		body, err := file.Open()
		check(t, err)
		data, err := io.ReadAll(body)
		check(t, err)
		entries = append(entries, Entry{zip.FileHeader{Name: file.Name}, data})
	}
	return entries
}

// Get returns a copy of the named file's bytes.
func (e Entries) Get(name string) []byte {
	return bytes.Clone(e[slices.IndexFunc(e, func(entry Entry) bool { return entry.Name == name })].Data)
}

// Without removes a file.
func (e Entries) Without(name string) Entries {
	return slices.DeleteFunc(slices.Clone(e), func(entry Entry) bool { return entry.Name == name })
}

// With adds or replaces a file.
func (e Entries) With(name string, data []byte) Entries {
	return append(e.Without(name), Entry{zip.FileHeader{Name: name}, data})
}

// Flip changes one bit of a file.
func (e Entries) Flip(name string, offset int) Entries {
	data := e.Get(name)
	data[offset] ^= 1
	return e.With(name, data)
}

// Resealed has [Key] sign another seal, as a dishonest pool could.
func (e Entries) Resealed(seal bundle.Seal) Entries {
	signed := bundle.Sign(Key, seal)
	cut := len(signed) - ed25519.SignatureSize
	return e.With("seal.txt", signed[:cut]).With("seal.sig", signed[cut:])
}

// Pack returns an archive whose files use the given method, such as [zip.Store].
func (e Entries) Pack(t testing.TB, method uint16) []byte {
	t.Helper()
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	for _, entry := range e {
		entry.Method = method
		body, err := writer.CreateHeader(&entry.FileHeader)
		check(t, err)
		_, err = body.Write(entry.Data)
		check(t, err)
	}
	check(t, writer.Close())
	return archive.Bytes()
}
