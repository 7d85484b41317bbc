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
const (
	recordMagic = "tidepool/1/replay "
	// maxRecordBytes holds every subtree's line many times over.
	maxRecordBytes = 16 << 20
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
}

// computed has the hash of each time that a subtree was recomputed.
type computed map[reduce.Block][]contract.Hash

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
	r := &Record{file: file, engine: engine.Version()}
	if err := r.resume(contractHash); err != nil {
		file.Close()
		return nil, err
	}
	return r, nil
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
	if r.before, err = readRecord(r.file.Name(), contractHash, r.engine); err != nil {
		return err
	}
	_, err = r.file.WriteString("\n") // ends a torn line
	return err
}

func header(contractHash contract.Hash) string { return recordMagic + contractHash.String() + "\n" }

// Left returns the subtrees that the record did not match when it was opened.
func (r *Record) Left(subtrees []bundle.Subtree) []bundle.Subtree {
	return slices.DeleteFunc(slices.Clone(subtrees), func(s bundle.Subtree) bool {
		hashes := r.before[s.Block]
		return len(hashes) > 0 && hashes[len(hashes)-1] == s.Hash
	})
}

func (r *Record) add(block reduce.Block, hash contract.Hash) error {
	if r == nil {
		return nil
	}
	_, err := fmt.Fprintf(r.file, "%s %d %d %v\n", r.engine, block.Start, block.Level, hash)
	return err
}

// Close makes the record durable and closes it.
func (r *Record) Close() error { return errors.Join(r.file.Sync(), r.file.Close()) }

// readRecord returns what the engine computed, or any if that is [anyEngine].
func readRecord(path string, contractHash contract.Hash, engine string) (computed, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxRecordBytes))
	if err != nil {
		return nil, err
	}
	record, err := parseRecord(text, contractHash, engine)
	if err != nil {
		return nil, fmt.Errorf("%s %w", path, err)
	}
	return record, nil
}

func parseRecord(text []byte, contractHash contract.Hash, engine string) (computed, error) {
	rest, ok := bytes.CutPrefix(text, []byte(recordMagic))
	if !ok {
		return nil, errors.New("is not the record of a replay")
	}
	if !bytes.HasPrefix(rest, []byte(contractHash.String())) {
		return nil, errors.New("is the record of another contract's replay")
	}
	record := computed{}
	for line := range bytes.Lines(rest) {
		var block reduce.Block
		var by, digits string
		if _, err := fmt.Sscanf(string(line), "%s %d %d %s", &by, &block.Start, &block.Level, &digits); err != nil {
			continue
		}
		if hash, err := contract.ParseHash(digits); err == nil && (engine == anyEngine || by == engine) {
			record[block] = append(record[block], hash)
		}
	}
	return record, nil
}
