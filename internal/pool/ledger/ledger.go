// Package ledger is the replicated state of a pool: its jobs, votes, track records
// and accounts. It alone decides what is accepted and who is caught.
//
// Every coordinator has a [Ledger], and changes it only by [Ledger.Apply], which takes
// the commands of the log in order. So all of them hold the same. The records are
// private: others read them through [Job], [Worker], [Page] and [Block], and learn what
// has changed from each command's [Outcome].
package ledger

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Writer takes the ledger's changes to its store. It copies its arguments.
type Writer = keyvalue.Writer

// A Refusal says why the rules turned a command down. Nothing was changed.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refuse(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

var (
	// ErrNoSuchJob refuses a command for a job that never existed, or was deleted.
	ErrNoSuchJob error = Refusal("there is no such job")
	// ErrHalted refuses work while the pool is stopped.
	ErrHalted = errors.New("the pool has halted")
)

// An Outcome is what came of one command.
type Outcome struct {
	Err error
	// Job is the job or set that a command made, or had made before.
	Job uint64
	// Repeated says that another copy of the command's request had taken effect, so this one changed nothing.
	Repeated bool
	// Worker is the worker that an enrolment made, or had made before.
	Worker WorkerID
	// Pack is the id of the pack that was added.
	Pack uint64
	// NeedValue lists, by their places in the command, the votes that were not
	// counted because they must come with their value.
	NeedValue []int
	// Changed lists the jobs whose state or settings changed.
	Changed []*Job
	// changedSets has the ids of the sets whose own records changed.
	changedSets []uint64
	// Reviewed lists the blocks that were counted again, and so may need more votes or none.
	Reviewed []BlockRef
	// Caught lists the verdicts that were given.
	Caught []Catch
	// Slipped lists the wrong votes in running jobs that passed for slips. No worker keeps their verdicts.
	Slipped []Catch
	// Reopened lists the blocks that need more votes because their job's assurance was raised.
	Reopened []BlockRef
	// ToCheck lists sealed jobs that may have come to need checks, other than those that have changed.
	ToCheck []*Job
	// Objects lists those that the ledger has come to hold, spares nobody any more, or has let go of.
	Objects []ObjectName
	// Erased lists those that the leader has deleted from the bucket.
	Erased []ObjectName
	// Regrouped says that [jobBook.GroupOf] may have changed for any job.
	Regrouped bool
	// Date is the command's, in Unix seconds, or zero.
	Date int64
	// Votes are those that were taken from agents' answers. All were counted, but for those in NeedValue.
	Votes []*schema.Vote
	// Dismissed says that Worker was banned, or has left.
	Dismissed bool
	// Left says that Worker has left, and Confirmed that an operator has given it back its rights.
	Left, Confirmed bool
	// Halted says that the pool was halted, and AgentTerms that the heartbeat, the oldest agent or an office's terms were set.
	Halted, AgentTerms bool
	// OnlyOwner, if not nil, is the one whose machines those terms are for.
	OnlyOwner *uint32
	// RevokedGateway is the name of one that was revoked.
	RevokedGateway string
	// Swept says that it was time to age the unused files. Err says whether that was refused.
	Swept bool
	// Compare, if not nil, asks for a digest of the records that the number picks.
	Compare *uint64
	// OpenedSet says that Job is a set which was opened, or opened again.
	OpenedSet bool
	// Raised is the screening job or the set that a seal was asked for.
	Raised uint64
	// Recounted says that the recounts have taken a step.
	Recounted bool
	// Checked is a report of checks, and Recall a recall of archived blocks. Err says whether it was refused.
	Checked *schema.Checked
	Recall  *schema.Recall

	// newToken says that an account which was there before has been given another token.
	newToken bool
	// changedToken says that an account has got a token, or lost one.
	changedToken bool
}

// conclude adds what follows from the command and its error alone, so that no observer need read a command.
func (o *Outcome) conclude(command *schema.Command, err error) {
	o.Err, o.Date = err, command.Time
	o.OpenedSet, o.Raised, o.Recounted = command.GetOpenSet() != nil, command.GetSeal(), command.GetRecount()
	o.Checked, o.Recall = command.GetChecked(), command.GetRecall()
	if o.Swept = command.GetSweep(); err != nil {
		return
	}
	o.Votes, o.Left = command.GetVotes().GetVotes(), command.GetLeave() != nil
	o.Dismissed = o.Left || command.GetBan().GetBanned()
	if o.Repeated {
		return
	}
	switch op := command.Op.(type) {
	case *schema.Command_Confirm:
		o.Confirmed = true
	case *schema.Command_Halt:
		o.Halted = true
	case *schema.Command_OldestAgent, *schema.Command_HeartbeatMs:
		o.AgentTerms = true
	case *schema.Command_RevokeGateway:
		o.RevokedGateway = op.RevokeGateway
	case *schema.Command_Compare:
		o.Compare = &op.Compare
	}
}

