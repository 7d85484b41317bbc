package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A fileBook has what analysts have uploaded, and counts the references to every object.
type fileBook struct {
	*clerk
	*jobBook
	blobs   map[contract.Hash]*schema.Blob
	uploads map[uint64]*schema.Upload
	packs   []*schema.Pack     // by id
	shelves map[string]*shelf  // by analyst
	objects map[ObjectName]int // how many records refer to each
	spared  map[ObjectName]string
	// unshelved has the few blobs that are [fileBook.isUnshelved].
	unshelved map[contract.Hash]*schema.Blob
}

func newFileBook(c *clerk, jobs *jobBook) fileBook {
	return fileBook{
		clerk: c, jobBook: jobs, blobs: map[contract.Hash]*schema.Blob{}, uploads: map[uint64]*schema.Upload{}, shelves: map[string]*shelf{},
		objects: map[ObjectName]int{}, spared: map[ObjectName]string{}, unshelved: map[contract.Hash]*schema.Blob{},
	}
}

// maxIdleSweeps is how many sweeps an unused blob or a stalled upload survives.
// Counting sweeps, not dates, keeps a clock that jumps from deleting anything early.
const maxIdleSweeps = 6

// Blob returns the kernel, input or report with a hash, or nil.
func (book *fileBook) Blob(hash contract.Hash) *schema.Blob { return book.blobs[hash] }

// storeChunk serves version 1 of the rules, under which blobs go through the log. It keeps chunks
// under their upload, not under a hash that nobody has
// checked yet, so that no upload can overwrite another's bytes.
func (book *fileBook) storeChunk(chunk *schema.Chunk) error {
	upload := book.uploads[chunk.Upload]
	if chunk.Offset != upload.GetSize() {
		return refuse("the upload was interrupted: send it again")
	}
	upload = &schema.Upload{Id: chunk.Upload, Size: chunk.Offset + uint64(len(chunk.Data))}
	book.uploads[upload.Id] = upload
	book.save(numberKey(uploadKind, upload.Id), upload)
	book.store.Set(ChunkKey(chunk.Upload, chunk.Offset), chunk.Data)
	return nil
}

func (book *fileBook) addBlob(holder string, added *schema.Blob) error {
	places, stored := book.PlacesOf(added.Extents)
	size := book.uploads[added.Upload].GetSize()
	for _, place := range places {
		size += place.Size()
	}
	if !isHash(added.Hash) || !stored || size != added.Size {
		return refuse("the upload was interrupted: send it again")
	}
	book.endUpload(added.Upload)
	blob := book.blobs[contract.Hash(added.Hash)]
	if blob == nil {
		blob = &schema.Blob{Hash: added.Hash, Size: added.Size, Upload: added.Upload, Extents: added.Extents}
		book.indexBlob(blob)
	} else {
		book.deleteChunks(added.Upload)
		book.nameCopies(blob, added)
	}
	if !slices.Contains(blob.Holders, holder) {
		blob.Holders = append(blob.Holders, holder)
	} else if len(blob.Extents) > 0 && len(added.Extents) > 0 && !added.KeepsCopy {
		blob.Extents = added.Extents // a holder is asked for it again if its packs are lost
	}
	if book.RulesVersion() >= 3 && !slices.Contains(blob.AwaitedBy, holder) {
		blob.AwaitedBy = append(blob.AwaitedBy, holder)
	}
	blob.IdleSweeps = 0
	book.saveBlob(blob)
	return nil
}

func (book *fileBook) indexBlob(blob *schema.Blob) { book.blobs[contract.Hash(blob.Hash)] = blob }

func (book *fileBook) endUpload(id uint64) {
	delete(book.uploads, id)
	book.save(numberKey(uploadKind, id), nil)
}

func (book *fileBook) deleteChunks(upload uint64) {
	if upload != 0 {
		book.store.DeletePrefix(numberKey(chunkKind, upload))
	}
}

