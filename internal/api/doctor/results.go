package doctor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/show"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// disputeWarning is how long a dispute stays a warning if its job is deleted, which recalls no export.
const disputeWarning = 90 * 24 * time.Hour

func checkResults(l *ledger.Ledger, postponedRechecks int) client.Finding {
	disputed := l.DisputedJobs()
	if at := slices.IndexFunc(disputed, func(j *ledger.Job) bool { return !j.Deleted() }); at >= 0 {
		j := disputed[at]
		return finding(client.Problem, "results", "job %s of %s is disputed: it should be submitted again, and then deleted", ledger.JobName(j.ID()), j.Order().Analyst)
	}
	if objections := describeObjections(l); objections != "" {
		return finding(client.Problem, "results", "%s", objections)
	}
	for _, j := range slices.Backward(disputed) {
		if time.Since(show.Time(j.Dispute().Time)) < disputeWarning {
			return finding(client.Warning, "results", "job %s of %s was disputed, and is deleted: whoever was given its result must be told",
				ledger.JobName(j.ID()), j.Order().Analyst)
		}
	}
	if postponedRechecks > 0 {
		return finding(client.Warning, "results", "%d old jobs wait to be checked again after a catch or ban, behind others: "+
			"if that lasts, those lack machines, such as a vouched one or a group's", postponedRechecks)
	}
	sealed := l.JobCounts().InState[schema.State_STATE_SEALED]
	if len(disputed) > 0 {
		return finding(client.Fine, "results", "%d sealed, and none is disputed; the audit log has %d earlier disputes", sealed, len(disputed))
	}
	return finding(client.Fine, "results", "%d sealed, and none is disputed", sealed)
}

// describeObjections names a vouched machine that volunteers have contradicted in sealed jobs, if there is one.
func describeObjections(l *ledger.Ledger) string {
	for _, w := range l.VouchedWorkers() {
		if len(w.Objections()) == 0 || w.Banned() {
			continue
		}
		var places []string
		for _, o := range w.Objections() {
			places = append(places, fmt.Sprintf("job %s near shard %d", ledger.JobName(o.Job), o.Start))
		}
		return fmt.Sprintf("several owners agree on another answer than vouched worker %[1]d has sealed, in %[2]s. Replay that on another machine. "+
			"If the hash differs, run `tidepool worker ban %[1]d`. If not, `tidepool worker vouch %[1]d` clears this", w.Number(), strings.Join(places, ", and "))
	}
	return ""
}