// A BlockRef names a block without keeping its page in memory.
type BlockRef struct {
	Job  *Job
	Span reduce.Block
}

// A Catch is a worker that has just been outvoted on a block.
type Catch struct {
	Worker *Worker
	BlockRef
	Verdict *schema.Verdict
}

// A Ledger is the replicated state of a pool. What its methods return belongs
// to it: callers read, and copy what they keep.
//
// It is made of parts that have their own state. Each part can reach only those that it embeds:
//
//	voteBook     counts votes into blocks, judges their voters, and recounts after a catch
//	voteCounter  says what a block's votes come to, and changes nothing
//	valueBook    where a job's values are, from its first vote until it ends
//	fileBook     what analysts have uploaded, and which objects must be kept
//	jobBook      which jobs and sets there are, and which rest on which
//	workerBook   the workers, their owners and their track records
//	accountBook  analysts, operators and invitations
//	requestBook  the requests that have had their answer
//	clerk        the command being applied, and what is yet to be saved
//
// The Ledger's own methods are the commands that concern several parts, and its checkpoints.
type Ledger struct {
	*clerk
	accountBook
	requestBook
	workerBook
	jobBook
	fileBook
	valueBook
	voteCounter
	voteBook

	unreadable error
}

// A clerk holds what every part of the ledger needs to carry out a command, and to have its changes saved.
type clerk struct {
	rules   Rules
	pool    *schema.Pool
	secret  cipher.Block
	unsaved unsaved
	charges
	aside func(work func())
	// These are not stored, so no rule may read them.
	lastAudit      AuditMark
	recentAudits   map[uint64]AuditMark // by index modulo keptAudits
	lastRevocation uint64
	revokedInHalt  bool

	// stored has what is not in memory. A ledger that was not loaded has no store, and keeps everything.
	stored Reader
	// indexed says that checkpoints keep the index up, which index.go explains.
	indexed bool
	census  *schema.Census
	// storedTotals are the index's, and only checkpoints use them. absent has the shares of the jobs and sets that are not in memory.
	storedTotals, absent totals
	// checkpoints counts those since the ledger was loaded. It is the caches' clock.
	checkpoints uint64
	// onChange is [jobBook.noteChange].
	onChange func(*Job)

	// The command being applied.
	index   uint64
	time    int64
	store   Writer
	outcome Outcome
	// toReview has the blocks that it has yet to count again.
	toReview []BlockRef
}

// New returns the ledger of a pool that has not been founded.
func New(rules Rules) *Ledger {
	c := &clerk{rules: rules, pool: &schema.Pool{}, unsaved: unsaved{records: map[string]record{}}, aside: func(work func()) { work() }}
	c.totals = room.NewTotals()
	l := &Ledger{clerk: c, accountBook: newAccountBook(c), workerBook: newWorkerBook(c), jobBook: newJobBook(c)}
	c.census, c.storedTotals, c.absent = &schema.Census{}, totals{}, totals{}
	c.onChange, l.readPagesBack = l.noteChange, l.readBack
	l.requestBook = requestBook{clerk: c, requestsByKey: map[string]*schema.Request{}}
	l.fileBook = newFileBook(c, &l.jobBook)
	l.valueBook = valueBook{c, &l.jobBook, &l.workerBook, &l.fileBook, map[uint64]batches{}, map[uint64][]*schema.Crate{}}
	l.voteCounter = voteCounter{c, &l.jobBook, &l.workerBook}
	l.voteBook = voteBook{clerk: c, jobBook: &l.jobBook, workerBook: &l.workerBook, valueBook: &l.valueBook, voteCounter: &l.voteCounter}
	return l
}

// SetAside gives the ledger a way to do the slow part of a command. aside must call work, which
// changes nothing that a view shows. So others may read the ledger meanwhile, as it was before the command.
func (c *clerk) SetAside(aside func(work func())) { c.aside = aside }

// Pool returns the pool's own record.
func (c *clerk) Pool() *schema.Pool { return c.pool }

// Founded reports whether the pool has started.
func (c *clerk) Founded() bool { return c.pool.Rules != 0 }

// Apply carries out the command at a log index. It writes values, chunks and
// audit entries to store at once, and all else at the next [Ledger.Checkpoint].
// It keeps parts of the command, but never a value's or a chunk's bytes.
// If [Ledger.Err] then returns an error, the command was cut short, and the outcome means nothing.
func (l *Ledger) Apply(index uint64, command *schema.Command, store Writer) (outcome Outcome) {
	if l.unreadable == nil {
		l.GiveUp(Reading(func() { outcome = l.apply(index, command, store) }))
	}
	return outcome
}

