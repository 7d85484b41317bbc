package keeper

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// readAheadBytes is about how much of neighbouring files is read at once.
const readAheadBytes = 4 << 20

// A KeptFile says what one shard's file is, and where.
type KeptFile struct {
	Digest contract.Digest
	packed objects.Part
}

// ListFiles returns the files of one output in some runs of shards. It reads none of their bytes.
func (k Keeper) ListFiles(c *contract.Contract, output int, runs []ledger.CratedRun) ([]KeptFile, error) {
	places := keptOutputs(c)
	perShard, place := uint64(len(places)), uint64(slices.Index(places, output))
	tables := make([]objects.Part, len(runs))
	for i, run := range runs {
		tables[i] = objects.Part{Name: nameOf(run.Crate), Range: objects.Range{Offset: run.Place * perShard * RowBytes, Length: (run.End - run.Start) * perShard * RowBytes}}
	}
	var files []KeptFile
	err := k.readSound(tables, func(i int, table []byte) (sound bool, _ error) {
		listed := files
		for shard := runs[i].Start; shard < runs[i].End; shard++ {
			r, sound := readRow(table[((shard-runs[i].Start)*perShard+place)*RowBytes:], shard*perShard+place)
			if !sound {
				return false, nil
			}
			listed = append(listed, KeptFile{r.digest, objects.Part{Name: tables[i].Name, Range: r.packed}})
		}
		files = listed
		return true, nil
	})
	return files, err
}

// ReadFiles checks each file against its hash, and passes it to use, which must not keep it.
func (k Keeper) ReadFiles(files []KeptFile, use func(file []byte) error) error {
	for len(files) > 0 {
		var parts []objects.Part
		for bytes := uint64(0); len(parts) < len(files) && bytes < readAheadBytes; {
			next := files[len(parts)].packed
			parts, bytes = append(parts, next), bytes+next.Range.Length
		}
		err := k.readSound(parts, func(i int, packed []byte) (sound bool, err error) {
			err = wire.Unpack(packed, int(files[i].Digest.Size), func(file []byte) error {
				if sound = contract.DigestOf(file) == files[i].Digest; sound {
					return use(file)
				}
				return nil
			})
			return sound, err
		})
		if err != nil {
			return err
		}
		files = files[len(parts):]
	}
	return nil
}

// readSound offers take the bytes of each part in turn. If it finds them unsound, it is offered those
// of a copy that has been checked whole, and that read has the damaged copy replaced.
func (k Keeper) readSound(parts []objects.Part, take func(i int, data []byte) (sound bool, err error)) error {
	var checked objects.Name
	var whole []byte
	for i, data := range k.readJoined(parts) {
		if data != nil {
			if sound, err := take(i, data); sound && err != nil {
				return err
			} else if sound {
				continue
			}
		}
		part := parts[i]
		if part.Name != checked {
			var err error
			if whole, err = k.Objects.Get(part.Name); errors.Is(err, objects.ErrNotFound) {
				return errNoCopy
			} else if err != nil {
				return err
			}
			checked = part.Name
		}
		if part.Range.End() <= uint64(len(whole)) {
			if sound, err := take(i, whole[part.Range.Offset:part.Range.End()]); sound && err != nil {
				return err
			} else if sound {
				continue
			}
		}
		return fmt.Errorf("the object %s does not hold the files that it should", part.Name)
	}
	return nil
}

// readJoined is [Objects.ReadParts], with one read for parts that lie near each other.
func (k Keeper) readJoined(parts []objects.Part) [][]byte {
	found, fetches := make([][]byte, len(parts)), make([]fetch, len(parts))
	for i, part := range parts {
		fetches[i] = fetch{part, &found[i]}
	}
	k.fetchAll(fetches)
	for i := range found {
		if len(found[i]) == 0 {
			found[i] = nil
		}
	}
	return found
}
