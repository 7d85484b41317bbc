package api

import (
	"fmt"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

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
