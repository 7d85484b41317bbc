package ledger

import (
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// An owner answers for its workers. If a catch cost only the worker, a liar would enrol another. But if
// each cost the owner alike, an office of 8,000 machines would never be trusted, since some of
// them are always faulty. So an owner keeps an account:
//
//   - A catch adds catchDebt to its debt.
//   - Each of its confirmed blocks pays some off: at least 1, and more when the whole fleet is
//     often wrong. An owner who is caught at toleratedRate times the fleet's rate breaks even.
//   - It can save up creditPerWorker for each worker but the first.
//
// A catch that leaves it in debt ends the streaks of all its workers, and each catch that is
// unpaid lengthens the streak that they need. So a lone volunteer who burns identities
// waits longer each time, and a penalty fades only through honest work.
const (
	catchDebt       = 2000
	toleratedRate   = 4
	mostPerBlock    = 20
	creditPerWorker = 50
	// The fleet's rate is over about its last rateWindow confirmed blocks.
	rateWindow = 4_000_000
)

// OwnerPenalty returns how many catches the worker's owner has yet to pay off, up to a limit.
func (book *workerBook) OwnerPenalty(w *Worker) int64 {
	if book.RulesVersion() < 2 {
		return int64(min(w.owner.Catches, maxOwnerPenalty))
	}
	return (max(w.owner.Debt, 0) + catchDebt - 1) / catchDebt
}

func (book *workerBook) chargeOwner(w *Worker) {
	w.owner.Catches++
	book.saveOwner(w)
	if book.RulesVersion() >= 2 {
		book.pool.Catches++
		book.addDebt(w, catchDebt)
	}
	if book.OwnerPenalty(w) > 0 {
		w.owner.LastCatch, w.owner.Ranks = book.index, nil
	}
}

func (book *workerBook) refundOwner(w *Worker) {
	w.owner.Catches--
	book.saveOwner(w)
	if book.RulesVersion() >= 2 {
		book.pool.Catches -= min(book.pool.Catches, 1)
		book.addDebt(w, -catchDebt)
	}
}

func (book *workerBook) creditOwner(w *Worker, blocks uint64) {
	if book.RulesVersion() < 2 {
		return
	}
	book.pool.ConfirmedBlocks += blocks
	if book.pool.ConfirmedBlocks > rateWindow {
		book.pool.Catches, book.pool.ConfirmedBlocks = book.pool.Catches/2, book.pool.ConfirmedBlocks/2
	}
	perBlock := toleratedRate * catchDebt * book.pool.Catches / max(book.pool.ConfirmedBlocks, 1)
	book.addDebt(w, -int64(blocks*max(1, min(perBlock, mostPerBlock))))
}

func (book *workerBook) addDebt(w *Worker, amount int64) {
	mostCredit := creditPerWorker * (int64(w.owner.Workers) - 1)
	if debt := max(-mostCredit, min(w.owner.Debt+amount, maxOwnerPenalty*catchDebt)); debt != w.owner.Debt {
		w.owner.Debt = debt
		book.saveOwner(w)
	}
}

// OwnerIsTrusted reports whether the worker's owner has a trusted worker, or had one that left since its last unpaid catch.
func (book *workerBook) OwnerIsTrusted(w *Worker) bool {
	return book.Standing(w) == Trusted || w.owner.LeftTrustedAt > w.owner.LastCatch || w.owner.Trusted > 0 ||
		!book.indexed && slices.ContainsFunc(book.inMemory, func(other *Worker) bool { return other.owner == w.owner && book.Standing(other) == Trusted })
}

// keepOwnersTrust is for a worker that is about to leave.
func (book *workerBook) keepOwnersTrust(w *Worker) {
	if book.Standing(w) == Trusted {
		w.owner.LeftTrustedAt = book.index
		book.saveOwner(w)
	}
}

// ownerKey returns what two spellings of one owner's name have in common.
func (book *workerBook) ownerKey(name string) string {
	if book.RulesVersion() < 2 {
		return name
	}
	return foldOwnerName(name)
}

func foldOwnerName(name string) string {
	return strings.ToLower(strings.Join(strings.Fields(name), " "))
}

func (book *workerBook) ownerID(name string) (id uint32, known bool) {
	key := book.ownerKey(name)
	if id, known := book.ownerIDs[key]; known {
		return id, true
	}
	stored, known := book.findNumber(listKey(ownerNameList, key))
	return uint32(stored), known
}

// ownerNamed adds the owner if it is new. The caller then gives it a worker.
func (book *workerBook) ownerNamed(name string) (uint32, *schema.Owner) {
	if id, known := book.ownerID(name); known {
		return id, book.owner(id)
	}
	id, owner := book.census.Owners, &schema.Owner{Name: name}
	book.indexOwner(owner)
	book.save(numberKey(ownerKind, id), owner)
	return uint32(id), owner
}

// indexOwner leaves a name with its first owner, to whom any later one has been merged.
func (book *workerBook) indexOwner(owner *schema.Owner) {
	key, id := book.ownerKey(owner.Name), uint32(book.census.Owners)
	if _, taken := book.ownerIDs[key]; !taken {
		book.ownerIDs[key] = id
	}
	book.census.Owners++
	book.ownersInUse.Of(id, owner)
	if !book.consultsStore() {
		book.allOwners = append(book.allOwners, owner)
	}
}

func (book *workerBook) saveOwner(w *Worker) {
	book.save(numberKey(ownerKind, uint64(w.Owner())), w.owner)
}

// migrateOwners merges owners whose names differ only in spelling, and opens their accounts.
// Blocks on which such owners confirmed each other get more votes.
func (l *Ledger) migrateOwners() {
	owners := l.allOwners
	l.allOwners, l.census.Owners, l.ownerIDs = nil, 0, map[string]uint32{}
	for _, owner := range owners {
		l.indexOwner(owner)
	}
	for _, w := range l.Workers() {
		if id, owner := l.ownerNamed(w.owner.Name); id != w.Owner() {
			catches := uint32(len(w.Verdicts()))
			w.owner.Catches -= catches
			l.saveOwner(w)
			w.record.Owner, w.owner = id, owner
			w.owner.Catches += catches
			l.saveWorker(w)
			l.reviewVotesOf(w)
		}
		w.owner.Workers++
		w.owner.Debt = catchDebt * int64(min(w.owner.Catches, maxOwnerPenalty))
		l.saveOwner(w)
	}
}

// Batch returns the name that the worker's owner shares with others if its invitation made an owner of each machine, or else nothing.
func (book *workerBook) Batch(w *Worker) string {
	at := strings.LastIndexByte(w.owner.Name, '#')
	if at < 0 || strings.Trim(w.owner.Name[at+1:], "0123456789") != "" {
		return ""
	}
	return book.ownerKey(w.owner.Name[:at])
}