func (l *Ledger) apply(index uint64, command *schema.Command, store Writer) Outcome {
	l.index, l.time, l.store, l.outcome = index, command.Time, store, Outcome{}
	l.pool.Applied, l.recountBudget = index, l.fullRecountBudget()
	if l.RulesVersion() >= 7 {
		l.pool.Date = command.Time
	}
	err := l.carryOutOnce(command)
	l.finishReviews()
	if l.newDispute {
		l.newDispute = false
		l.failDisputed()
	}
	l.tidy()
	l.settleCharges()
	l.startIndexIfDue()
	l.reviewChanged()
	l.noteDropped()
	if err == nil && command.Actor != "" && !l.outcome.Repeated {
		l.audit(command)
	}
	l.outcome.conclude(command, err)
	return l.outcome
}

func (l *Ledger) carryOut(command *schema.Command) error {
	switch op := command.Op.(type) {
	case *schema.Command_Found:
		return l.found(op.Found)
	case *schema.Command_NewEpoch:
		return l.raiseEpoch(op.NewEpoch, command.Fork)
	case *schema.Command_ForgotWorkers:
		l.pool.ForgotWorkers = true
	case *schema.Command_Halt:
		l.halt(op.Halt, command.ShownEpoch)
	case *schema.Command_RevokeGateway:
		if !slices.Contains(l.pool.RevokedGateways, op.RevokeGateway) {
			l.pool.RevokedGateways = append(l.pool.RevokedGateways, op.RevokeGateway)
		}
	case *schema.Command_NoteGateway:
		if !slices.Contains(l.pool.Gateways, op.NoteGateway) {
			l.pool.Gateways = append(l.pool.Gateways, op.NoteGateway)
		}
	case *schema.Command_NoteActivity:
		l.noteActivity(op.NoteActivity)
	case *schema.Command_NoteBackup:
		l.pool.LastBackup = l.time
	case *schema.Command_NoteKeys:
		l.noteKeys(op.NoteKeys)
	case *schema.Command_Carry:
		l.carry(op.Carry)
	case *schema.Command_EndRights:
		return l.endRights(op.EndRights)
	case *schema.Command_NoteBucket:
		l.noteBucket(op.NoteBucket)
	case *schema.Command_Erased:
		l.forgetErased(op.Erased)
	case *schema.Command_HeartbeatMs:
		l.pool.HeartbeatMs = op.HeartbeatMs
	case *schema.Command_OldestAgent:
		l.pool.OldestAgent = op.OldestAgent
	case *schema.Command_ChecksOff:
		l.pool.ChecksOff = op.ChecksOff
	case *schema.Command_PutAccount:
		return l.putAnyAccount(op.PutAccount)
	case *schema.Command_SignOut:
		l.signOut(op.SignOut)
	case *schema.Command_PutInvitation:
		return l.putInvitation(op.PutInvitation)
	case *schema.Command_RaiseRules:
		l.raiseRules(op.RaiseRules)
	case *schema.Command_Recount:
		l.goOnRecounting()
		l.goOnWarningSeals()
	case *schema.Command_KeeperFault:
		l.noteKeeperFault(op.KeeperFault)
	case *schema.Command_Note, *schema.Command_Compare:
	default:
		// A ban that was lost must be repeated before the halt ends, or its machine gets in between the two.
		bans := l.RulesVersion() >= 4 && (command.GetBan().GetBanned() || command.GetKeyBan().GetBanned())
		if l.pool.Halted != "" && !bans {
			return fmt.Errorf("%w: %s", ErrHalted, l.pool.Halted)
		}
		return l.carryOutWork(command)
	}
	return nil
}

