package ledger

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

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
	err := l.admitSender(command.Sender)
	if err == nil {
		err = l.carryOutOnce(command)
	}
	l.finishReviews()
	if l.newDispute {
		l.newDispute = false
		l.failDisputed()
	}
	l.tidy()
	l.settleCharges()
	l.startIndexIfDue()
	l.reviewChanged()
	if err == nil && command.Actor != "" && !l.outcome.Repeated {
		l.audit(command)
	}
	l.outcome.Err = err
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
	case *schema.Command_HeartbeatMs:
		l.pool.HeartbeatMs = op.HeartbeatMs
	case *schema.Command_OldestAgent:
		l.pool.OldestAgent = op.OldestAgent
	case *schema.Command_ChecksOff:
		l.pool.ChecksOff = op.ChecksOff
	case *schema.Command_PutAccount:
		return l.putAccount(op.PutAccount)
	case *schema.Command_SignOut:
		l.signOut(op.SignOut)
	case *schema.Command_PutInvitation:
		return l.putInvitation(op.PutInvitation)
	case *schema.Command_RaiseRules:
		l.raiseRules(op.RaiseRules)
	case *schema.Command_Recount:
		l.goOnRecounting()
	case *schema.Command_KeeperFault:
		l.noteKeeperFault(op.KeeperFault)
	case *schema.Command_Note, *schema.Command_Compare, *schema.Command_AskForPages:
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
		l.raiseFloor(command.Sender, op.ObjectFloor)
		return nil
	case *schema.Command_SetCells:
		return l.setCells(op.SetCells)
	case *schema.Command_Refer, *schema.Command_Widen, *schema.Command_Searched, *schema.Command_DecideRoom:
		return l.carryOutForCell(command)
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
	case *schema.Command_Configure:
		return l.withJobOrSet(op.Configure.Job, func(j *Job) error { return l.configure(j, op.Configure) }, func(s *Set) error { return l.configureSet(s, op.Configure) })
	case *schema.Command_Cancel:
		return l.withJobOrSet(op.Cancel, l.cancel, l.cancelSet)
	case *schema.Command_Stop:
		return l.withJob(op.Stop.Job, func(j *Job) error { return l.stop(j, op.Stop) })
	case *schema.Command_Delete:
		return l.withJobOrSet(op.Delete, l.delete, l.deleteSet)
	case *schema.Command_Seal:
		return l.withJobOrSet(op.Seal, l.raiseAssurance, l.sealSet)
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
	case *schema.Command_ComeBack:
		return l.comeBack(WorkerID(op.ComeBack))
	case *schema.Command_Vouch:
		return l.vouch(op.Vouch)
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
