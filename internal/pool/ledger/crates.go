package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// In a job that keeps files, a block settles only once its winner's files are on a majority of disks too.
// They lie in crates. A crate is an object with the files of whichever blocks were decided at about the
// same time, and its record lists those blocks. A shard is listed in one crate at most.
//
// Unlike values, files are never merged, and stay as long as their job's result. A shorter job or an
// extension gets records of its own for the crates that it takes over, so an object goes with its last job.

const (
	// mostBlockFileBytes bounds a block's files, which servers handle whole. It is no less than one shard may keep.
	mostBlockFileBytes = 128 << 20
	// mostBlockFiles bounds what it takes to list them.
	mostBlockFiles = 1 << 16
	// A block's files should have about blockFileBytes, which a volunteer's link sends in a few seconds.
	blockFileBytes = 2 << 20
)

// KeepsFiles reports whether the job has an output with [contract.Files].
func (j *Job) KeepsFiles() bool { return j.contract != nil && j.contract.KeepsFiles() }

// CrateBytes returns what the job's kept files take of a disk. It is part of [Job.StoredBytes].
func (j *Job) CrateBytes() uint64 { return j.record.CrateBytes }

// MeanCratedBytes returns what one shard's files have taken so far, or zero.
func (j *Job) MeanCratedBytes() uint64 { return j.record.CrateBytes / max(j.record.CratedShards, 1) }

// MostShardsForFiles returns the size of the largest block that suits a job which keeps files.
func (j *Job) MostShardsForFiles() uint64 {
	most := min(mostBlockFileBytes/j.contract.FileBytes(), mostBlockFiles/uint64(len(j.contract.Outputs)))
	if j.record.CrateBytes > 0 {
		most = min(most, blockFileBytes*j.record.CratedShards/j.record.CrateBytes)
	}
	return max(most, 1)
}

// needsFiles reports whether a vote is for an answer whose files are not kept.
func (book *valueBook) needsFiles(v *schema.Vote) bool {
	j := book.Job(v.Job)
	if !book.mayBringValue(j, v) || !j.KeepsFiles() || j.isScreened() {
		return false
	}
	b, _ := j.lookup(SpanOf(v))
	answer := placeOf(b, v)
	return answer >= 0 && b.Answers[answer].Uncrated
}

func crateKey(job uint64, crate *schema.Crate) []byte { return numberKey(crateKind, job, crate.Id) }

func (book *valueBook) loadCrate(key []byte, crate *schema.Crate) error {
	book.indexCrate(binary.BigEndian.Uint64(key[1:]), crate)
	return nil
}

func (book *valueBook) indexCrate(job uint64, crate *schema.Crate) {
	at, _ := slices.BinarySearchFunc(book.crates[job], crate.Id, func(c *schema.Crate, id uint64) int { return cmp.Compare(c.Id, id) })
	book.crates[job] = slices.Insert(book.crates[job], at, crate)
	book.holdObject(crate.Object)
}

func (book *valueBook) keepCrate(j *Job, crate *schema.Crate) {
	if len(crate.Spans) == 0 {
		return
	}
	book.indexCrate(j.ID(), crate)
	book.save(crateKey(j.ID(), crate), crate)
	j.record.CrateBytes += crate.Object.Size
	for _, span := range crate.Spans {
		j.record.CratedShards += packedSpan(span).unpack().Size()
	}
	book.saveJob(j)
}

// CrateWord is a keeper's statement that an object holds the files of some values. So a bit that flips in the leader misplaces none.
func CrateWord(terms contract.Hash, pieces []Piece, object *schema.Object) contract.Hash {
	return Word(InputsHash(terms, pieces), object.Hash, numberKey(crateKind, object.Size, object.Stamp))
}

// addCrate takes the files of those of a crate's blocks that still lack them.
func (book *valueBook) addCrate(j *Job, add *schema.AddCrate) error {
	if !j.Open() || j.isScreened() || !book.admits(add.Object) {
		return ErrStale
	}
	pieces := make([]Piece, len(add.Blocks))
	for i, sent := range add.Blocks {
		pieces[i] = subtreePiece(sent)
	}
	if CrateWord(j.contractHash, pieces, add.Object) != hashFrom(add.Word) {
		return ErrUnwitnessed
	}
	crate, place := &schema.Crate{Id: book.index, Object: add.Object.CloneVT()}, uint32(0)
	for _, sent := range add.Blocks {
		span := subtreeSpan(sent)
		if winner := book.winnerToChange(j, span); winner != nil && winner.Uncrated && winner.Hash == hashFrom(sent.Hash) {
			b, _ := j.lookup(span)
			winner.Uncrated = false
			winner.Promised = winner.Promised && !j.stored(b, int(b.Winner)-1)
			crate.Spans, crate.Places = append(crate.Spans, uint64(pack(span))), append(crate.Places, place)
		}
		place += uint32(span.Size())
	}
	book.keepCrate(j, crate)
	return nil
}

// winnerToChange returns a block's winner, or nil. It has the block counted again, and so saved.
func (book *valueBook) winnerToChange(j *Job, span reduce.Block) *Answer {
	if span.Validate(j.contract) != nil {
		return nil
	}
	book.thaw(j.pageOf(span.Start))
	book.toReview = append(book.toReview, BlockRef{j, span})
	return j.Block(span).Winner()
}

