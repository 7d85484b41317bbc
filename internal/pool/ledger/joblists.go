package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// This file says what the index has of each job, and finds jobs by it.

// listing returns what the index should say of the job.
func (j *Job) listing() (l listing) {
	order, serial := j.record.Order, j.Serial()
	if !j.Deleted() {
		l.list(listKey(readableList, order.Analyst), ^serial)
		for _, reader := range j.record.Settings.GetSharedWith() {
			l.list(listKey(readableList, reader), ^serial)
		}
	}
	if j.isMemberOf(order.Set) {
		l.list(listKey(memberList), order.Set, serial)
	}
	if set := j.record.FormerSet; set != 0 {
		l.list(listKey(formerList), set, serial)
	}
	if j.isSealedWithVotes() {
		l.note(withNumbers(listKey(rememberedList), serial), uint64(j.recheckBlocks))
	}
	if j.hasArchive() {
		l.list(listKey(archivedList), serial)
	}
	if j.needsAnyCheck() {
		l.list(listKey(uncheckedList), ^serial)
	}
	if j.rests {
		j.listAtRest(&l)
		j.addSharesTo(&l)
	} else {
		l.list(listKey(liveList), serial)
	}
	return l
}

func (j *Job) listAtRest(l *listing) {
	order, serial := j.record.Order, j.Serial()
	l.note(withNumbers(listKey(jobIDList), j.ID()), serial)
	if order.Key != "" {
		l.note(listKey(jobKeyList, order.Analyst, order.Key), serial)
	}
	if hash := j.Result().GetHash(); isHash(hash) {
		l.list(listKey(twinList, string(hash)), serial)
	}
	for _, source := range j.directSources() {
		l.list(listKey(readerList), source, serial)
	}
}

func (j *Job) addSharesTo(l *listing) {
	order := j.record.Order
	l.add(stateTotal, j.State().String(), 1)
	l.add(acceptedTotal, "", j.Accepted())
	l.add(recheckTotal, "", bit(j.isSealedWithVotes())*uint64(j.recheckBlocks))
	l.add(bytesTotal, order.Analyst, j.StoredBytes())
	l.addBlobs(order.Analyst, j.blobsInUse())
	if j.mayHaveResult() && len(order.Packs) > 0 {
		packs := string(withNumbers(nil, order.Packs...))
		l.add(packsTotal, packs, 1)
		l.list(packsKey(packs), j.Serial())
	}
	for _, e := range quorum.Engines() {
		if j.mayRestOn(e) {
			l.add(sealsTotal, sealsName(j.contract.Kernel[:], e), 1)
		}
	}
}

func (l *listing) addBlobs(analyst string, hashes []contract.Hash) {
	for _, hash := range hashes {
		l.add(blobTotal, string(hash[:])+analyst, 1)
	}
}

func packsKey(packs string) []byte {
	hash := sha256.Sum256([]byte(packs))
	return listKey(packsList, string(hash[:]))
}

// packsIn returns the ids in the name of a packsTotal.
func packsIn(name string) (ids []uint64) {
	for id := range slices.Chunk([]byte(name), 8) {
		ids = append(ids, binary.BigEndian.Uint64(id))
	}
	return ids
}

func sealsName(kernel []byte, e quorum.Engine) string {
	return string(append(slices.Clip(kernel), byte(e)))
}

func (j *Job) isMemberOf(set uint64) bool {
	return set != 0 && j.record.Order.Set == set && !j.Deleted()
}
func (j *Job) isSealedWithVotes() bool { return j.Sealed() && !j.record.VotesDropped }
func (j *Job) hasArchive() bool        { return j.record.Archived || j.archiving() }
func (j *Job) needsAnyCheck() bool     { return slices.ContainsFunc(CheckKinds[:], j.NeedsChecks) }

