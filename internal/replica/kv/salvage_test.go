package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
)

func TestSalvageGivesEachRecordOrAGapAroundIt(t *testing.T) {
	dir, noise, records := t.TempDir(), rand.NewChaCha8([32]byte{}), map[string][]byte{}
	store, err := Open(Config{FS: vfs.Default, Dir: dir, FlushBytes: 8 << 20}, true, func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	batch := store.NewBatch()
	for i := range uint64(4000) {
		key, value := binary.BigEndian.AppendUint64([]byte{1, byte('a' + i%5)}, i), make([]byte, 200+i%10/9*2000)
		_, _ = noise.Read(value)
		records[string(key)] = value
		batch.Set(key, value)
	}
	if err := errors.Join(batch.Commit(), store.Flush(), store.Close()); err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(4) {
		files, _ := filepath.Glob(filepath.Join(dir, []string{"*" + tableSuffix, "*" + blobSuffix}[seed%4/3]))
		_ = os.Remove(sparePath(vfs.Default, files[0])) // which would mend a table
		sound, _ := os.ReadFile(files[0])
		spoilt, random := bytes.Clone(sound), rand.New(rand.NewPCG(seed, 0))
		for range 2 {
			spoilt[random.IntN(len(sound)*9/10)] ^= 1
		}
		err := os.WriteFile(files[0], spoilt, 0o600)
		store, unopened := Open(Config{FS: ReadOnlyFS{vfs.Default}, Dir: dir}, false, func(error) {})
		if err := errors.Join(err, unopened); err != nil {
			t.Fatal(err)
		}
		var gaps keyvalue.Gaps
		read := map[string]bool{}
		err = Salvage(store, []byte{1}, func(key, value []byte) error {
			read[string(key)] = bytes.Equal(value, records[string(key)])
			return nil
		}, func(gap keyvalue.Gap, _ error) error { gaps = append(gaps, gap); return nil })
		for key := range records {
			if read[key] == gaps.Have([]byte(key)) {
				t.Fatalf("seed %d: %x was read: %v, and the gaps are %x", seed, key, read[key], gaps)
			}
		}
		if lost := len(records) - len(read); lost == 0 || lost > len(records)/5 {
			t.Errorf("seed %d: two bad bits have cost %d records", seed, lost)
		}
		if err := errors.Join(err, store.Close(), os.WriteFile(files[0], sound, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
}
