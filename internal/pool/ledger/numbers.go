package ledger

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// People know a worker by its number, which at first is its [WorkerID]. A restored pool cannot know which
// numbers it gave out after its backup, and a ban of one of those must not hit another machine. So from
// then on it takes each new number from the machine's key, out of a range that the count never reaches.
// That gives a machine the same number after every later restore, too.

const firstKeyedNumber = 1_000_000_000

// Number returns what operators and volunteers call the worker's id.
func (w *Worker) Number() uint32 { return cmp.Or(w.record.Number, uint32(w.id)) }

// PublicKey returns what identifies the machine, whatever the pool has forgotten.
func (w *Worker) PublicKey() []byte { return w.record.PublicKey }

// WorkerByNumber returns the worker with a number, or nil.
func (book *workerBook) WorkerByNumber(number uint32) *Worker {
	if w := book.Worker(cmp.Or(book.withKeyedNumber(number), WorkerID(number))); w != nil && w.Number() == number {
		return w
	}
	return nil
}

// withKeyedNumber returns zero if no worker has the number from its key.
func (book *workerBook) withKeyedNumber(number uint32) WorkerID {
	if id := book.keyedNumbers[number]; id != 0 || number < firstKeyedNumber {
		return id
	}
	id, _ := book.findNumber(withNumbers(listKey(numberList), uint64(number)))
	return WorkerID(id)
}

// numberFor returns the number of a machine that joins, or zero if that is its id.
func (book *workerBook) numberFor(key []byte) uint32 {
	for hash := contract.HashOf(key); book.pool.ForgotWorkers; hash = contract.HashOf(hash[:]) {
		number := firstKeyedNumber + uint32(binary.BigEndian.Uint64(hash[:])%(math.MaxUint32-firstKeyedNumber))
		if book.withKeyedNumber(number) == 0 {
			return number
		}
	}
	return 0
}

// recentRestoreSeconds is longer than a restored pool takes to bring its last coordinator up, and so to raise its rules.
const recentRestoreSeconds = 24 * 3600

// migrateNumbers finds out whether the pool has been restored. Its first epoch is the date of its first account.
// If that was just now, from an older release's backup, the machines that have come back since get new numbers.
func (l *Ledger) migrateNumbers() {
	l.pool.ForgotWorkers = slices.ContainsFunc(l.Accounts(), func(a *schema.Account) bool { return uint64(max(a.Created, 1)) < l.pool.Epoch })
	restored := int64(l.pool.Epoch)
	for _, w := range l.Workers() {
		if l.pool.ForgotWorkers && w.Joined() >= restored && l.time-restored < recentRestoreSeconds {
			w.record.Number = l.numberFor(w.PublicKey())
			l.keyedNumbers[w.record.Number] = w.id
			l.saveWorker(w)
		}
	}
}

// KeyBanned reports whether a machine that has not joined is banned.
func (book *workerBook) KeyBanned(key []byte) bool {
	return slices.ContainsFunc(book.pool.BannedKeys, func(banned []byte) bool { return bytes.Equal(banned, key) })
}

func (book *workerBook) banKey(ban *schema.KeyBan) error {
	if len(ban.PublicKey) != ed25519.PublicKeySize || book.WorkerByKey(ban.PublicKey) != nil {
		return refuse("that machine has just joined: ask again")
	}
	book.noteBan(ban.PublicKey, book.KeyBanned(ban.PublicKey), ban.Banned, ban.Stamp)
	book.forgetKeyBan(ban.PublicKey)
	if ban.Banned {
		book.pool.BannedKeys = append(book.pool.BannedKeys, bytes.Clone(ban.PublicKey))
	}
	return nil
}

func (book *workerBook) forgetKeyBan(key []byte) {
	book.pool.BannedKeys = slices.DeleteFunc(book.pool.BannedKeys, func(banned []byte) bool { return bytes.Equal(banned, key) })
}
