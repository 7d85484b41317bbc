package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// Options are an operator's choices for a restore.
type Options struct {
	// Added, if set, is an account that the restored pool also has.
	Added *schema.Account
	// AcceptLoss lets the restore go on though it is not whole.
	AcceptLoss bool
}

// Restored says what a restore was made of, and what it lacks.
type Restored struct {
	// From is the source that had the newest ledger.
	From string `json:"from"`
	// Notes are about sources that gave only objects.
	Notes []string `json:"notes,omitempty"`
	// Losses are what only [Options.AcceptLoss] lets a restore go on without.
	Losses []string `json:"losses,omitempty"`
	// Jobs lack a kernel, an input, a report or a result.
	Jobs []Job `json:"incomplete_jobs,omitempty"`
}

// A Job is one that a restore does not bring back whole.
type Job struct {
	ID      string `json:"job"`
	Analyst string `json:"analyst"`
}

// ErrNotWhole refuses a restore that lacks something which its sources show that the pool had.
var ErrNotWhole = errors.New("it would not be whole")

// Restore fills a stopped coordinator's empty data folder from backup files and surviving data folders.
// It takes the newest ledger among them, and each object that the ledger names from any that has a sound copy.
func Restore(ctx context.Context, config coordinator.Config, paths []string, options Options) (Restored, error) {
	var sources []source
	var ledgers []*replica.Source
	for _, path := range paths {
		s, err := openSource(config.Replica, path)
		if err != nil {
			return Restored{}, err
		}
		defer s.close()
		sources, ledgers = append(sources, s), append(ledgers, s.Source)
	}
	newest, err := replica.Newest(ledgers...)
	if err != nil {
		return Restored{}, err
	}
	restored, member := describe(newest), config.Replica
	member.RestoreRest = func(store replica.Reader, applied uint64, entries [][]byte) error {
		l, err := coordinator.LedgerAfter(store, applied, entries)
		if err == nil {
			err = restored.gatherObjects(ctx, config, l, sources)
		}
		if err == nil && len(restored.Losses) > 0 && !options.AcceptLoss {
			err = fmt.Errorf("%w. %s", ErrNotWhole, strings.Join(restored.Losses, " "))
		}
		return err
	}
	err = replica.Restore(member, newest, coordinator.RestoreEntries(options.Added)...)
	return restored, err
}

func describe(newest replica.Salvage) Restored {
	r := Restored{From: newest.Log.Path}
	for _, s := range newest.Unranked {
		r.Notes = append(r.Notes, fmt.Sprintf("%s gave only objects, and may be newer than %s: %v.", s.Path, r.From, s.Unusable))
	}
	for _, s := range newest.Parted {
		r.Losses = append(r.Losses, fmt.Sprintf("%s has changes that %s may lack: it is of another pool, or a restore or a rollback has parted the two. "+
			"Name the one that is to count first, and leave the other out.", s.Path, r.From))
	}
	if newer := newest.Newer; newer != nil {
		r.Losses = append(r.Losses, fmt.Sprintf("%s has later changes than %s, but they cannot be used: %v.", newer.Path, r.From, newer.Unusable))
	}
	return r
}

func (r *Restored) gatherObjects(ctx context.Context, config coordinator.Config, l *ledger.Ledger, sources []source) error {
	in, err := newIntake(config, l)
	if err != nil {
		return err
	}
	for _, s := range sources {
		if err := s.giveTo(ctx, in); err != nil {
			return fmt.Errorf("%s: %w", s.Path, err)
		}
	}
	unlisted := in.searchBucket(ctx)
	if len(in.interim) > 0 && unlisted == nil {
		slog.Warn("some values of unfinished jobs were not found or do not fit, so their shards will run again", "objects", len(in.interim))
	}
	for _, j := range l.JobsNeeding(in.lasting) {
		r.Jobs = append(r.Jobs, Job{ID: ledger.JobName(j.ID()), Analyst: j.Order().Analyst})
	}
	switch {
	case len(r.Jobs) == 0: // an upload that no job uses is sent again when one does
	case unlisted != nil:
		r.Losses = append(r.Losses, fmt.Sprintf("The bucket cannot be listed (%v), so nothing shows that it has the files or results of %s.", unlisted, nameJobs(r.Jobs)))
	case in.bucket != nil:
		r.Losses = append(r.Losses, fmt.Sprintf("Neither the bucket nor a source has all files and results of %s. "+
			"If a job's files were only moved when another job was deleted, the restored pool will find them.", nameJobs(r.Jobs)))
	default:
		r.Losses = append(r.Losses, fmt.Sprintf("No sound copy was found of some files or results of %s.", nameJobs(r.Jobs)))
	}
	return nil
}

func nameJobs(jobs []Job) string {
	var names []string
	for _, j := range jobs {
		names = append(names, fmt.Sprintf("%s (%s)", j.ID, j.Analyst))
	}
	return "these jobs: " + strings.Join(names, ", ")
}
