package ledger

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/resident"
)

// A workerBook has the workers, their owners, and the track records of both.
type workerBook struct {
	*clerk
	// workers has a place for each id, and inMemory a queue of those that are there: see workercache.go.
	workers  resident.Slots[Worker]
	inMemory []*Worker
	departed resident.Identities[WorkerID, Worker]
	// ownersInUse has the owners that are in memory. allOwners holds them all while none can be read from the store.
	ownersInUse resident.Identities[uint32, schema.Owner]
	allOwners   []*schema.Owner
	// These three have at least what the index lacks. keyedNumbers has the workers whose numbers are not their ids.
	ownerIDs      map[string]uint32
	workerIDs     map[string]WorkerID // by public key
	keyedNumbers  map[uint32]WorkerID
	ownerIDsRoom  resident.Shrinker[string, uint32]
	workerIDsRoom resident.Shrinker[string, WorkerID]

	notable  []*Worker // those that are or were [Worker.isNotable], in no order
	convicts []*Worker // those that have had a verdict, by id
	vouched  []*Worker // in no order
}

func newWorkerBook(c *clerk) workerBook {
	return workerBook{clerk: c, ownerIDs: map[string]uint32{}, workerIDs: map[string]WorkerID{}, keyedNumbers: map[uint32]WorkerID{}}
}

// A WorkerID numbers the workers from 1, in the order that they joined.
type WorkerID uint32

// A Worker is one identity, and its track record.
type Worker struct {
	record *schema.Worker
	id     WorkerID

	owner   *schema.Owner
	votedIn []pageRef
	// votedInOrder says that votedIn is sorted, and has no page twice.
	votedInOrder bool
	unsaved      bool
	// keyed and listedNotable say that it is in [workerBook.workerIDs] and [workerBook.notable].
	keyed, listedNotable bool
	rank                 rank
	// usedAt is the count of checkpoints when it was last changed, or came into memory.
	usedAt   uint64
	listedAs workerStatus
}

// OwnersWorkers returns how many workers its owner has ever enrolled.
func (w *Worker) OwnersWorkers() int { return int(w.owner.Workers) }

// OwnerName returns the name of whoever answers for the worker.
func (w *Worker) OwnerName() string { return w.owner.Name }

// WorkerByKey returns the worker with a public key, or nil.
func (book *workerBook) WorkerByKey(key []byte) *Worker {
	if id, known := book.workerIDs[string(key)]; known {
		return book.Worker(id)
	}
	id, _ := book.findNumber(listKey(workerKeyList, string(key)))
	return book.Worker(WorkerID(id))
}

// VouchedWorkers returns those that the operator vouches for, in no order.
func (book *workerBook) VouchedWorkers() []*Worker { return book.vouched }

// Owners returns how many owners have ever had a worker.
func (book *workerBook) Owners() int { return int(book.census.Owners) }

// Prime gives a worker the record that so many confirmed blocks at a speed would have left.
// It goes round the log, so it is only for simulators and tests, to which it saves a first job.
func (l *Ledger) Prime(w *Worker, blocks uint32, speed float64) {
	r := w.record
	r.Streak, r.LastConfirmed, r.ConfirmedShards = int64(blocks), 1, uint64(blocks)
	l.creditOwner(w, uint64(blocks))
	l.endPeriodIfDue()
	if l.pool.Period != nil {
		l.pool.Period.EarlierVoters++
	}
	if speed > 0 {
		r.LogSpeed, r.TimedBlocks = math.Log2(speed), blocks
	}
	l.saveWorker(w)
}

