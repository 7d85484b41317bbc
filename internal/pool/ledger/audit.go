package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// audit records who did what, for commands that an account asked for.
func (l *Ledger) audit(command *schema.Command) {
	if action := l.describe(command); action != "" {
		l.store.Set(auditKey(l.index), marshal(&schema.AuditEntry{Time: l.time, Actor: command.Actor, Action: action}))
		l.lastAudit = AuditMark{l.index, l.time}
		if l.recentAudits == nil {
			l.recentAudits = map[uint64]AuditMark{}
		}
		l.recentAudits[l.index%keptAudits] = l.lastAudit
		if l.changesRevocations(command) {
			l.lastRevocation = l.index
			l.revokedInHalt = l.pool.Halted != "" && (l.revokedInHalt || command.Actor != RepeatActor)
		}
	}
}

// An AuditMark names an entry of the audit log. Another history may reach the same index, but only at a later time.
type AuditMark struct {
	Index uint64
	Time  int64
}

// LastAudit returns the newest entry since the ledger was loaded, or zero.
func (c *clerk) LastAudit() AuditMark { return c.lastAudit }

// keptAudits is the most marks that a ledger remembers.
const keptAudits = 1 << 12

// AuditedLately spares most callers of [AuditMark.IsIn] a read of the store. If it is false, the store may still have the entry.
func (c *clerk) AuditedLately(m AuditMark) bool {
	return c.recentAudits[m.Index%keptAudits] == m
}

// LastAuditIn returns the newest entry in a store, or zero. A store is read only forward, so this halves the range.
func LastAuditIn(store Reader) (last AuditMark, err error) {
	errFound := errors.New("found")
	for step := uint64(1) << 62; step > 0; step /= 2 {
		var value []byte
		err := store.ScanFrom(AuditPrefix(), auditKey(last.Index+step), func(key, stored []byte) error {
			last.Index, value = serialIn(key), slices.Clone(stored)
			return errFound
		})
		if errors.Is(err, errFound) {
			var entry schema.AuditEntry
			err = entry.UnmarshalVT(value)
			last.Time = entry.Time
		}
		if err != nil {
			return AuditMark{}, err
		}
	}
	return last, nil
}

// IsIn reports whether a store has the entry. The key of one that the pool wrote by itself goes on after its index.
func (m AuditMark) IsIn(store Reader) (found bool, err error) {
	err = store.ScanFrom(auditKey(m.Index), auditKey(m.Index), func(_, stored []byte) error {
		var entry schema.AuditEntry
		err := entry.UnmarshalVT(stored)
		found = found || entry.Time == m.Time
		return err
	})
	return found, err
}

const submittedJob, stoppedAsJob = "submitted job ", " early, as job "

