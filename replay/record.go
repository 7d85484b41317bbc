package replay

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A record is a text file that only grows:
//
//	tidepool/1/replay CONTRACT-HASH
//	ENGINE-RELEASE FIRST-SHARD LEVEL HASH-OF-THE-COMPUTED-VALUE
//	…
//
// A line that a crash tore is skipped, and its subtree runs again. So is one that
// names no engine: releases before 0.5.0 wrote those, and their wazero could compute wrong bits.
//
// One record may serve several exports, such as a study's. It then begins with a
// hash that stands for all of them, and each line ends with that of its own contract.
const (
	recordMagic = "tidepool/1/replay "
	// maxRecordBytes holds the lines of over a million subtrees.
	maxRecordBytes = 256 << 20
	anyEngine      = ""
)

// noValue, all zeros, is the hash in the line of a subtree whose shards failed.
var noValue contract.Hash

// Record is a replayer's own note of the subtrees that it has recomputed.
// Anyone could write one from the export, so it proves nothing to others.
type Record struct {
	file   *os.File
	engine string
	before computed
	// named is in its first line. Its subtrees are those of contract.
	named, contract contract.Hash
}

// computed has the hash of each time that a subtree was recomputed.
type computed map[subtreeOf][]contract.Hash

type subtreeOf struct {
	contract contract.Hash
	block    reduce.Block
}

// DefaultRecordPath is in the user's cache, where a record cannot arrive along with an export.
// Each engine and processor has its own, since a second one is a second opinion.
func DefaultRecordPath(contractHash contract.Hash, engine sandbox.Engine) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(cache, "tidepool", "replay")
	return filepath.Join(dir, fmt.Sprintf("%v-%s-%s.txt", contractHash, engine, runtime.GOARCH)), os.MkdirAll(dir, 0o700)
}

// OpenRecord opens or starts the record of a contract's replay. It resumes only what this release of the engine computed.
func OpenRecord(path string, contractHash contract.Hash, engine sandbox.Engine) (*Record, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	r := &Record{file: file, engine: engine.Version(), before: computed{}, named: contractHash, contract: contractHash}
	if err := r.resume(contractHash); err != nil {
		file.Close()
		return nil, err
	}
	return r, nil
}

// Of returns the part of a shared record that is one contract's. Only the whole is closed. A nil record has nil parts.
func (r *Record) Of(contractHash contract.Hash) *Record {
	if r == nil {
		return nil
	}
	part := *r
	part.contract = contractHash
	return &part
}

func (r *Record) resume(contractHash contract.Hash) error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	if info.Size() == 0 {
		if _, err := r.file.WriteString(header(contractHash)); err != nil {
			return err
		}
		return r.file.Sync() // a torn header would make the file nobody's
	}
	if err = r.before.read(r.file.Name(), contractHash, r.engine); err != nil {
		return err
	}
	_, err = r.file.WriteString("\n") // ends a torn line
	return err
}

func header(contractHash contract.Hash) string { return recordMagic + contractHash.String() + "\n" }

// Left returns the subtrees that the record did not match when it was opened.
func (r *Record) Left(subtrees []bundle.Subtree) []bundle.Subtree {
	if r == nil {
		return subtrees
	}
	return slices.DeleteFunc(slices.Clone(subtrees), func(s bundle.Subtree) bool {
		hashes := r.before[subtreeOf{r.contract, s.Block}]
		return len(hashes) > 0 && hashes[len(hashes)-1] == s.Hash
	})
}

func (r *Record) add(block reduce.Block, hash contract.Hash) error {
	if r == nil {
		return nil
	}
	fields := []any{r.engine, block.Start, block.Level, hash}
	if r.contract != r.named {
		fields = append(fields, r.contract)
	}
	_, err := fmt.Fprintln(r.file, fields...)
	return err
}

// Close makes the record durable and closes it.
func (r *Record) Close() error { return errors.Join(r.file.Sync(), r.file.Close()) }

// read adds what a record says that the engine computed, or any if that is [anyEngine].
func (c computed) read(path string, named contract.Hash, engine string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxRecordBytes))
	if err != nil {
		return err
	}
	rest, ok := bytes.CutPrefix(text, []byte(recordMagic))
	if !ok {
		return fmt.Errorf("%s is not the record of a replay", path)
	}
	if !bytes.HasPrefix(rest, []byte(named.String())) {
		return fmt.Errorf("%s is the record of another contract's replay", path)
	}
	for line := range bytes.Lines(rest) {
		c.readLine(string(line), named, engine)
	}
	return nil
}

func (c computed) readLine(line string, named contract.Hash, engine string) {
	var block reduce.Block
	by, digits, contractDigits := "", "", named.String()
	_, _ = fmt.Sscanf(line, "%s %d %d %s %s", &by, &block.Start, &block.Level, &digits, &contractDigits) // a torn line leaves no whole hash
	hash, badHash := contract.ParseHash(digits)
	of, badContract := contract.ParseHash(contractDigits)
	if subtree := (subtreeOf{of, block}); badHash == nil && badContract == nil && (engine == anyEngine || by == engine) {
		c[subtree] = append(c[subtree], hash)
	}
}