func (book *fileBook) sweep() {
	for _, id := range slices.Sorted(maps.Keys(book.uploads)) {
		upload := book.uploads[id]
		upload.IdleSweeps++
		book.save(numberKey(uploadKind, id), upload)
		if upload.IdleSweeps > maxIdleSweeps {
			book.endUpload(id)
			book.deleteChunks(id)
		}
	}

	used := book.blobsInUse()
	var unused []*schema.Blob
	for hash, blob := range book.blobs {
		switch {
		case used[hash] && blob.IdleSweeps == 0:
		case used[hash]:
			blob.IdleSweeps = 0
			book.saveBlob(blob)
		case blob.IdleSweeps < maxIdleSweeps:
			blob.IdleSweeps++
			book.saveBlob(blob)
		default:
			unused = append(unused, blob)
		}
	}
	slices.SortFunc(unused, func(a, b *schema.Blob) int { return cmp.Compare(a.Upload, b.Upload) }) // so that a simulation repeats exactly
	for _, blob := range unused {
		book.dropBlob(blob)
	}
	book.sweepPacks()
}

func (book *fileBook) dropBlob(blob *schema.Blob) {
	delete(book.blobs, contract.Hash(blob.Hash))
	delete(book.unshelved, contract.Hash(blob.Hash))
	book.save(nameKey(blobKind, blob.Hash), nil)
	book.deleteChunks(blob.Upload)
	for _, extent := range blob.Extents {
		book.loosen(extent.Pack)
	}
}

func (book *fileBook) blobsInUse() map[contract.Hash]bool {
	used := map[contract.Hash]bool{}
	book.eachBlobInUse(func(hash contract.Hash, _ string) { used[hash] = true })
	return used
}

// eachBlobInUse visits the blobs of every job and set, in no order.
func (book *jobBook) eachBlobInUse(visit func(hash contract.Hash, analyst string)) {
	for _, j := range book.jobs {
		for _, hash := range j.blobsInUse() {
			visit(hash, j.record.Order.Analyst)
		}
	}
	for _, s := range book.setsByID {
		for _, hash := range reportsIn(s.record.Settings) {
			if !s.dropped {
				visit(hash, s.record.Analyst)
			}
		}
	}
	for name := range book.absent[blobTotal] {
		visit(contract.Hash([]byte(name[:hashBytes])), name[hashBytes:])
	}
}

// blobsInUse returns the blobs that the job needs to run, or to be exported.
func (j *Job) blobsInUse() []contract.Hash {
	if !j.mayHaveResult() {
		return j.reports()
	}
	return append(j.sources(), j.reports()...)
}

func (j *Job) reports() []contract.Hash { return reportsIn(j.record.Settings) }

func reportsIn(settings *schema.Settings) (hashes []contract.Hash) {
	for _, report := range [][]byte{settings.GetReport(), settings.GetPrivateReport()} {
		if isHash(report) {
			hashes = append(hashes, contract.Hash(report))
		}
	}
	return hashes
}

// sources returns the kernel, as admitted and as submitted, and the whole inputs and indexes.
func (j *Job) sources() []contract.Hash {
	hashes := []contract.Hash{j.contract.Kernel, contract.Hash(j.record.Order.SubmittedKernel)}
	for _, input := range j.contract.Inputs {
		if input.Kind != contract.Kept {
			hashes = append(hashes, input.Hash)
		}
	}
	return hashes
}

// leastChunkRoom holds the chunks that a large machine's shards are reading, and those read ahead.
const leastChunkRoom = 64 << 20

// DiskNeeded returns the least cache in which an agent can run a job: its kernel, its whole
// inputs, its indexes and some of its chunks. With less than its shards read, it fetches more often.
func (book *fileBook) DiskNeeded(j *Job) uint64 {
	needed, chunked := book.Blob(j.contract.Kernel).GetSize(), uint64(0)
	for _, input := range j.contract.Inputs {
		if input.Kind == contract.Whole {
			needed += input.Size
		} else {
			needed, chunked = needed+book.Blob(input.Hash).GetSize(), chunked+input.Size
		}
	}
	return needed + min(chunked, leastChunkRoom) + 2*j.contract.FileBytes() // an agent gives its kept files half at most
}
