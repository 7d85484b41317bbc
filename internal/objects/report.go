package objects

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A Report is how one coordinator's storage stands.
type Report struct {
	Name string `json:"name"`
	// Space is that of its data folder's disk. It is zero if that cannot be measured.
	Space
	Counts
	InBucket bool `json:"in_bucket,omitempty"`
	// Bucket is its host, name and prefix.
	Bucket string `json:"bucket,omitempty"`
	// BucketFolder is the one that this pool uses. Only [Store.Inspect] gives it, once it has listed that folder.
	BucketFolder string `json:"-"`
	// Trouble says why its shelf last failed, unless that was for want of room.
	Trouble string `json:"trouble,omitempty"`
	// PinnedBelow asks the others to delete no object with a lower stamp, since it is writing a backup.
	PinnedBelow uint64 `json:"pinned_below,omitempty"`
}

// Report returns this coordinator's.
func (s *Store) Report() Report {
	report := Report{Name: s.Name, InBucket: s.Bucket != nil, Trouble: s.describeTrouble(), PinnedBelow: s.pinnedBelow()}
	report.Space, _ = s.Folder.Space() // zero then
	if s.Bucket != nil {
		report.Bucket = s.Bucket.location()
	}
	if s.inCharge() {
		report.Counts = s.Inventory.Counts()
	}
	if !s.Group().Leading {
		report.Lost = 0 // it may lag, and seek what the others have rightly deleted
	}
	return report
}

// Inspect is for the leader. It lists the bucket, if there is one, and asks every coordinator afresh. It also names those that do not answer.
func (s *Store) Inspect(ctx context.Context) (reports []Report, silent []string) {
	var folder string
	if s.Bucket != nil && !errors.Is(s.reach(ctx), context.DeadlineExceeded) { // or a listing would hang, behind the one that hangs already
		before, err := s.Bucket.folder(), s.survey(ctx)
		if s.noteTrouble(listing, err); err == nil {
			folder = before
		}
	}
	for _, answer := range s.askAll(ctx) {
		if answer.err != nil {
			silent = append(silent, answer.Name)
			continue
		}
		if answer.Name == s.Name && folder != "" && folder == s.Bucket.folder() && s.inCharge() {
			answer.BucketFolder = folder
		}
		reports = append(reports, answer.Report)
	}
	return reports, silent
}

// Reports returns those of the coordinators that answered when last asked, this one included.
func (s *Store) Reports() []Report {
	var reports []Report
	members := s.Group().Members
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, member := range members {
		if report, ok := s.reports[member.Name]; ok {
			reports = append(reports, report)
		}
	}
	return reports
}

func (s *Store) gatherReports(ctx context.Context) {
	s.askAll(ctx)
	s.heedPins()
}

type answer struct {
	Report
	err error
}

// askAll asks all at once. One that is silent holds the caller up, but not the others' answers in [Store.Reports].
func (s *Store) askAll(ctx context.Context) []answer {
	const patience = 2 * time.Second
	asking, stop := context.WithTimeout(ctx, patience)
	defer stop()
	var askers sync.WaitGroup
	group := s.Group()
	members := group.Members
	answers := make([]answer, len(members))
	for i, member := range members {
		askers.Go(func() {
			report, err := s.reportOf(asking, member)
			report.Name = member.Name
			answers[i] = answer{report, err}
			s.mu.Lock()
			defer s.mu.Unlock()
			if err == nil {
				s.reports[member.Name], s.buckets[member.Name] = report, report.Bucket
			} else if ctx.Err() == nil {
				delete(s.reports, member.Name)
			}
		})
	}
	if askers.Wait(); ctx.Err() == nil {
		s.countStorers(group, answers)
	}
	return answers
}

func (s *Store) reportOf(ctx context.Context, member Member) (Report, error) {
	if member.Name == s.Name {
		return s.Report(), nil
	}
	return s.remote(member).report(ctx)
}
