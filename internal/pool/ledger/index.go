package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// From version 5 of the rules on, the store has an index, so that ended jobs, their sets and departed workers need
// not be in memory. Each of those has entries in some lists, and shares in some totals. A checkpoint
// writes them in one batch with the record that they follow from, so the index always describes the stored records.
//
// Whatever has changed since is in memory. So a search takes what the store lists and what has changed lately,
// and judges each by its state now. Coordinators differ in what they have in memory, and no rule may tell.
//
// Under earlier rules there is no index, and all is in memory. A coordinator of 0.5.0 may then get a
// copy of the store, and would let an index go stale.
const indexRules = 5

// The second byte of an index key says which list it is in. The rest is as stated, with the entry's value after a colon.
const (
	totalList = 'n' // kind, hash of the name: the amount and the name

	liveList       = 'l' // serial of a job that does not rest, and so is read at each start
	readableList   = 'a' // analyst, complement of the serial
	memberList     = 'm' // set, serial
	formerList     = 'd' // set, serial of a member that was deleted
	rememberedList = 'r' // serial of a sealed job with votes: its recheckBlocks
	archivedList   = 'h' // serial
	uncheckedList  = 'c' // complement of the serial
	votedInList    = 'v' // worker, serial of a small sealed job with votes: the first page that it voted in
	votersList     = 'V' // serial: the workers that have such an entry

	// These have only the jobs that rest, since the others are in memory.
	jobIDList  = 'i' // id: serial
	jobKeyList = 'k' // analyst, key: serial
	twinList   = 't' // result hash, serial
	readerList = 's' // source's id, serial
	packsList  = 'p' // hash of the job's list of packs, serial

	setKeyList = 'e' // kind, key, analyst, id

	workerKeyList = 'w' // public key: id
	numberList    = 'N' // number: id
	notableList   = 'b' // id of a worker that is read at each start
	ownedList     = 'o' // owner, id
	stayingList   = 'g' // group or none, owner, id of a worker that has not left
	ownerNameList = 'O' // name: owner
)

// listKey returns the start of the keys of a list that has some names.
func listKey(list byte, names ...string) []byte {
	key := append(make([]byte, 0, 64), indexKind, list)
	for _, name := range names {
		key = append(binary.AppendUvarint(key, uint64(len(name))), name...)
	}
	return key
}

// withNumbers returns a longer key, and leaves the first as it is.
func withNumbers(start []byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, len(start)+8*len(numbers)), start...)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// An entry is one key of the index, and the number that is its value.
type entry struct {
	key    string
	number uint64
}

func entryAt(start []byte, numbers ...uint64) entry {
	return entry{key: string(withNumbers(start, numbers...))}
}

func (e entry) writeTo(store Writer) { store.Set([]byte(e.key), binary.AppendUvarint(nil, e.number)) }

func numberIn(value []byte) uint64 {
	number, _ := binary.Uvarint(value)
	return number
}

// findNumber returns that of an entry which the store may lack.
func (c *clerk) findNumber(key []byte) (number uint64, found bool) {
	value, found := c.find(key)
	return numberIn(value), found
}

// A total is a sum over the stored jobs that rest, and over the stored sets.
type total struct {
	kind byte
	name string
}

// The kinds of total, with what their names are.
const (
	stateTotal    = 's' // a state: jobs
	acceptedTotal = 'a' // none: shards
	recheckTotal  = 'r' // none: recheckBlocks
	bytesTotal    = 'b' // analyst: stored bytes
	blobTotal     = 'f' // a blob's hash, analyst: jobs and sets that use it
	packsTotal    = 'p' // a list of packs: jobs. A sweep's variants may all have the same ten thousand.
	sealsTotal    = 'e' // a kernel's hash, engine: seals that may rest on it
)

func (t total) key() []byte {
	hash := sha256.Sum256([]byte(t.name))
	return append(append(listKey(totalList), t.kind), hash[:]...)
}

// A share is what one job or set adds to a total.
type share struct {
	total
	amount uint64
}

// A listing is all that the index says of one job, set or worker.
type listing struct {
	entries []entry
	shares  []share
}

