package ledger

import (
	"encoding/binary"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A file for each small value would cost far more than the value, and the log would have every
// coordinator write it several times. So a large job's small values are put in batches, and
// its votes say only where. A batch is kept while any answer has its value there.
//
// Batches are listed under their job's [Job.ValueSerial], and so pass with its values to a job that takes over from it.

type batches map[uint64]*schema.Batch // by id

// BatchID returns how votes name the batch that an object holds.
func BatchID(object *schema.Object) uint64 { return binary.BigEndian.Uint64(object.Hash) }

func (l *Ledger) batchOf(j *Job, id uint64) *schema.Batch {
	if id == 0 {
		return nil
	}
	return l.batches[j.ValueSerial()][id]
}

func (l *Ledger) addBatch(j *Job, object *schema.Object) error {
	if !j.Open() || !l.admits(object) || l.batchOf(j, BatchID(object)) != nil {
		return ErrStale
	}
	batch := &schema.Batch{Object: object.CloneVT()}
	l.indexBatch(j.ValueSerial(), batch)
	l.save(batchKey(j.ValueSerial(), BatchID(object)), batch)
	return nil
}

func batchKey(serial, id uint64) []byte { return numberKey(batchKind, serial, id) }

func (l *Ledger) indexBatch(serial uint64, batch *schema.Batch) {
	if l.batches[serial] == nil {
		l.batches[serial] = batches{}
	}
	l.batches[serial][BatchID(batch.Object)] = batch
	l.holdObject(batch.Object)
}

func (l *Ledger) loadBatch(key []byte, batch *schema.Batch) error {
	l.indexBatch(binary.BigEndian.Uint64(key[1:]), batch)
	return nil
}

// countInBatch notes that one more answer has its value in a batch, or with a sign of -1 one fewer.
func (l *Ledger) countInBatch(j *Job, id uint64, sign int32) {
	batch := l.batchOf(j, id)
	if batch.Values += uint32(sign); batch.Values == 0 {
		l.dropBatch(j.ValueSerial(), id)
	} else if l.unsaved.lastBatch != batch { // votes come in their batches' order
		l.unsaved.lastBatch = batch
		l.save(batchKey(j.ValueSerial(), id), batch)
	}
}

func (l *Ledger) dropBatch(serial, id uint64) {
	l.releaseObject(l.batches[serial][id].Object)
	l.save(batchKey(serial, id), nil)
	if delete(l.batches[serial], id); len(l.batches[serial]) == 0 {
		delete(l.batches, serial)
	}
}
