package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// Options are an operator's choices for a restore.
type Options struct {
	// OperatorToken is the one token that the restored pool has. It is for an account that the restore adds, and by default is random.
	OperatorToken string
	// AcceptLoss lets the restore go on though it is not whole.
	AcceptLoss bool
}

func (o Options) operator() *schema.Account {
	hash := contract.HashOf([]byte(o.OperatorToken))
	return &schema.Account{Name: time.Now().UTC().Format("restore-20060102-150405"), Role: schema.Role_ROLE_OPERATOR, TokenHash: hash[:]}
}

// Restored says what a restore was made of, and what it lacks.
type Restored struct {
	// From is the source that had the newest ledger.
	From string `json:"from"`
	// Losses are what only [Options.AcceptLoss] lets a restore go on without.
	Losses []string `json:"losses,omitempty"`
	// Jobs lack a kernel, an input, a report, a result or their votes.
	Jobs []Job `json:"incomplete_jobs,omitempty"`
	// Token is that of the restored pool's operator.
	Token string `json:"-"`
}

// A Job is one, or a set, that a restore does not bring back whole.
type Job struct {
	ID      string `json:"job"`
	Analyst string `json:"analyst"`
}

// ErrNotWhole refuses a restore that lacks something which its sources show that the pool had.
var ErrNotWhole = errors.New("it would not be whole")

// Restore fills a stopped coordinator's empty data folder from backup files and surviving data folders.
// It takes the newest ledger among them, and each object that the ledger names from any that has a sound copy.
func Restore(ctx context.Context, config coordinator.Config, paths []string, options Options) (Restored, error) {
	options.OperatorToken = cmp.Or(options.OperatorToken, rand.Text())
	r := restoration{config: config, options: options}
	for _, path := range paths {
		s, err := openSource(config.Replica, path)
		if err != nil {
			return Restored{}, err
		}
		defer s.close()
		r.sources, r.ledgers = append(r.sources, s), append(r.ledgers, s.Source)
	}
	member := config.Replica
	member.RestoreRest = func(draft replica.Draft) error { return r.complete(ctx, draft) }
	for {
		var err error
		if r.newest, err = replica.Newest(r.ledgers...); err != nil {
			return Restored{}, err
		}
		r.Restored = describe(r.newest)
		r.Token = options.OperatorToken
		if err := replica.Restore(member, r.newest, coordinator.RestoreEntry(options.operator())); !errors.Is(err, errChooseAgain) {
			return r.Restored, err
		}
	}
}

// errChooseAgain ends a try that has learnt something against its store. Damage shows only once a store is read.
var errChooseAgain = errors.New("another store may be better")

// A restoration is one run of [Restore].
type restoration struct {
	Restored
	config  coordinator.Config
	options Options
	sources []*source
	ledgers []*replica.Source
	newest  replica.Salvage
}

func (r *Restored) lose(format string, args ...any) {
	r.Losses = append(r.Losses, fmt.Sprintf(format, args...))
}

func describe(newest replica.Salvage) Restored {
	r := Restored{From: newest.Log.Path}
	for _, s := range newest.Unranked {
		r.lose("%s may have had later changes than any that can be read: %v.", s.Path, s.Damage())
	}
	for _, s := range newest.Parted {
		r.lose("%s has changes that %s may lack: it is of another pool, or a restore or a rollback has parted the two. "+
			"Name the one that is to count first, and leave the other out.", s.Path, r.From)
	}
	for _, s := range newest.Newer {
		r.lose("%s has later changes, but they cannot be used: %v.", s.Path, cmp.Or(s.Damage(), errors.New("its log continues no store")))
	}
	return r
}

// complete gives a draft all else that its ledger needs, or says what it lacks.
func (r *restoration) complete(ctx context.Context, draft replica.Draft) error {
	store := r.newest.Store
	var l *ledger.Ledger
	harm, err := r.fillGaps(draft)
	if err == nil {
		l, err = applyLog(draft, &harm)
	}
	if err != nil {
		store.Unusable = fmt.Errorf("%s: %w", store.Path, err)
		return errChooseAgain
	}
	store.Lossy = !harm.IsNone()
	if best, _ := replica.Newest(r.ledgers...); best.Store != store {
		return errChooseAgain
	}
	if store.Lossy {
		if err := draft.Disown(); err != nil {
			return err
		}
	}
	in, err := newIntake(r.config, l)
	if err != nil {
		return err
	}
	if in.bucket != nil {
		in.bucket = in.bucket.ForRestore(draft.Group)
	}
	if err = r.takeAll(ctx, in, l, harm); err != nil && in.bucket != nil {
		if left := in.bucket.Empty(ctx); left != nil {
			slog.Warn("the bucket may still have the copies that this restore has made", "error", left)
		}
	}
	return err
}

