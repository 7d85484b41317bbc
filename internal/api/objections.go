package api

import (
	"fmt"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// describeObjections names a vouched machine that volunteers have contradicted in sealed jobs, if there is one.
func describeObjections(l *ledger.Ledger) string {
	for _, id := range l.Pool().ObjectedTo {
		w, clears := l.Worker(ledger.WorkerID(id)), "vouch"
		if w.Banned() {
			continue
		}
		if !w.Vouched() {
			clears = "unvouch"
		}
		var places []string
		for _, o := range w.Objections() {
			places = append(places, fmt.Sprintf("job %s near shard %d", ledger.JobName(o.Job), o.Start))
		}
		return fmt.Sprintf("several owners agree on another answer than vouched worker %[1]d has sealed, in %[2]s. Replay that on another machine. "+
			"If the hash differs, run `tidepool worker ban %[1]d`. If not, `tidepool worker %[3]s %[1]d` clears this", w.Number(), strings.Join(places, ", and "), clears)
	}
	return ""
}

// describeDissenters ends what is said of a disputed job, if bans could lift its dispute.
func describeDissenters(l *ledger.Ledger, j *ledger.Job) string {
	const most = 32
	var numbers []string
	contradicted := l.Job(j.Dispute().Job)
	ids := l.Dissenters(contradicted)
	for _, id := range ids[:min(len(ids), most)] {
		numbers = append(numbers, fmt.Sprint(l.Worker(id).Number()))
	}
	if len(numbers) == 0 {
		return ""
	}
	replay := "a replay"
	if contradicted.AvoidedEngines() != 0 { // one on the faulty engine would repeat a wrong seal
		replay += " with `--engine interpreter`"
	}
	return fmt.Sprintf(". If %s gives job %s its sealed hash, ban the workers who gave another answer instead: %s",
		replay, ledger.JobName(contradicted.ID()), strings.Join(numbers, ", "))
}