func (l *Ledger) enrol(enrol *schema.Enrol) error {
	if w := l.WorkerByKey(enrol.PublicKey); w != nil {
		l.outcome.Worker = w.id
		if l.RulesVersion() < 2 || !isHash(enrol.InvitationHash) {
			return nil
		}
		return l.joinGroup(w, l.invitation(enrol.InvitationHash))
	}
	if !isHash(enrol.InvitationHash) {
		return refuse("an invitation is needed to join")
	}
	invitation := l.invitation(enrol.InvitationHash)
	if err := CheckInvitation(invitation, l.time); err != nil {
		return err
	}
	l.useInvitation(invitation)

	owner, number := invitation.Owner, l.numberFor(enrol.PublicKey)
	if invitation.OwnerEach {
		owner = fmt.Sprintf("%s#%d", owner, cmp.Or(number, uint32(l.WorkerCount()+1)))
	}
	ownerID, ownerRecord := l.ownerNamed(owner)
	w := l.indexWorker(&schema.Worker{
		PublicKey: enrol.PublicKey, Owner: ownerID, Name: enrol.Name, Group: invitation.Group, Joined: l.time,
		Vouched: invitation.Vouched, Number: number, Banned: l.KeyBanned(enrol.PublicKey),
	}, ownerRecord)
	l.forgetKeyBan(enrol.PublicKey)
	if l.RulesVersion() >= 2 {
		w.owner.Workers++
		l.saveOwner(w)
	}
	l.saveWorker(w)
	l.outcome.Worker = w.id
	return nil
}

// IsInvitedToGroup reports whether an invitation, which may be nil, is to a group that the worker is not in.
func (w *Worker) IsInvitedToGroup(invitation *schema.Invitation) bool {
	return invitation.GetGroup() != "" && invitation.Group != w.Group()
}

// CheckGroupInvitation is [CheckInvitation] for a worker that has joined already, and is invited to a group.
func (w *Worker) CheckGroupInvitation(invitation *schema.Invitation, time int64) error {
	if w.Group() != "" {
		return refuse("this machine is in the group %q, and can be in only one: to move it, run `tidepool leave` and join again", w.Group())
	}
	return CheckInvitation(invitation, time)
}

// joinGroup lets a worker into an invitation's group. It keeps its owner and its record.
func (l *Ledger) joinGroup(w *Worker, invitation *schema.Invitation) error {
	if !w.IsInvitedToGroup(invitation) {
		return nil
	}
	if err := w.CheckGroupInvitation(invitation, l.time); err != nil {
		return err
	}
	l.useInvitation(invitation)
	w.record.Group = invitation.Group
	w.decide(func(u *schema.Unconfirmed) { u.Group = "" })
	l.saveWorker(w)
	return nil
}

// indexWorker adds a worker that the census does not have.
func (book *workerBook) indexWorker(r *schema.Worker, owner *schema.Owner) *Worker {
	book.workers.Grow(1)
	book.census.Workers++
	w := &Worker{record: r, id: WorkerID(book.workers.Len()), owner: owner}
	book.holdWorker(w)
	if r.Number != 0 {
		book.keyedNumbers[r.Number] = w.id
	}
	book.listWorker(w)
	return w
}

// listWorker is for one that is new, or that a start has read.
func (book *workerBook) listWorker(w *Worker) {
	book.listIfNotable(w)
	if len(w.Verdicts()) > 0 {
		book.listConvict(w)
	}
	if w.Vouched() {
		book.vouched = append(book.vouched, w)
	}
}

func (book *workerBook) listIfNotable(w *Worker) {
	if !w.listedNotable && w.isNotable() {
		w.listedNotable, book.notable = true, append(book.notable, w)
	}
}

// ban also voids the worker's votes, for good: an operator bans whom they do not believe. Once the ban is lifted, it may cast them anew.
func (l *Ledger) ban(ban *schema.Ban) error {
	w := l.Worker(WorkerID(ban.Worker))
	if w == nil {
		return refuse("there is no worker %d", ban.Worker)
	}
	lifted := w.record.Banned && !ban.Banned && l.RulesVersion() >= 4
	l.stopAwaiting(w)
	l.noteBan(w.PublicKey(), w.record.Banned, ban.Banned, ban.Stamp)
	w.decide(func(u *schema.Unconfirmed) { u.Pardoned = false })
	w.record.Banned = ban.Banned
	if ban.Banned {
		w.record.BannedAt, w.record.Streak = l.index, 0
	}
	l.saveWorker(w)
	if ban.Banned || lifted {
		l.reviewVotesOf(w)
		l.liftVerdictsOfBannedArbiters()
	}
	l.outcome.Worker = w.id
	return nil
}

// migratePardons has the void votes counted again that version 4 lets their workers cast anew.
func (l *Ledger) migratePardons() {
	for _, w := range l.Workers() {
		if w.MayVote() && (w.record.BannedAt > 0 || w.Vouched() && len(w.record.Verdicts) > 0) {
			l.reviewVotesOf(w)
		}
	}
}

