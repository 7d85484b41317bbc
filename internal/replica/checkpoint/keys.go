package checkpoint

import (
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
)

// The machine's keys are stored behind one byte, which leaves room for the checkpoint's.
var checkpointKey = []byte{0}

const machineSpace = 1

func machineKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), machineSpace), key...)
}

// MachineReader shows only the machine's keys of a store.
func MachineReader(store kv.Reader) kv.Reader { return machineReader{store} }

type machineReader struct{ store kv.Reader }

func (r machineReader) Get(key []byte) ([]byte, error) { return r.store.Get(machineKey(key)) }

func (r machineReader) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return r.ScanFrom(prefix, prefix, visit)
}

func (r machineReader) ScanFrom(prefix, first []byte, visit func(key, value []byte) error) error {
	return r.store.ScanFrom(machineKey(prefix), machineKey(first), func(key, value []byte) error { return visit(key[1:], value) })
}

// MachineWriter writes only the machine's keys of a store.
func MachineWriter(batch kv.Writer) kv.Writer { return machineWriter{batch} }

type machineWriter struct{ batch kv.Writer }

func (w machineWriter) Set(key, value []byte) { w.batch.Set(machineKey(key), value) }

func (w machineWriter) Delete(key []byte) { w.batch.Delete(machineKey(key)) }

func (w machineWriter) DeletePrefix(prefix []byte) { w.batch.DeletePrefix(machineKey(prefix)) }
