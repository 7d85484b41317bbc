package replica

import (
	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
)

// These are as in package kv, so that a machine and a simulator need only this one.
type (
	// A Reader reads the store.
	Reader = kv.Reader
	// A Writer changes the store.
	Writer = kv.Writer
	// A Store is the key-value store under a machine.
	Store = kv.Store
	// A Batch is a set of changes that become visible together.
	Batch = kv.Batch
	// A View is a store at one moment.
	View = kv.View
)

// OpenStore opens the store in dir, which must exist unless create is set.
type OpenStore func(dir string, create bool) (Store, error)

// openPebble opens a real store. failed hears once if its background work fails.
func openPebble(cfg Config, dir string, create bool, failed func(error)) (Store, error) {
	store, err := kv.Open(kv.Config{FS: cfg.FS, Dir: dir, FlushBytes: cfg.Sizes.Flush}, create, failed)
	if err != nil {
		return nil, err
	}
	return store, nil
}

// The machine's keys are stored behind one byte, which leaves room for the checkpoint's.
var checkpointKey = []byte{0}

const machineSpace = 1

func machineKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), machineSpace), key...)
}

type machineReader struct{ store Reader }

func (r machineReader) Get(key []byte) ([]byte, error) { return r.store.Get(machineKey(key)) }

func (r machineReader) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return r.ScanFrom(prefix, prefix, visit)
}

func (r machineReader) ScanFrom(prefix, first []byte, visit func(key, value []byte) error) error {
	return r.store.ScanFrom(machineKey(prefix), machineKey(first), func(key, value []byte) error { return visit(key[1:], value) })
}

// salvage is a [recordScan].
func (r machineReader) salvage(visit func(key, value []byte) error, lack func(keyvalue.Gap, error) error) error {
	return kv.Salvage(r.store, machineKey(nil), func(key, value []byte) error { return visit(key[1:], value) },
		func(gap keyvalue.Gap, damage error) error {
			return lack(keyvalue.Gap{From: gap.From[1:], To: gap.To[min(1, len(gap.To)):]}, damage)
		})
}

type machineWriter struct{ batch Writer }

func (w machineWriter) Set(key, value []byte)      { w.batch.Set(machineKey(key), value) }
func (w machineWriter) Delete(key []byte)          { w.batch.Delete(machineKey(key)) }
func (w machineWriter) DeletePrefix(prefix []byte) { w.batch.DeletePrefix(machineKey(prefix)) }
