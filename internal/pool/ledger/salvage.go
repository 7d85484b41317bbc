package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A restore may have to make do with a store that has gaps. Values and votes belong to one job each, and the index
// can be made again, so the ledger can go on without those. Its other records refer to each other: see lostrecords.go.
//
// None of this is a rule. It changes one store, before any coordinator has a copy.

// A Draft is a store that nothing else uses yet.
type Draft interface {
	Reader
	// Change returns once its writes can be read.
	Change(func(Writer)) error
}

// Harm is what the gaps of a store have cost.
type Harm struct {
	// Spoilt has the ids of the jobs and sets that lack values or files.
	Spoilt map[uint64]bool
	// Unvoted are the jobs that have lost votes.
	Unvoted []Loss
	// Audit says that the audit log may lack entries.
	Audit bool
	// Records names the other kinds of which some may be lost, and Jobs has those that are known to be.
	Records []string
	Jobs    []Loss
	// Joinings says that some of those decide whether a machine may join. LastEntries counts those of the log that are given up for it.
	Joinings    bool
	LastEntries int
	// Undone is as [Refused.Endings], once the log has been applied.
	Undone []Loss
}

// IsNone reports that nothing is lost.
func (h Harm) IsNone() bool { return len(h.Spoilt)+len(h.Unvoted)+len(h.Records) == 0 && !h.Audit }

var errRecordsLost = errors.New("it has lost records that the ledger cannot do without")

// WidenGaps prepares for the gaps to be filled from another coordinator's store of the same log index.
// That has its pages in other patches, so all patches of a page must come from one store.
func WidenGaps(gaps keyvalue.Gaps, store Writer) (wide keyvalue.Gaps) {
	pageBytes := len(numberKey(pageKind, 0, 0))
	for _, gap := range gaps {
		if len(gap.From) > pageBytes && gap.From[0] == pageKind {
			gap.From = gap.From[:pageBytes]
			store.DeletePrefix(gap.From)
		}
		if len(gap.To) > pageBytes && gap.To[0] == pageKind {
			store.DeletePrefix(gap.To[:pageBytes])
			gap.To = slices.Concat(gap.To[:pageBytes], []byte{0xff})
		}
		if last := len(wide) - 1; last >= 0 && bytes.Compare(gap.From, wide[last].To) <= 0 {
			wide[last].To = gap.To
		} else {
			wide = append(wide, gap)
		}
	}
	return wide
}

// Salvage makes a store with gaps fit to load. Each donor visits the records of another state of the same pool.
func Salvage(store Draft, gaps keyvalue.Gaps, donors []func(visit func(key, value []byte))) (harm Harm, err error) {
	if gaps.Have([]byte{poolKind}) {
		return harm, errRecordsLost
	}
	var patched patches
	if len(kindsTouchedBy(gaps)) > 0 {
		if patched, err = patchRecords(store, gaps, donors); err != nil {
			return harm, err
		}
	}
	if failed := store.Change(func(w Writer) { err = dropRemnants(store, gaps, w) }); failed != nil || err != nil {
		return harm, cmp.Or(failed, err)
	}
	l, err := Load(DefaultRules(), store)
	for i := 0; i < len(donors) && err == nil; i++ {
		err = store.Change(func(w Writer) { donors[i](l.taker(gaps, w)) })
	}
	if err != nil {
		return harm, err
	}
	harm = Harm{Spoilt: map[uint64]bool{}, Audit: gaps.Touch(AuditPrefix()), Records: kindsTouchedBy(gaps), Jobs: patched.lostJobs}
	// An invitation is made and revoked by an account's request.
	harm.Joinings = slices.ContainsFunc([]byte{invitationKind, workerKind, ownerKind, accountKind, requestKind}, func(kind byte) bool { return gaps.Touch([]byte{kind}) })
	failed := store.Change(func(w Writer) { err = Reading(func() { l.doWithout(gaps, patched, &harm, w) }) })
	return harm, cmp.Or(failed, err)
}