// applyLog ends the log at its first doubt. Entries name a machine by its place in the order of joining, so if a
// joining went otherwise for lack of a record, every later vote and ban of a new machine would go to another.
func applyLog(draft replica.Draft, harm *ledger.Harm) (*ledger.Ledger, error) {
	end := len(draft.Entries)
	if harm.Joinings {
		end = coordinator.FirstJoining(draft.Entries)
	}
	l, refused, err := coordinator.LedgerAfter(draft, draft.Applied, draft.Entries[:end])
	if err != nil {
		return nil, err
	}
	err = ledger.Reading(func() { coordinator.NoteGivenUp(&refused, l, draft.Entries[end:]) })
	if len(harm.Records) > 0 { // for lack of which a command that was confirmed may now be refused
		harm.Jobs, harm.Undone, harm.LastEntries = append(harm.Jobs, refused.Jobs...), refused.Endings, len(draft.Entries)-end
	}
	draft.EndLogAt(end)
	return l, err
}

func (r *restoration) takeAll(ctx context.Context, in *intake, l *ledger.Ledger, harm ledger.Harm) (err error) {
	if unreadable := ledger.Reading(func() { err = r.gatherObjects(ctx, in, l, harm) }); unreadable != nil || err != nil {
		return cmp.Or(unreadable, err)
	}
	r.nameLostRecords(l, harm)
	if len(r.Losses) > 0 && !r.options.AcceptLoss {
		return fmt.Errorf("%w. %s", ErrNotWhole, strings.Join(r.Losses, " "))
	}
	return nil
}

func (r *restoration) gatherObjects(ctx context.Context, in *intake, l *ledger.Ledger, harm ledger.Harm) error {
	for _, s := range r.sources {
		if err := s.giveTo(ctx, in); err != nil {
			return fmt.Errorf("%s: %w", s.Path, err)
		}
	}
	unread := in.searchBucket(ctx)
	if err := in.repack(ctx, l, r.sources); err != nil {
		return err
	}
	for _, s := range r.sources {
		if err := s.searchRemnants(ctx, in); err != nil {
			return err
		}
	}
	if unread == nil {
		unread = in.findMovedFiles(ctx, l)
	}
	if len(in.interim) > 0 && unread == nil {
		slog.Warn("some values of unfinished jobs were not found or do not fit, so their shards will run again", "objects", len(in.interim))
	}
	switch lacking := l.JobsNeeding(in.lasting, harm.Spoilt); {
	case len(lacking) == 0: // an upload that no job uses is sent again when one does
	case unread != nil:
		r.lose("The bucket cannot be read (%v), so nothing shows that it has the files or results of %s.", unread, r.name(lacking))
	case in.bucket != nil:
		r.lose("Neither the bucket nor a source has a sound copy of some files or results of %s.", r.name(lacking))
	default:
		r.lose("No sound copy was found of some files or results of %s.", r.name(lacking))
	}
	return nil
}

func (r *restoration) nameLostRecords(l *ledger.Ledger, harm ledger.Harm) {
	if len(harm.Unvoted) > 0 {
		r.lose("No sound copy was found of the votes of %s. One that has its result keeps that, but is never checked again. Any other loses its work.", r.name(harm.Unvoted))
	}
	if len(harm.Records) > 0 {
		r.lose("Records of some %s may be lost, or are as an earlier source had them. "+
			"Such a machine must join again, unless you ban it anew.", strings.Join(harm.Records, ", "))
	}
	if harm.LastEntries > 0 {
		r.lose("The last %d entries of the log are given up, from one in which a machine joins, since their votes and bans could go to other machines.", harm.LastEntries)
	}
	if len(harm.Jobs) > 0 {
		r.lose("Nothing is left of %s.", r.name(harm.Jobs))
	}
	if len(harm.Undone) > 0 {
		r.lose("The last result, stop, cancellation or deletion may be undone for %s. Those may run again.", r.name(harm.Undone))
	}
	if harm.Audit {
		r.lose("The audit log may lack some entries.")
	}
	for _, s := range r.newest.Newer {
		var later []ledger.Loss
		s.EachSoundRecord(func(key, value []byte) {
			if job, isJob := ledger.JobIn(key, value); isJob && l.Job(job.ID) == nil {
				later = append(later, job)
			}
		})
		if len(later) > 0 {
			r.lose("Among the changes in %s are %s.", s.Path, r.name(later))
		}
	}
}

// name also adds the jobs to those that are not whole.
func (r *Restored) name(losses []ledger.Loss) string {
	var names []string
	earlier := r.Jobs
	for _, loss := range losses {
		j := Job{ID: ledger.JobName(loss.ID), Analyst: loss.Analyst}
		if names = append(names, fmt.Sprintf("%s (%s)", j.ID, j.Analyst)); !slices.Contains(earlier, j) {
			r.Jobs = append(r.Jobs, j)
		}
	}
	return "these jobs: " + strings.Join(names, ", ")
}