func (l *Ledger) carryOutWork(command *schema.Command) error {
	switch op := command.Op.(type) {
	case *schema.Command_Votes:
		l.countVotes(op.Votes)
		return nil
	case *schema.Command_Part:
		return l.withJob(op.Part.Job, func(j *Job) error { return l.storePart(j, op.Part) })
	case *schema.Command_AddBatch:
		return l.withJob(op.AddBatch.Job, func(j *Job) error { return l.addBatch(j, op.AddBatch.Object) })
	case *schema.Command_AddCrate:
		return l.withJob(op.AddCrate.Job, func(j *Job) error { return l.addCrate(j, op.AddCrate) })
	case *schema.Command_LoseCrates:
		return l.loseCrates(op.LoseCrates)
	case *schema.Command_Folds:
		return l.withJob(op.Folds.Job, func(j *Job) error { return l.storeFolds(j, op.Folds) })
	case *schema.Command_Merges:
		return l.withJob(op.Merges.Job, func(j *Job) error { return l.storeMerges(j, op.Merges) })
	case *schema.Command_Lose:
		return l.withJob(op.Lose.Job, func(j *Job) error { return l.lose(j, op.Lose) })
	case *schema.Command_ObjectFloor:
		l.pool.ObjectFloor = max(l.pool.ObjectFloor, op.ObjectFloor)
		return nil
	case *schema.Command_Searched:
		return l.withJob(op.Searched.Job, func(j *Job) error {
			l.noteSearched(j, op.Searched.Through)
			return nil
		})
	case *schema.Command_Finish:
		return l.withJob(op.Finish.Job, func(j *Job) error { return l.finishOrMend(j, op.Finish) })
	case *schema.Command_Fail:
		return l.withJob(op.Fail.Job, func(j *Job) error { return l.fail(j, op.Fail.Failure) })
	case *schema.Command_Chunk:
		return l.storeChunk(op.Chunk)
	case *schema.Command_AddPack:
		return l.addPack(command.Actor, op.AddPack)
	case *schema.Command_Trim:
		return l.trim(op.Trim)
	case *schema.Command_Rescue:
		return l.rescue(op.Rescue)
	case *schema.Command_AddBlob:
		return l.addBlob(command.Actor, op.AddBlob)
	case *schema.Command_Sweep:
		l.sweep()
		return nil
	case *schema.Command_Submit:
		return l.submit(op.Submit)
	case *schema.Command_SubmitVariants:
		return l.submitVariants(op.SubmitVariants)
	case *schema.Command_Configure:
		return l.withJobOrSet(op.Configure.Job, func(j *Job) error { return l.configure(j, op.Configure) }, func(s *Set) error { return l.configureSet(s, op.Configure) })
	case *schema.Command_Cancel:
		if err := l.checkCancellation(op.Cancel, command.Actor); err != nil {
			return err
		}
		return l.withJobOrSet(op.Cancel, l.cancel, l.cancelSet)
	case *schema.Command_Stop:
		return l.withJob(op.Stop.Job, func(j *Job) error { return l.stop(j, op.Stop) })
	case *schema.Command_Delete:
		return l.withJobOrSet(op.Delete, l.delete, l.deleteSet)
	case *schema.Command_DeleteRuns:
		return l.withJobOrSet(op.DeleteRuns.Set,
			func(j *Job) error { return refuse("%s is one job, and has no runs to choose from", JobName(j.ID())) },
			func(s *Set) error { return l.deleteRuns(s, op.DeleteRuns.Runs) })
	case *schema.Command_AskChecks:
		return l.askChecks(op.AskChecks, command.Actor)
	case *schema.Command_Uphold:
		return l.uphold(op.Uphold)
	case *schema.Command_Seal:
		return l.withJobOrSet(op.Seal, l.raiseAssurance, l.sealSet)
	case *schema.Command_Unpark:
		return l.withJob(op.Unpark, l.unparkForASeal)
	case *schema.Command_OpenSet:
		return l.openSet(op.OpenSet)
	case *schema.Command_StopSet:
		return l.stopSet(op.StopSet)
	case *schema.Command_Enrol:
		return l.enrol(op.Enrol)
	case *schema.Command_Ban:
		return l.ban(op.Ban)
	case *schema.Command_KeyBan:
		return l.banKey(op.KeyBan)
	case *schema.Command_Leave:
		return l.leave(op.Leave)
	case *schema.Command_SetTerms:
		return l.setTerms(command.Actor, op.SetTerms)
	case *schema.Command_Sighting:
		l.noteSighting(op.Sighting)
		return nil
	case *schema.Command_ComeBack:
		return l.comeBack(WorkerID(op.ComeBack))
	case *schema.Command_Vouch:
		return l.vouch(op.Vouch)
	case *schema.Command_Confirm:
		return l.confirm(WorkerID(op.Confirm))
	case *schema.Command_Recall:
		return l.recall(op.Recall)
	case *schema.Command_Checked:
		return l.noteChecked(op.Checked)
	case *schema.Command_Close:
		if j := l.Job(op.Close.Job); j != nil && j.Sealed() && l.RulesVersion() >= 4 {
			return l.closeVote(j, op.Close) // even if it is deleted, since others rest on it
		}
		return l.withJob(op.Close.Job, func(j *Job) error { return l.closeVote(j, op.Close) })
	}
	panic(fmt.Sprintf("the ledger has no rule for the command %T", command.Op)) // schema.CheckCommand let it pass
}

// announce saves a job, and tells the caller of Apply that it has changed.
func (c *clerk) announce(j *Job) {
	c.saveJob(j)
	if !j.announced {
		j.announced, c.outcome.Changed = true, append(c.outcome.Changed, j)
	}
}

// SecretBytes is the size of the pool's secret.
const SecretBytes = 32

func (c *clerk) useSecret(secret []byte) error {
	if len(secret) != SecretBytes {
		return refuse("the pool's secret must have %d bytes", SecretBytes)
	}
	c.secret, _ = aes.NewCipher(secret) // fails only on a key of another size
	return nil
}