// unlistCrated takes blocks off the lists of a job's crates, and lets go of each crate that has none left.
func (book *valueBook) unlistCrated(j *Job, in func(*schema.Crate) bool, which func(reduce.Block) bool) {
	left := slices.DeleteFunc(book.crates[j.ID()], func(crate *schema.Crate) bool {
		if !in(crate) {
			return false
		}
		rest := crateWith(crate, func(span reduce.Block) bool {
			gone := which(span)
			j.record.CratedShards -= bit(gone) * span.Size()
			return !gone
		})
		if len(rest.Spans) == len(crate.Spans) {
			return false
		}
		book.saveJob(j)
		if crate.Spans, crate.Places = rest.Spans, rest.Places; len(crate.Spans) > 0 {
			book.save(crateKey(j.ID(), crate), crate)
			return false
		}
		j.record.CrateBytes -= crate.Object.Size
		book.releaseObject(crate.Object)
		book.save(crateKey(j.ID(), crate), nil)
		return true
	})
	if book.crates[j.ID()] = left; len(left) == 0 {
		delete(book.crates, j.ID())
	}
}

func crateWith(crate *schema.Crate, wanted func(reduce.Block) bool) *schema.Crate {
	with := &schema.Crate{Id: crate.Id, Object: crate.Object, Inherited: crate.Inherited}
	for i, span := range crate.Spans {
		if wanted(packedSpan(span).unpack()) {
			with.Spans, with.Places = append(with.Spans, span), append(with.Places, crate.Places[i])
		}
	}
	return with
}

func every[T any](T) bool { return true }

// uncrate is for a block whose winner is being replaced. A late vote can do that in a screened job too,
// whose outputs stay as they are until it is sealed. So then do the files that those cover.
func (book *valueBook) uncrate(j *Job, b *block) {
	if winner := winnerOf(b); j.KeepsFiles() && winner.Failure == nil && !winner.Uncrated {
		winner.Uncrated, j.record.OutvotedSpans = true, append(j.record.OutvotedSpans, uint64(pack(spanOf(b))))
		if !j.isScreened() {
			book.dropOutvotedFiles(j)
		}
	}
}

func (book *valueBook) dropOutvotedFiles(j *Job) {
	for _, outvoted := range j.record.OutvotedSpans {
		lists := func(crate *schema.Crate) bool {
			_, found := slices.BinarySearch(crate.Spans, outvoted)
			return found
		}
		book.unlistCrated(j, lists, func(span reduce.Block) bool { return uint64(pack(span)) == outvoted })
	}
	j.record.OutvotedSpans = nil
}

// dropCrates lets a job's files go with its result.
func (book *valueBook) dropCrates(j *Job) {
	book.unlistCrated(j, every, every)
	book.dismissMender(j)
}

// shareCrates gives a job the files of the blocks that it takes over from another, or inherits from it.
func (book *valueBook) shareCrates(from, to *Job, inherited bool) {
	for _, crate := range book.crates[from.ID()] {
		shared := crateWith(crate, to.fits)
		shared.Inherited = shared.Inherited || inherited
		book.keepCrate(to, shared)
	}
}

// A CratedRun is some neighbouring shards whose files are in one crate.
type CratedRun struct {
	Start, End uint64
	Crate      *schema.Object
	// Place counts the shards that come before these in the crate.
	Place uint64
}

// CratedRuns returns where the files of a job's shards from start to end are, in order. It leaves out those that are not kept.
func (book *valueBook) CratedRuns(j *Job, start, end uint64) (runs []CratedRun) {
	for _, crate := range book.crates[j.ID()] {
		first, _ := slices.BinarySearchFunc(crate.Spans, start, func(span, shard uint64) int {
			return cmp.Compare(packedSpan(span).unpack().End()-1, shard)
		})
		for i := first; i < len(crate.Spans) && packedSpan(crate.Spans[i]).unpack().Start < end; i++ {
			span := packedSpan(crate.Spans[i]).unpack()
			from := max(span.Start, start)
			runs = append(runs, CratedRun{from, min(span.End(), end), crate.Object, uint64(crate.Places[i]) + from - span.Start})
		}
	}
	slices.SortFunc(runs, func(a, b CratedRun) int { return cmp.Compare(a.Start, b.Start) })
	return runs
}

func (l *Ledger) checkCrates() error {
	for _, j := range l.Jobs() {
		var bytes, shards, next uint64
		for _, crate := range l.crates[j.ID()] {
			bytes += crate.Object.Size
		}
		for _, run := range l.CratedRuns(j, 0, contract.MaxShards) {
			if run.Start < next {
				return fmt.Errorf("two crates of job %s list shard %d", JobName(j.ID()), run.Start)
			}
			shards, next = shards+run.End-run.Start, run.End
		}
		if bytes != j.record.CrateBytes || shards != j.record.CratedShards {
			return fmt.Errorf("job %s counts %d bytes and %d shards in crates, but has %d and %d", JobName(j.ID()), j.record.CrateBytes, j.record.CratedShards, bytes, shards)
		}
	}
	return nil
}
