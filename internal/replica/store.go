package replica

// A Store is the key-value store under a machine. It is safe for concurrent use.
// A crash loses only the newest batches, and none from before a Flush. Errors
// that mean wrong data on disk wrap [ErrDamaged].
type Store interface {
	Reader
	NewBatch() Batch
	// Flush makes every committed batch durable.
	Flush() error
	// View freezes the store as it is now.
	View() View
	Close() error
}

// A Batch is a set of changes that become visible together.
type Batch interface {
	Writer
	Commit() error
}

// A View is a store at one moment.
type View interface {
	Reader
	Close() error
}

// OpenStore opens the store in dir, which must exist unless create is set.
type OpenStore func(dir string, create bool) (Store, error)

// The machine's keys are stored behind one byte, which leaves room for the checkpoint's.
var checkpointKey = []byte{0}

const machineSpace = 1

func machineKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), machineSpace), key...)
}

type machineReader struct{ store Reader }

func (r machineReader) Get(key []byte) ([]byte, error) { return r.store.Get(machineKey(key)) }

func (r machineReader) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return r.store.Scan(machineKey(prefix), func(key, value []byte) error { return visit(key[1:], value) })
}

type machineWriter struct{ batch Writer }

func (w machineWriter) Set(key, value []byte)      { w.batch.Set(machineKey(key), value) }
func (w machineWriter) Delete(key []byte)          { w.batch.Delete(machineKey(key)) }
func (w machineWriter) DeletePrefix(prefix []byte) { w.batch.DeletePrefix(machineKey(prefix)) }