// mayRestOn reports whether the job has a seal that stands, and whose votes may have been run on an engine.
func (j *Job) mayRestOn(e quorum.Engine) bool {
	return j.State() == schema.State_STATE_SEALED && j.Dispute() == nil && !j.Distrusts(e) && cmp.Or(j.UsualEngine(), e) == e
}

// SealsRestingOn counts the seals of a kernel that stand, and whose votes may have been run on an engine.
func (book *jobBook) SealsRestingOn(kernel []byte, e quorum.Engine) int {
	count := int(book.absent[sealsTotal][sealsName(kernel, e)])
	for _, j := range book.jobs {
		if j.mayRestOn(e) && slices.Equal(j.contract.Kernel[:], kernel) {
			count++
		}
	}
	return count
}

// A jobList is the jobs whose serials end the store's keys with a prefix.
type jobList struct {
	prefix []byte
	// has reports whether a job belongs to the list now.
	has func(*Job) bool
	// newestFirst says that the keys have each serial's complement, since the store is read only forwards.
	newestFirst bool
}

// place turns a serial into the number in its key, and back.
func (list jobList) place(serial uint64) uint64 {
	if list.newestFirst {
		return ^serial
	}
	return serial
}

// inList yields a list's jobs in its order, from a serial on. It leaves them out of the cache. The caller may change them meanwhile.
func (book *jobBook) inList(list jobList, serial uint64) iter.Seq[*Job] {
	return func(yield func(*Job) bool) {
		for from, most := list.place(serial), 64; ; most *= 2 {
			places := book.placesIn(list, from, most)
			for _, place := range places {
				if j := book.jobAt(list.place(place)); list.has(j) && !yield(j) {
					return
				}
			}
			if len(places) < most {
				return
			}
			from = places[most-1] + 1
		}
	}
}

// placesIn returns the first so many from a place on. Some of their jobs may have left the list since the last checkpoint.
func (book *jobBook) placesIn(list jobList, from uint64, most int) (places []uint64) {
	if !book.consultsStore() {
		return book.placesInMemory(list, from, most)
	}
	for rest := range book.scan(list.prefix, withNumbers(list.prefix, from)) {
		if places = append(places, binary.BigEndian.Uint64(rest)); len(places) == most {
			break
		}
	}
	for _, j := range book.lately {
		if place := list.place(j.Serial()); place >= from && list.has(j) {
			places = append(places, place)
		}
	}
	slices.Sort(places)
	places = slices.Compact(places)
	return places[:min(len(places), most)]
}

func (book *jobBook) placesInMemory(list jobList, from uint64, most int) (places []uint64) {
	at, found := slices.BinarySearchFunc(book.jobs, list.place(from), compareSerial)
	ahead := slices.All(book.jobs[at:])
	if list.newestFirst {
		ahead = slices.Backward(book.jobs[:at+int(bit(found))])
	}
	for _, j := range ahead {
		if len(places) == most {
			break
		} else if list.has(j) {
			places = append(places, list.place(j.Serial()))
		}
	}
	return places
}

// withResting adds to some jobs in memory those that one of the lists of resting jobs has, in order of submission.
func (book *jobBook) withResting(inMemory []*Job, prefix []byte) []*Job {
	jobs := slices.Clone(inMemory)
	for rest := range book.scan(prefix, prefix) {
		if serial := binary.BigEndian.Uint64(rest); book.jobsBySerial[serial] == nil {
			jobs = append(jobs, book.jobAt(serial))
		}
	}
	sortBySerial(jobs)
	return jobs
}

func sortBySerial(jobs []*Job) {
	slices.SortFunc(jobs, func(a, b *Job) int { return compareSerial(a, b.Serial()) })
}

// readersOf returns the jobs that name one as a source, in order of submission.
func (book *jobBook) readersOf(j *Job) []*Job {
	if book.unread[j.ID()] {
		return nil
	}
	return book.withResting(book.readersAtHand[j.ID()], withNumbers(listKey(readerList), j.ID()))
}