func (l *Ledger) describe(command *schema.Command) string {
	switch op := command.Op.(type) {
	case *schema.Command_Submit:
		return submittedJob + JobName(l.outcome.Job)
	case *schema.Command_SubmitVariants:
		if made := l.madeNow(l.Set(l.outcome.Job)); made != "" {
			return submittedJob + made
		}
		return "submitted " + l.nameOf(l.outcome.Job) + " again"
	case *schema.Command_Configure:
		fields := op.Configure.Fields
		if op.Configure.TimeoutMs != 0 {
			fields = append(slices.Clip(fields), "timeout")
		}
		return fmt.Sprintf("changed %s of %s", strings.Join(fields, ", "), l.nameOf(op.Configure.Job))
	case *schema.Command_Cancel:
		return "cancelled " + l.nameOf(op.Cancel)
	case *schema.Command_Stop:
		return "stopped job " + JobName(op.Stop.Job) + stoppedAsJob + JobName(l.outcome.Job)
	case *schema.Command_Delete:
		return "deleted " + l.nameOf(op.Delete)
	case *schema.Command_DeleteRuns:
		return fmt.Sprintf("deleted %s runs of %s", strings.ToLower(strings.TrimPrefix(op.DeleteRuns.Runs.String(), "RUNS_")), l.nameOf(op.DeleteRuns.Set))
	case *schema.Command_AskChecks:
		return "asked for the checks of " + l.nameOf(op.AskChecks)
	case *schema.Command_Uphold:
		return "upheld the seal of job " + JobName(op.Uphold)
	case *schema.Command_Seal:
		return "asked to seal " + l.nameOf(op.Seal)
	case *schema.Command_OpenSet:
		return "began " + l.nameOf(l.outcome.Job)
	case *schema.Command_StopSet:
		return l.describeStop(l.Set(op.StopSet.Set))
	case *schema.Command_PutAccount:
		if l.outcome.newToken && l.RulesVersion() >= 4 {
			return fmt.Sprintf("gave account %q a new token", op.PutAccount.Name)
		}
		return describeAccount(op.PutAccount)
	case *schema.Command_PutInvitation:
		if op.PutInvitation.Revoked {
			return fmt.Sprintf("revoked an invitation for %q", op.PutInvitation.Owner)
		}
		if op.PutInvitation.Vouched {
			return fmt.Sprintf("invited %q, and vouched for its machines", op.PutInvitation.Owner)
		}
		return fmt.Sprintf("invited %q", op.PutInvitation.Owner)
	case *schema.Command_Ban:
		if op.Ban.Banned {
			return "banned " + l.describeWorker(op.Ban.Worker)
		}
		return "lifted the ban on " + l.describeWorker(op.Ban.Worker)
	case *schema.Command_KeyBan:
		if op.KeyBan.Banned {
			return fmt.Sprintf("banned the key %x", op.KeyBan.PublicKey)
		}
		return fmt.Sprintf("lifted the ban on the key %x", op.KeyBan.PublicKey)
	case *schema.Command_Vouch:
		if op.Vouch.Vouched {
			return "vouched for " + l.describeWorker(op.Vouch.Worker)
		}
		return "stopped vouching for " + l.describeWorker(op.Vouch.Worker)
	case *schema.Command_Confirm:
		return "confirmed the earlier rights of " + l.describeWorker(op.Confirm)
	case *schema.Command_EndRights:
		return fmt.Sprintf("ended every token, invitation, share, pardon, vouching and place in a group, and gave operator %q a token", op.EndRights.Name)
	case *schema.Command_NewEpoch:
		return fmt.Sprintf("raised the epoch to %d", l.pool.Epoch)
	case *schema.Command_RaiseRules:
		return fmt.Sprintf("raised the rules to version %d", op.RaiseRules)
	case *schema.Command_Halt:
		return "halted the pool: " + op.Halt
	case *schema.Command_RevokeGateway:
		return "revoked gateway " + op.RevokeGateway
	case *schema.Command_Carry:
		if l.RulesVersion() > stampRules {
			return "noted the revoked invitations of another state of the pool"
		}
		return "noted the tokens and revoked invitations of another state of the pool"
	case *schema.Command_SetTerms:
		return "set its machines' terms to " + op.SetTerms
	case *schema.Command_HeartbeatMs:
		return fmt.Sprintf("set the heartbeat to %d ms", op.HeartbeatMs)
	case *schema.Command_OldestAgent:
		return fmt.Sprintf("set the oldest agent to %q", op.OldestAgent)
	case *schema.Command_ChecksOff:
		if op.ChecksOff {
			return "turned idle machines' checks of sealed jobs off"
		}
		return "turned idle machines' checks of sealed jobs on"
	case *schema.Command_KeeperFault:
		return fmt.Sprintf("overruled %s: %s", op.KeeperFault.Keeper, op.KeeperFault.What)
	case *schema.Command_Note:
		return op.Note
	}
	return ""
}

func (book *jobBook) describeStop(s *Set) string {
	if made := book.madeNow(s); made != "" && book.RulesVersion() >= 6 {
		return "stopped " + book.nameOf(s.ID()) + stoppedAsJob + made
	}
	return "stopped " + book.nameOf(s.ID()) + " early"
}

// madeNow names the members that the command has made, so that a restore can if it loses their records.
func (book *jobBook) madeNow(s *Set) string {
	var made []string
	for _, j := range s.jobs {
		if j.LogIndex() == book.index {
			made = append(made, JobName(j.ID()))
		}
	}
	return strings.Join(made, ", job ")
}

// nameOf is for the id in a command that was carried out. A job's record outlives its deletion, and a set's does not.
func (book *jobBook) nameOf(id uint64) string {
	if book.Job(id) != nil {
		return "job " + JobName(id)
	}
	return "set " + JobName(id)
}

func (book *workerBook) describeWorker(id uint32) string {
	if w := book.Worker(WorkerID(id)); book.RulesVersion() >= 4 {
		return fmt.Sprintf("worker %d, whose key is %x", w.Number(), w.PublicKey())
	}
	return fmt.Sprintf("worker %d", id)
}

func describeAccount(account *schema.Account) string {
	if len(account.TokenHash) == 0 {
		return fmt.Sprintf("revoked account %q", account.Name)
	}
	if account.Role == schema.Role_ROLE_OFFICE {
		return fmt.Sprintf("set account %q: office of %q", account.Name, account.Owner)
	}
	role := "analyst"
	if account.Role == schema.Role_ROLE_OPERATOR {
		role = "operator"
	}
	action := fmt.Sprintf("set account %q: %s, share %g", account.Name, role, ShareOf(account))
	if account.QuotaBytes > 0 {
		action += fmt.Sprintf(", quota %d bytes", account.QuotaBytes)
	}
	return action
}