// leave keeps the worker's votes. It ends its streak, or a liar could leave to make the pool seem small, and come back trusted.
func (l *Ledger) leave(leave *schema.Leave) error {
	w := l.Worker(WorkerID(leave.Worker))
	switch {
	case w == nil:
		return refuse("there is no worker %d", leave.Worker)
	case leave.UnixNanos > w.record.FarewellNanos:
		l.stopAwaiting(w)
		l.keepOwnersTrust(w)
		w.record.Left, w.record.FarewellNanos, w.record.Streak = true, leave.UnixNanos, 0
		l.saveWorker(w)
	case !w.record.Left:
		return refuse("the machine has come back since that farewell")
	}
	l.outcome.Worker = w.id
	return nil
}

func (l *Ledger) comeBack(id WorkerID) error {
	w := l.Worker(id)
	if w == nil {
		return refuse("there is no worker %d", id)
	}
	w.record.Left, w.record.Streak = false, 0
	l.saveWorker(w)
	l.outcome.Worker = w.id
	return nil
}

// vouch covers the worker's earlier votes too, since it cannot cast them again. Those that it casts
// meanwhile stay vouched if the operator stops: to take them back, an operator bans it.
func (l *Ledger) vouch(vouch *schema.Vouch) error {
	w := l.Worker(WorkerID(vouch.Worker))
	if w == nil {
		return refuse("there is no worker %d", vouch.Worker)
	}
	l.clearObjections(w)
	l.setVouched(w, vouch.Vouched)
	l.outcome.Worker = w.id
	return nil
}

func (l *Ledger) setVouched(w *Worker, vouched bool) {
	if w.Unconfirmed().GetVouched() {
		w.decide(func(u *schema.Unconfirmed) { u.Vouched = false })
		l.saveWorker(w)
	}
	if w.record.Vouched == vouched {
		return
	}
	l.stopAwaiting(w)
	w.record.Vouched = vouched
	l.vouched = slices.DeleteFunc(l.vouched, func(other *Worker) bool { return other == w })
	if vouched {
		l.vouched = append(l.vouched, w)
	}
	l.saveWorker(w)
	l.reviewVotesOf(w)
}

// What other packages may read of a worker. They change none of it: only a command can.

// ID returns the worker's id.
func (w *Worker) ID() WorkerID { return w.id }

// Name returns what the worker called itself when it joined.
func (w *Worker) Name() string { return w.record.Name }

// Owner returns the number of whoever answers for the worker. Owners are numbered from 0.
func (w *Worker) Owner() uint32 { return w.record.Owner }

// Group returns the group whose confidential jobs the worker may run, if any.
func (w *Worker) Group() string { return w.record.Group }

// Joined returns when the worker joined, in Unix seconds.
func (w *Worker) Joined() int64 { return w.record.Joined }

// Banned reports whether an operator has banned the worker.
func (w *Worker) Banned() bool { return w.record.Banned }

// Left reports whether the worker has signed that its machine has left the pool, and has not connected since.
func (w *Worker) Left() bool { return w.record.Left }

// BannedAt returns the log index of the worker's last ban, even if that was lifted, or zero.
func (w *Worker) BannedAt() uint64 { return w.record.BannedAt }

// Verdicts returns the blocks on which the worker was outvoted, oldest first.
func (w *Worker) Verdicts() []*schema.Verdict { return w.record.Verdicts }

// Probation returns how many known answers the worker must still get right before it votes again.
func (w *Worker) Probation() uint64 { return w.record.Probation }

// ConfirmedShards returns how many of the worker's shards a quorum has agreed with.
func (w *Worker) ConfirmedShards() uint64 { return w.record.ConfirmedShards }

// DroppedLeases returns how many leases the worker gave back or could not finish.
func (w *Worker) DroppedLeases() uint64 { return w.record.DroppedLeases }

// TimedBlocks returns how many blocks the worker's speed rests on, up to a few.
func (w *Worker) TimedBlocks() uint32 { return w.record.TimedBlocks }

// Vouched reports whether the operator vouches for the worker.
func (w *Worker) Vouched() bool { return w.record.Vouched }

// WorkerCount returns how many workers have ever joined.
func (book *workerBook) WorkerCount() int { return book.workers.Len() }