func (book *jobBook) hasReaders(j *Job) bool {
	return len(book.readersAtHand[j.ID()]) > 0 || len(book.readersOf(j)) > 0
}

// twinsOf returns the jobs that were sealed with a result hash, in order of submission.
func (book *jobBook) twinsOf(hash contract.Hash) []*Job {
	return book.withResting(book.twinsAtHand[hash], listKey(twinList, string(hash[:])))
}

// jobsWithPack returns the jobs that may have a result, and list a pack that matches, in order of submission.
func (book *jobBook) jobsWithPack(matches func(id uint64) bool) (jobs []*Job) {
	for _, j := range book.jobs {
		if j.mayHaveResult() && slices.ContainsFunc(j.record.Order.Packs, matches) {
			jobs = append(jobs, j)
		}
	}
	for packs := range book.absent[packsTotal] {
		if slices.ContainsFunc(packsIn(packs), matches) {
			jobs = append(jobs, book.withResting(nil, packsKey(packs))...)
		}
	}
	sortBySerial(jobs)
	return jobs
}

// sealedWithVotes yields those jobs in order of submission.
func (book *jobBook) sealedWithVotes() iter.Seq[*Job] {
	var first uint64
	if !book.consultsStore() && len(book.remembered) > 0 {
		first = book.remembered[0].Serial()
	}
	return book.inList(jobList{prefix: listKey(rememberedList), has: (*Job).isSealedWithVotes}, first)
}

// allWithVotes reads every job that still has its votes, and returns them in order of submission.
func (book *jobBook) allWithVotes() []*Job {
	jobs := slices.AppendSeq(slices.Clone(book.remembered), book.sealedWithVotes())
	sortBySerial(jobs)
	return slices.Compact(jobs)
}

// JobsAfter yields the jobs after a serial, deleted ones too, in order of submission.
func (book *jobBook) JobsAfter(serial uint64) iter.Seq[*Job] {
	return book.inList(jobList{prefix: []byte{jobKind}, has: func(*Job) bool { return true }}, serial+1)
}

// jobsWhose yields the jobs whose records pass a test, in order of submission. It reads the store in one pass, and builds no other job.
func (book *jobBook) jobsWhose(passes func(*schema.Job) bool) iter.Seq[*Job] {
	var serials []uint64
	for _, j := range book.jobs {
		serials = append(serials, j.Serial())
	}
	for rest, value := range book.scan([]byte{jobKind}, []byte{jobKind}) {
		r := &schema.Job{}
		if mustHaveRead(append([]byte{jobKind}, rest...), r.UnmarshalVT(value)); passes(r) {
			serials = append(serials, r.Serial)
		}
	}
	slices.Sort(serials)
	serials = slices.Compact(serials)
	return func(yield func(*Job) bool) {
		for _, serial := range serials {
			if j := book.jobAt(serial); passes(j.record) && !yield(j) {
				return
			}
		}
	}
}

// Jobs reads all jobs, deleted ones too, in order of submission. That is too slow for a pool at work.
func (book *jobBook) Jobs() []*Job {
	if !book.consultsStore() {
		return book.jobs
	}
	return slices.Collect(book.JobsAfter(0))
}

// JobsOf yields the jobs before a serial that are an analyst's or shared with them, newest first.
func (book *jobBook) JobsOf(analyst string, before uint64) iter.Seq[*Job] {
	readable := func(j *Job) bool { return !j.Deleted() && j.knownTo(analyst) }
	return book.inList(jobList{listKey(readableList, analyst), readable, true}, before-1)
}

// JobsToCheck returns so many of the jobs before a serial that [Job.NeedsChecks] of some kind, newest first.
func (book *jobBook) JobsToCheck(before uint64, most int) (jobs []*Job) {
	for j := range book.inList(jobList{listKey(uncheckedList), (*Job).needsAnyCheck, true}, before-1) {
		if len(jobs) == most {
			break
		}
		jobs = append(jobs, j)
	}
	return jobs
}