// dropRemnants deletes what is of no use without the records in the gaps.
func dropRemnants(store Reader, gaps keyvalue.Gaps, w Writer) error {
	if gaps.Touch([]byte{indexKind}) {
		w.Delete([]byte{censusKind}) // so the index is made anew
	}
	return store.Scan([]byte{jobKind}, func(key, _ []byte) error {
		if pages := numberKey(pageKind, serialIn(key)); gaps.Touch(pages) {
			w.DeletePrefix(pages)
		}
		return nil
	})
}

func serialIn(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// taker returns what takes those of a donor's records that cannot differ from the lost ones. A block's value has its
// hash in its key, and chunks and archives are never rewritten. A job's sums are the same if its result is.
func (l *Ledger) taker(gaps keyvalue.Gaps, w Writer) func(key, value []byte) {
	sameResult, takePage := map[uint64]bool{}, l.pageTaker(gaps, w)
	own := func(key []byte) *schema.Job {
		record := &schema.Job{}
		value, _ := l.stored.Get(numberKey(jobKind, serialIn(key)))
		_ = record.UnmarshalVT(value) // a job that has gone needs nothing
		return record
	}
	return func(key, value []byte) {
		var same bool
		switch key[0] {
		case jobKind: // which come before the sums
			if theirs := (&schema.Job{}); theirs.UnmarshalVT(value) == nil && theirs.Result != nil {
				ours := own(key)
				isSameJob := ours.GetOrder().GetId() == theirs.Order.Id && ours.SumsSerial == theirs.SumsSerial
				sameResult[cmp.Or(theirs.SumsSerial, theirs.Serial)] = isSameJob && bytes.Equal(marshal(ours.Result), marshal(theirs.Result))
			}
		case keptKind, rootKind:
			same = sameResult[serialIn(key)]
			takePage(key, value)
		case archiveKind:
			same = gaps.Have(key) && binary.BigEndian.Uint64(key[1+8:]) < uint64(own(key).ArchiveParts)
		case valueKind:
			same = gaps.Have(key) && slices.ContainsFunc(l.OpenJobs(), func(j *Job) bool { return j.ValueSerial() == serialIn(key) })
		case chunkKind:
			same = true
		case auditKind:
			same = serialIn(key) <= l.pool.Applied
		}
		if same && gaps.Have(key) {
			w.Set(key, value)
		}
	}
}

// pageTaker is for the sums of an open job, which may have no result to go by. It takes a page's once all its parts have the right hash.
func (l *Ledger) pageTaker(gaps keyvalue.Gaps, w Writer) func(key, part []byte) {
	pageBytes := len(numberKey(keptKind, 0, 0))
	var parts [][]byte
	holders := holdersOfSums(slices.Collect(maps.Values(l.jobsBySerial)))
	return func(key, part []byte) {
		j := holders[serialIn(key)]
		if key[0] != keptKind || j == nil || !gaps.Touch(key[:pageBytes]) {
			return
		}
		if binary.BigEndian.Uint32(key[pageBytes:]) == 0 {
			parts = nil
		}
		parts = append(parts, bytes.Clone(part))
		page := binary.BigEndian.Uint64(key[1+8:])
		if len(part) < PartBytes && page < uint64(len(j.pages)) && contract.HashOf(slices.Concat(parts...)) == j.peek(int(page)).hash {
			for number, part := range parts {
				w.Set(PartKey(j.KeptKey(int(page)), uint32(number)), part)
			}
		}
	}
}

// holdersOfSums returns the job whose sums are under each serial. A stopped job's record may have been
// replaced by one from before the stop, and then names the same serial as the shorter job, which is the newer.
func holdersOfSums(jobs []*Job) map[uint64]*Job {
	holders := map[uint64]*Job{}
	for _, j := range jobs {
		if other := holders[j.sumsSerial()]; other == nil || other.Serial() < j.Serial() {
			holders[j.sumsSerial()] = j
		}
	}
	return holders
}

// doWithout notes each job that lacks anything, and takes from it what rests on lost votes.
func (l *Ledger) doWithout(gaps keyvalue.Gaps, patched patches, harm *Harm, w Writer) {
	l.index, l.store = l.pool.Applied, w
	var deleted []*Job
	jobs := slices.Clone(l.Jobs())
	holders := holdersOfSums(jobs)
	for _, j := range jobs {
		if holder := holders[j.sumsSerial()]; holder != j { // or its end would delete that one's sums
			l.saveJob(j)
			j.record.SumsSerial = holder.Serial()
		}
		// Without its set nothing shows which machines may see a job, so that must not run again either.
		lacksSet := !j.Deleted() && j.Order().Set != 0 && l.SetOf(j) == nil && gaps.Have(numberKey(setKind, j.Order().Set))
		lacksRecords := len(harm.Records) > 0 && l.recountCrates(j) || l.lacksRecords(j, gaps, patched)
		cannotRun := lacksSet || lacksRecords || patched.earlierJobs[j.ID()] || j.lacksBatches(gaps)
		lacksPages := (!j.record.VotesDropped || j.record.Parked) && (cannotRun || gaps.Touch(numberKey(pageKind, j.Serial())))
		if cannotRun && j.record.Archived {
			l.saveJob(j)
			j.record.Archived, lacksPages = false, true
		}
		if lacksPages {
			l.giveUpVotes(j)
		}
		if lacksRecords || l.lacksValues(j, gaps, patched) {
			harm.Spoilt[j.ID()] = true
		}
		if patched.hasRevived(j) {
			deleted = append(deleted, j)
		} else if lacksPages || l.lacksArchive(j, gaps) {
			harm.Unvoted = append(harm.Unvoted, lossOf(j))
		}
	}
	l.deleteAll(deleted)
	l.noteLostReports(harm)
	for _, id := range patched.lostWorkers { // which may have been caught
		l.recountBudget = l.fullRecountBudget()
		_ = l.ban(&schema.Ban{Worker: uint32(id), Banned: true}) // it exists
		l.finishReviews()
	}
	l.tidy()
	l.settleCharges()
	l.reviewChanged()
	l.Checkpoint(w)
}

func (l *Ledger) noteLostReports(harm *Harm) {
	isLost := func(hash contract.Hash) bool { return l.Blob(hash) == nil }
	for _, id := range l.setIDs() {
		if s := l.Set(id); s != nil && slices.ContainsFunc(reportsIn(s.record.Settings), isLost) {
			harm.Spoilt[id] = true
		}
	}
}

func (l *Ledger) giveUpVotes(j *Job) {
	l.time = cmp.Or(j.Ended(), j.Submitted())
	switch {
	case j.Running():
		j.record.Failure = &schema.Failure{Text: []byte("its work was lost with a damaged disk: submit it again\n")}
		l.end(j, schema.State_STATE_FAILED)
	case j.isScreened():
		l.closeScreened(j)
	case j.Open():
		l.dropKeptWork(j)
	default:
		l.dropVotes(j)
	}
}

func (l *Ledger) lacks(key []byte) bool {
	_, err := l.stored.Get(key)
	return err != nil
}

func (l *Ledger) lacksArchive(j *Job, gaps keyvalue.Gaps) bool {
	for part := range j.record.ArchiveParts {
		if key := j.archiveKey(part); gaps.Have(key) && l.NeedsOf(j).Votes && l.lacks(key) {
			return true
		}
	}
	return false
}

// lacksValues leaves out a job's total, which the pool adds up again.
func (l *Ledger) lacksValues(j *Job, gaps keyvalue.Gaps, patched patches) bool {
	lacksPiece := func(piece Piece) bool {
		for number := uint32(0); piece.Key != nil; number++ {
			if part, err := l.stored.Get(PartKey(piece.Key, number)); len(part) < PartBytes {
				return err != nil
			}
		}
		return false
	}
	lacksChunk := func(hash contract.Hash) bool {
		blob := l.Blob(hash)
		for offset := uint64(0); len(blob.GetExtents()) == 0 && offset < blob.GetSize(); offset += PartBytes {
			if key := ChunkKey(blob.Upload, offset); gaps.Have(key) && l.lacks(key) {
				return true
			}
		}
		return false
	}
	touched := patched.earlierJobs[j.ID()] || gaps.Touch(numberKey(subtreeKind, j.Serial())) ||
		gaps.Touch(numberKey(keptKind, j.sumsSerial())) || gaps.Touch(numberKey(valueKind, j.ValueSerial()))
	return touched && l.NeedsOf(j).Outputs && slices.ContainsFunc(l.FirstPieces(j), lacksPiece) || slices.ContainsFunc(j.blobsInUse(), lacksChunk)
}
