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
	// BucketFolder is the one that this pool uses. Only the leader, which looks after it, names it.
	BucketFolder string `json:"bucket_folder,omitempty"`
	// Trouble says why its last write of an object failed, unless that was for want of room.
	Trouble string `json:"trouble,omitempty"`
}

// Report returns this coordinator's.
func (s *Store) Report() Report {
	report := Report{Name: s.Name, InBucket: s.Bucket != nil}
	report.Space, _ = s.Folder.Space() // zero then
	if s.Bucket != nil && s.inCharge() {
		report.BucketFolder = s.Bucket.folder() // before the counts, or those of the last folder could pass for its own
	}
	if s.inCharge() {
		report.Counts = s.Inventory.Counts()
	}
	if !s.Group().Leading {
		report.Lost = 0 // it may lag, and seek what the others have rightly deleted
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.trouble != nil && !errors.Is(s.trouble, ErrFull) {
		report.Trouble = s.trouble.Error()
	}
	return report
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

// gatherReports asks all at once. One that is silent holds the next round up, but not the others' answers.
func (s *Store) gatherReports(ctx context.Context) {
	const patience = 2 * time.Second
	ctx, stop := context.WithTimeout(ctx, patience)
	defer stop()
	var askers sync.WaitGroup
	for _, member := range s.Group().Members {
		askers.Go(func() {
			report, err := s.reportOf(ctx, member)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.reports[member.Name] = report
			if err != nil {
				delete(s.reports, member.Name)
			}
		})
	}
	askers.Wait()
}

func (s *Store) reportOf(ctx context.Context, member Member) (Report, error) {
	if member.Name == s.Name {
		return s.Report(), nil
	}
	return s.remote(member).report(ctx)
}