func (l *listing) list(start []byte, numbers ...uint64) {
	l.entries = append(l.entries, entryAt(start, numbers...))
}

func (l *listing) note(key []byte, number uint64) {
	l.entries = append(l.entries, entry{string(key), number})
}

func (l *listing) add(kind byte, name string, amount uint64) {
	if amount > 0 {
		l.shares = append(l.shares, share{total{kind, name}, amount})
	}
}

// totals has amounts by kind and name. It has none that is zero.
type totals map[byte]map[string]uint64

// add takes a sign of -1 to take the shares out again.
func (t totals) add(shares []share, sign int) {
	for _, s := range shares {
		if t[s.kind] == nil {
			t[s.kind] = map[string]uint64{}
		}
		if t[s.kind][s.name] += uint64(sign) * s.amount; t[s.kind][s.name] == 0 {
			delete(t[s.kind], s.name)
		}
	}
}

// An indexWriter brings the index up to date in one checkpoint.
type indexWriter struct {
	store   Writer
	totals  totals
	changed map[string]total // by key
}

// replace writes the difference between what the store has and what it should.
func (w indexWriter) replace(stored *listing, now listing) {
	for _, e := range stored.entries {
		if !slices.Contains(now.entries, e) {
			w.store.Delete([]byte(e.key))
		}
	}
	for _, e := range now.entries {
		if !slices.Contains(stored.entries, e) {
			e.writeTo(w.store)
		}
	}
	if !slices.Equal(stored.shares, now.shares) {
		w.totals.add(stored.shares, -1)
		w.totals.add(now.shares, +1)
		for _, s := range slices.Concat(stored.shares, now.shares) {
			w.changed[string(s.key())] = s.total
		}
	}
	*stored = now
}

func (w indexWriter) writeTotals() {
	for _, key := range slices.Sorted(maps.Keys(w.changed)) {
		t := w.changed[key]
		if amount := w.totals[t.kind][t.name]; amount > 0 {
			w.store.Set([]byte(key), append(binary.AppendUvarint(nil, amount), t.name...))
		} else {
			w.store.Delete([]byte(key))
		}
	}
}

// writeIndex is part of [Ledger.WriteCheckpoint], so it changes nothing that a view reads.
func (l *Ledger) writeIndex(store Writer) {
	w := indexWriter{store, l.storedTotals, map[string]total{}}
	if l.unsaved.wholeIndex {
		store.DeletePrefix([]byte{indexKind}) // so a store without its census gets a sound index
	}
	store.Set([]byte{censusKind}, marshal(l.census))
	l.writeVoters(store)
	for _, j := range l.unsaved.jobs {
		w.replace(&j.listed, j.listing())
	}
	for _, s := range l.unsaved.sets {
		w.replace(&s.listed, s.listing())
	}
	for _, worker := range l.unsaved.workers {
		if now := worker.status(); now != worker.listedAs {
			w.replace(new(l.listingOf(worker, worker.listedAs)), l.listingOf(worker, now))
			worker.listedAs = now
		}
	}
	w.writeTotals()
}

func (c *clerk) loadCensus(census *schema.Census) {
	if c.RulesVersion() >= indexRules {
		c.census, c.indexed = census, true
	}
}

// loadTotals comes before any job or set is read.
func (c *clerk) loadTotals() {
	prefix := listKey(totalList)
	for rest, value := range c.scan(prefix, prefix) {
		amount, size := binary.Uvarint(value)
		shares := []share{{total{rest[0], string(value[size:])}, amount}}
		c.storedTotals.add(shares, +1)
		c.absent.add(shares, +1)
	}
}

// startIndexIfDue has the next checkpoint list everything, which is all still in memory.
func (l *Ledger) startIndexIfDue() {
	if l.indexed || l.RulesVersion() < indexRules {
		return
	}
	l.indexed, l.unsaved.wholeIndex = true, true
	for _, j := range l.jobs {
		l.saveJob(j)
		l.noteLately(j) // even if this command has changed it already
	}
	for _, id := range slices.Sorted(maps.Keys(l.setsByID)) {
		l.saveSet(l.setsByID[id])
	}
	l.startListingWorkers()
}
