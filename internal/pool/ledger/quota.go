package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// DefaultQuotaBytes holds two of the largest inputs, and some thousands of the largest results.
const DefaultQuotaBytes = 256 << 30

// QuotaOf returns the most that an account may store.
func QuotaOf(account *schema.Account) uint64 {
	return cmp.Or(account.GetQuotaBytes(), DefaultQuotaBytes)
}

// charges keeps the totals of all jobs' room up to date.
type charges struct {
	totals room.Totals
	// touched are the jobs whose charge the command being applied may have changed.
	touched []*Job
}

// A jobCharge is one job's place in those.
type jobCharge struct {
	// need is set if the job was open when it was indexed.
	need    room.Need
	charged room.Charge
	touched bool
}

// Need returns the room that an open job takes.
func (j *Job) Need() room.Need { return j.need }

func (j *Job) charge() room.Charge {
	if j.Unfinished() {
		return j.need.Unfinished(j.StoredBytes())
	}
	return room.Charge{Use: room.Use{Stored: j.StoredBytes()}}
}

// touch is for any change to what a job stores. [clerk.saveJob] includes it.
func (c *charges) touch(j *Job) {
	if !j.touched {
		j.touched, c.touched = true, append(c.touched, j)
	}
}

// settleCharges ends a command, or a load.
func (c *charges) settleCharges() {
	for _, j := range c.touched {
		now := j.charge()
		c.totals.Change(j.record.Order.Analyst, j.charged, now)
		j.charged, j.touched = now, false
	}
	clear(c.touched)
	c.touched = c.touched[:0]
}

// LeastRowBytes returns how much of what a running job stores must be kept files, or the rows of its concat outputs.
func (j *Job) LeastRowBytes() uint64 {
	hasRows := slices.ContainsFunc(j.contract.Outputs, func(o contract.Output) bool { return o.Reduce == contract.Concat })
	if !hasRows || j.record.FirstId != 0 { // a job that was cut short still stores the values that it gave up
		return j.CrateBytes()
	}
	values := j.StoredBytes() + j.record.InPageBytes - j.record.KeptBytes
	return values - min(values, uint64(j.blocks)*reduce.MaxFixedBytes(j.contract, j.pageLevel))
}

// TakenBy returns what an analyst's jobs take.
func (c *charges) TakenBy(analyst string) room.Use { return c.totals.Of(analyst) }

// RoomOn returns what each analyst has of some disks. The caller may keep and change it.
func (l *Ledger) RoomOn(disks room.Disks) *room.Standing {
	s, stored := &room.Standing{Disks: disks, Accounts: map[string]room.Account{}, Working: l.totals.Working()}, l.StoredBytes()
	for name, account := range l.accounts {
		if account.Role == schema.Role_ROLE_ANALYST && len(account.TokenHash) > 0 {
			s.Accounts[name] = room.Account{Quota: QuotaOf(account)}
		}
	}
	for name, bytes := range stored {
		use := l.totals.Of(name)
		use.Stored = bytes
		s.Accounts[name] = room.Account{Use: use, Quota: QuotaOf(l.accounts[name])}
	}
	return s
}

// StoredBytes returns the size of each analyst's files, results and running jobs' values.
func (book *fileBook) StoredBytes() map[string]uint64 {
	bytes := map[string]uint64{}
	for analyst, use := range book.totals.All() {
		bytes[analyst] = use.Stored
	}
	for analyst, s := range book.shelves {
		bytes[analyst] += s.bytes
	}
	moved := map[uint64]uint64{} // by pack
	for _, blob := range book.unshelved {
		for _, extent := range blob.Extents {
			if pack := book.pack(extent.Pack); isHandedOn(blob, pack) {
				charge := min(chargeFor(pack)*uint64(extent.Count)/uint64(chunksIn(pack)), chargeFor(pack)-moved[pack.Id])
				moved[pack.Id] += charge
				bytes[pack.Analyst] -= charge
				bytes[blob.Holders[0]] += charge
			}
		}
		if len(blob.Extents) == 0 {
			for _, holder := range blob.Holders {
				bytes[holder] += blob.Size
			}
		}
	}
	return bytes
}

// isHandedOn reports whether another pays for a blob's part of a pack. Whoever sent that pays only while they hold the blob.
func isHandedOn(blob *schema.Blob, pack *schema.Pack) bool {
	return len(blob.Holders) > 0 && !slices.Contains(blob.Holders, pack.GetAnalyst())
}

// isUnshelved reports whether the shelves do not show who pays for a blob. One that came through the log is in no pack.
func (book *fileBook) isUnshelved(blob *schema.Blob) bool {
	return len(blob.Extents) == 0 || slices.ContainsFunc(blob.Extents, func(extent *schema.Extent) bool { return isHandedOn(blob, book.pack(extent.Pack)) })
}

func (book *fileBook) noteWhoPays(blob *schema.Blob) {
	if book.isUnshelved(blob) {
		book.unshelved[contract.Hash(blob.Hash)] = blob
	} else {
		delete(book.unshelved, contract.Hash(blob.Hash))
	}
}

func (book *fileBook) saveBlob(blob *schema.Blob) {
	book.save(nameKey(blobKind, blob.Hash), blob)
	book.noteWhoPays(blob)
}

// loadCharges comes once all records are loaded.
func (book *fileBook) loadCharges() {
	for analyst, bytes := range book.storedTotals[bytesTotal] { // of the jobs that rest
		book.totals.Change(analyst, room.Charge{}, room.Charge{Use: room.Use{Stored: bytes}})
	}
	for _, j := range book.jobs {
		book.touch(j)
	}
	book.settleCharges()
	for _, blob := range book.blobs {
		book.noteWhoPays(blob)
	}
}

func (book *fileBook) checkCharges() error {
	totals := room.NewTotals()
	for _, j := range book.Jobs() {
		totals.Change(j.record.Order.Analyst, room.Charge{}, j.charge())
	}
	if !totals.Equal(book.totals) {
		return fmt.Errorf("the ledger counts the room %v, but has %v", book.totals, totals)
	}
	for hash, blob := range book.blobs {
		if listed := book.unshelved[hash] == blob; listed != book.isUnshelved(blob) {
			return fmt.Errorf("blob %v is marked unshelved=%v, against its holders", hash, listed)
		}
	}
	return nil
}
