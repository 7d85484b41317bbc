package ledger

import (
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
func (l *Ledger) OwnerPenalty(w *Worker) int64 {
	if l.RulesVersion() < 2 {
		return int64(min(w.owner.Catches, maxOwnerPenalty))
	}
	return (max(w.owner.Debt, 0) + catchDebt - 1) / catchDebt
}

func (l *Ledger) chargeOwner(w *Worker) {
	w.owner.Catches++
	l.saveOwner(w.Owner())
	if l.RulesVersion() >= 2 {
		l.pool.Catches++
		l.addDebt(w, catchDebt)
	}
	if l.OwnerPenalty(w) > 0 {
		w.owner.LastCatch = l.index
	}
}

func (l *Ledger) refundOwner(w *Worker) {
	w.owner.Catches--
	l.saveOwner(w.Owner())
	if l.RulesVersion() >= 2 {
		l.pool.Catches -= min(l.pool.Catches, 1)
		l.addDebt(w, -catchDebt)
	}
}

func (l *Ledger) creditOwner(w *Worker, blocks uint64) {
	if l.RulesVersion() < 2 {
		return
	}
	l.pool.ConfirmedBlocks += blocks
	if l.pool.ConfirmedBlocks > rateWindow {
		l.pool.Catches, l.pool.ConfirmedBlocks = l.pool.Catches/2, l.pool.ConfirmedBlocks/2
	}
	perBlock := toleratedRate * catchDebt * l.pool.Catches / max(l.pool.ConfirmedBlocks, 1)
	l.addDebt(w, -int64(blocks*max(1, min(perBlock, mostPerBlock))))
}

func (l *Ledger) addDebt(w *Worker, amount int64) {
	mostCredit := creditPerWorker * (int64(w.owner.Workers) - 1)
	if debt := max(-mostCredit, min(w.owner.Debt+amount, maxOwnerPenalty*catchDebt)); debt != w.owner.Debt {
		w.owner.Debt = debt
		l.saveOwner(w.Owner())
	}
}

// ownerKey returns what two spellings of one owner's name have in common.
func (l *Ledger) ownerKey(name string) string {
	if l.RulesVersion() < 2 {
		return name
	}
	return strings.ToLower(strings.Join(strings.Fields(name), " "))
}

// ownerID adds the owner if it is new.
func (l *Ledger) ownerID(name string) uint32 {
	key := l.ownerKey(name)
	if _, known := l.ownerIDs[key]; !known {
		l.indexOwner(&schema.Owner{Name: name})
		l.saveOwner(l.ownerIDs[key])
	}
	return l.ownerIDs[key]
}

// indexOwner leaves a name with its first owner, to whom any later one has been merged.
func (l *Ledger) indexOwner(owner *schema.Owner) {
	key := l.ownerKey(owner.Name)
	if _, taken := l.ownerIDs[key]; !taken {
		l.ownerIDs[key] = uint32(len(l.owners))
	}
	l.owners = append(l.owners, owner)
}

func (l *Ledger) saveOwner(id uint32) { l.save(numberKey(ownerKind, uint64(id)), l.owners[id]) }

// migrateOwners merges owners whose names differ only in spelling, and opens their accounts.
// Blocks on which such owners confirmed each other get more votes.
func (l *Ledger) migrateOwners() {
	owners := l.owners
	l.owners, l.ownerIDs = nil, map[string]uint32{}
	for _, owner := range owners {
		l.indexOwner(owner)
	}
	for _, w := range l.workers {
		if id := l.ownerID(w.owner.Name); id != w.Owner() {
			catches := uint32(len(w.Verdicts()))
			w.owner.Catches -= catches
			l.saveOwner(w.Owner())
			w.record.Owner, w.owner = id, l.owners[id]
			w.owner.Catches += catches
			l.saveWorker(w)
			l.reviewVotesOf(w)
		}
		w.owner.Workers++
		w.owner.Debt = catchDebt * int64(min(w.owner.Catches, maxOwnerPenalty))
		l.saveOwner(w.Owner())
	}
}
