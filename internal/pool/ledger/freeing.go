package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A file that no job uses stays for some sweeps, since a job that needs it may be on its way.
// But the files of a job that is deleted go at once, unless somebody has uploaded them for a job that is yet
// to come. So do lost ones that have been sent again.

// ErrFilesGone refuses a job whose files were never uploaded, or have gone since they were looked for.
var ErrFilesGone error = Refusal("some of the job's files are not there: submit it again")

// files are blobs and packs.
type files struct {
	blobs []contract.Hash
	packs []uint64
}

func (f *files) add(more files) {
	f.blobs, f.packs = append(f.blobs, more.blobs...), append(f.packs, more.packs...)
}

// filesOf returns those that the job was submitted with, even if it has ended without a result.
func filesOf(j *Job) files { return files{j.sources(), slices.Clone(j.record.Order.Packs)} }

// noteArrived is for a job that some of its analyst's uploads were waiting for.
func (book *fileBook) noteArrived(analyst string, uploads []contract.Hash) {
	for _, hash := range uploads {
		blob := book.blobs[hash]
		if at := slices.Index(blob.GetAwaitedBy(), analyst); at >= 0 {
			blob.AwaitedBy = slices.Delete(blob.AwaitedBy, at, at+1)
			book.saveBlob(blob)
		}
	}
}

// uploadOf returns the name of the packs that a file is sent in.
func uploadOf(blob *schema.Blob) uint64 { return binary.BigEndian.Uint64(blob.Hash) }

// nameCopies is for a file that has been uploaded once more. It lists only one copy, and the other must go with it too.
func (book *fileBook) nameCopies(blob, again *schema.Blob) {
	if book.RulesVersion() < 4 {
		return
	}
	for _, extent := range slices.Concat(blob.Extents, again.Extents) {
		pack := book.pack(extent.Pack)
		pack.Upload = uploadOf(blob)
		book.save(numberKey(packKind, pack.Id), pack)
	}
}

// free drops those of the files that nothing uses.
func (book *fileBook) free(f files) {
	users, copies := book.usersOf(f.blobs), map[upload]bool{}
	for _, hash := range f.blobs {
		blob := book.blobs[hash]
		if blob == nil {
			continue
		}
		if book.RulesVersion() >= 4 {
			book.releaseHolders(blob, users[hash], copies)
		}
		if len(users[hash]) == 0 && len(blob.AwaitedBy) == 0 {
			for _, extent := range blob.Extents {
				f.packs = append(f.packs, extent.Pack)
			}
			book.dropBlob(blob)
		}
	}
	listed := book.listedPacks()
	slices.Sort(f.packs)
	book.packs = slices.DeleteFunc(book.packs, func(pack *schema.Pack) bool {
		_, named := slices.BinarySearch(f.packs, pack.Id)
		switch {
		case !named && !copies[upload{pack.Analyst, pack.Upload}]:
			return false
		case listed[pack.Id]:
			book.loosen(pack.Id)
			return false
		}
		book.dropPack(pack)
		return true
	})
}

// usersOf returns the analysts whose jobs use each of some blobs.
func (book *fileBook) usersOf(hashes []contract.Hash) map[contract.Hash]map[string]bool {
	users := map[contract.Hash]map[string]bool{}
	for _, hash := range hashes {
		users[hash] = map[string]bool{}
	}
	book.eachBlobInUse(func(hash contract.Hash, analyst string) {
		if analysts := users[hash]; analysts != nil {
			analysts[analyst] = true
		}
	})
	return users
}

// releaseHolders keeps those who use a blob or have a job on its way, and adds to copies the uploads that no such job needs.
func (book *fileBook) releaseHolders(blob *schema.Blob, users map[string]bool, copies map[upload]bool) {
	blob.Holders = slices.DeleteFunc(blob.Holders, func(holder string) bool {
		if slices.Contains(blob.AwaitedBy, holder) {
			return false
		}
		copies[upload{holder, uploadOf(blob)}] = true
		return !users[holder]
	})
	book.saveBlob(blob)
}

// LostPacks returns the ids of the packs whose objects are lost, in order.
func (book *fileBook) LostPacks(isLost func(*schema.Object) bool) (ids []uint64) {
	for _, pack := range book.packs {
		if isLost(pack.Object) {
			ids = append(ids, pack.Id)
		}
	}
	return ids
}

// takeFilesOf is for a job whose files have been sent again, with a submission that repeats its key.
func (book *fileBook) takeFilesOf(submit *schema.Submit) {
	again, err := newJob(&schema.Job{Order: submit.Order})
	if err != nil || !isHash(submit.Order.SubmittedKernel) || book.checkPacks(submit.Order) != nil {
		return
	}
	book.noteArrived(submit.Order.Analyst, again.sources())
	if len(submit.LostPacks) > 0 {
		book.replaceLostPacks(again, submit.LostPacks)
	}
}

// replaceLostPacks gives a new job's packs to its analyst's jobs that have the same chunks in lost ones.
// A job whose packs are sound is never moved, so a leader that has yet to notice a loss can do no harm.
func (book *fileBook) replaceLostPacks(fresh *Job, lost []uint64) {
	isLost := func(id uint64) bool {
		_, found := slices.BinarySearch(lost, id)
		return found
	}
	jobs := book.jobs // earlier rules move even those that have ended without a result
	if book.indexed {
		jobs = book.jobsWithPack(isLost)
	}
	for _, j := range jobs {
		order := j.record.Order
		if order.Analyst == fresh.record.Order.Analyst && slices.ContainsFunc(order.Packs, isLost) && slices.Equal(j.indexes(), fresh.indexes()) {
			order.Packs = slices.Clone(fresh.record.Order.Packs)
			book.saveJob(j)
		}
	}
	book.free(files{packs: lost})
}

// indexes returns those of the job's inputs that are cut into chunks.
func (j *Job) indexes() (hashes []contract.Hash) {
	for _, input := range j.contract.Inputs {
		if input.Kind.HasIndex() {
			hashes = append(hashes, input.Hash)
		}
	}
	return hashes
}
