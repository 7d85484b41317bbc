package gate

import (
	"net/http"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// MayRead reports that a job exists, and is an analyst's own or shared with them.
func MayRead(analyst string, j *ledger.Job) bool {
	return j != nil && j.State() != schema.State_STATE_DELETED &&
		(j.Order().Analyst == analyst || slices.Contains(j.Settings().SharedWith, analyst))
}

// NoSuchJob is also the answer for another's job, so that nobody learns which exist.
func NoSuchJob(name string) error {
	return refuse.With(http.StatusNotFound, "there is no job %.40q: `tidepool job list` shows yours", name)
}

// MayReadID is [MayRead] for a job's id, and [MayReadWhole] for a set's.
func MayReadID(l *ledger.Ledger, analyst string, id uint64) bool {
	return MayRead(analyst, l.Job(id)) || MayReadWhole(analyst, l.Set(id))
}

// MayReadWhole reports whether an analyst has the set itself, with its name and its report.
func MayReadWhole(analyst string, set *ledger.Set) bool {
	return set != nil && (set.Record().Analyst == analyst || slices.Contains(set.Record().Settings.SharedWith, analyst))
}

// MaySee is also true of one who has only some of its jobs. They are shown nothing but those.
func MaySee(analyst string, set *ledger.Set) bool {
	return MayReadWhole(analyst, set) || set != nil && slices.ContainsFunc(set.Jobs(), func(j *ledger.Job) bool { return MayRead(analyst, j) })
}

// CheckMayReadFiles refuses an analyst from whom the files of another's job have been taken back.
func CheckMayReadFiles(l *ledger.Ledger, analyst string, sources ...uint64) error {
	for _, id := range sources {
		if j := l.Job(id); j != nil && j.Order().Analyst != analyst && !MayRead(analyst, j) {
			return refuse.With(http.StatusForbidden, "it reads the files of job %s, which is no longer shared with you", ledger.JobName(id))
		}
	}
	return nil
}
