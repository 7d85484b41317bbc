package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// One digest takes at most so many records of each small kind, open jobs, and pages
// of open and of sealed jobs. That is a few milliseconds, however large the pool is.
const (
	digestRecords     = 1024
	digestPacks       = 32
	digestVoters      = 16
	digestOpenJobs    = 16
	digestOpenPages   = 16
	digestSealedPages = 4
	// From version 3 on, a page of over digestPageShards counts as several. A job of maps has pages sixteen times as large.
	digestPageShards = 512
)

// Digest sums up a sample of the ledger's records, so that coordinators can tell
// whether they hold the same. It depends on nothing but the records and the round,
// so it is the same after a restart or a snapshot, and on every processor.
//
// A large list is sampled at a stride, from a place that the round picks. So each digest
// has records from all over it, and rounds in a row come to every record. A difference in
// how votes are counted need not wait for that: see [Ledger.hashCount].
func (l *Ledger) Digest(round uint64) uint64 {
	d := &digest{round: round, evictable: l.evictable, byShards: l.RulesVersion() >= 3, sum: l.census.Workers + l.census.Jobs}
	d.add(0, l.pool)
	for _, account := range l.accounts {
		d.add(0, account)
	}
	for _, upload := range l.uploads {
		d.add(0, upload)
	}
	addSome(d, l.invitations)
	addSome(d, l.blobs)
	for _, pack := range sample(l.packs, digestPacks, round) {
		d.add(0, pack)
	}
	for _, request := range sample(l.requests, digestRecords, round) {
		d.add(0, request)
	}
	if l.indexed {
		l.addRuns(d)
	} else {
		l.addStrides(d)
	}
	d.addJobs(l.open, digestOpenJobs, digestOpenPages)
	return d.sum
}

// addStrides is for the rules before the index, under which all is in memory.
func (l *Ledger) addStrides(d *digest) {
	for id, owner := range sample(l.allOwners, digestRecords, d.round) {
		d.add(id, owner)
	}
	for id, w := range sample(l.inMemory, digestRecords, d.round) {
		d.add(id, w.record)
	}
	for _, j := range sample(l.jobs, digestRecords, d.round) {
		d.add(0, j.record)
	}
	d.addJobs(l.remembered, digestSealedPages, digestSealedPages)
}

// hashCount adds what came of one count of a block to a running hash in the pool's record,
// which is in every digest. So one block that is counted differently shows in the next
// digest, and in all later ones, though a sample would hardly ever meet that block.
func (c *clerk) hashCount(b *block, t tally) {
	if c.RulesVersion() < 2 {
		return
	}
	hash := mix(mix(c.pool.CountsHash, b.Start), uint64(b.Winner)<<32|uint64(t.Missing)<<1|bit(b.Settled))
	for _, v := range b.Votes {
		hash = mix(hash, uint64(v.Worker)<<2|bit(v.Trusted)<<1|bit(v.Judged))
	}
	c.pool.CountsHash = hash
}

// mix is one to one in each argument, so a difference never fades.
func mix(hash, word uint64) uint64 { return bits.RotateLeft64((hash^word)*0x9e3779b97f4a7c15, 29) }

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// A digest adds up the hashes of records, so their order does not matter.
type digest struct {
	round, sum uint64
	byShards   bool
	evictable  func(*Job) bool
	buffer     []byte
}

type storedMessage interface {
	record
	schema.Message
}

// add takes a record, and its place if the record does not name itself.
func (d *digest) add(place int, r storedMessage) { d.addEncoded(uint64(place), r, marshal(r)) }

func (d *digest) addEncoded(place uint64, kind schema.Message, encoded []byte) {
	d.buffer = schema.AppendCanonical(binary.BigEndian.AppendUint64(d.buffer[:0], place), kind, encoded)
	hash := sha256.Sum256(d.buffer)
	d.sum += binary.BigEndian.Uint64(hash[:])
}

// addJobs takes a sample of jobs, and shares so many pages out among them.
func (d *digest) addJobs(jobs []*Job, most, pages int) {
	lap := d.round / stride(len(jobs), most)
	for _, j := range sample(jobs, most, d.round) {
		d.add(0, j.record)
		for _, s := range sample(j.subtrees, pages, lap) {
			d.add(0, s)
		}
		if d.evictable(j) {
			continue // its pages count for nothing until they are counted again, which is in every digest
		}
		share := pages / min(len(jobs), most)
		if d.byShards && j.contract != nil {
			share = max(1, min(share, share*digestPageShards>>j.pageLevel))
		}
		step := stride(j.Pages(), share)
		for number := lap % step; number < uint64(j.Pages()); number += step {
			d.addEncoded(j.Serial(), &schema.Page{}, j.peek(int(number)).encode())
		}
	}
}

type namedByHash interface {
	storedMessage
	GetHash() []byte
}

func addSome[Key comparable, R namedByHash](d *digest, records map[Key]R) {
	step := stride(len(records), digestRecords)
	for _, r := range records {
		if binary.BigEndian.Uint64(r.GetHash())%step == d.round%step {
			d.add(0, r)
		}
	}
}

func stride(length, most int) uint64 { return uint64(max(1, (length+most-1)/most)) }

func sample[T any](list []T, most int, round uint64) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		step := stride(len(list), most)
		for i := int(round % step); i < len(list); i += int(step) {
			if !yield(i, list[i]) {
				return
			}
		}
	}
}
