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

func (book *valueBook) batchOf(j *Job, id uint64) *schema.Batch {
	if id == 0 {
		return nil
	}
	return book.batches[j.ValueSerial()][id]
}

func (book *valueBook) addBatch(j *Job, object *schema.Object) error {
	if !j.Open() || !book.admits(object) || book.batchOf(j, BatchID(object)) != nil {
		return ErrStale
	}
	batch := &schema.Batch{Object: object.CloneVT()}
	book.indexBatch(j.ValueSerial(), batch)
	book.save(batchKey(j.ValueSerial(), BatchID(object)), batch)
	return nil
}

func batchKey(serial, id uint64) []byte { return numberKey(batchKind, serial, id) }

func (book *valueBook) indexBatch(serial uint64, batch *schema.Batch) {
	if book.batches[serial] == nil {
		book.batches[serial] = batches{}
	}
	book.batches[serial][BatchID(batch.Object)] = batch
	book.holdObject(batch.Object)
}

func (book *valueBook) loadBatch(key []byte, batch *schema.Batch) error {
	book.indexBatch(binary.BigEndian.Uint64(key[1:]), batch)
	return nil
}

// countInBatch notes that one more answer has its value in a batch, or with a sign of -1 one fewer.
func (book *valueBook) countInBatch(j *Job, id uint64, sign int32) {
	batch := book.batchOf(j, id)
	batch.Values += uint32(sign)
	if batch.Values == 0 {
		book.dropBatch(j.ValueSerial(), id)
	} else if book.unsaved.lastBatch != batch { // votes come in their batches' order
		book.unsaved.lastBatch = batch
		book.save(batchKey(j.ValueSerial(), id), batch)
	}
}

func (book *valueBook) dropBatch(serial, id uint64) {
	book.releaseObject(book.batches[serial][id].Object)
	book.save(batchKey(serial, id), nil)
	delete(book.batches[serial], id)
	if len(book.batches[serial]) == 0 {
		delete(book.batches, serial)
	}
}
