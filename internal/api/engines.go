package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// checkEngines names the engines that have lately been found to get a kernel wrong.
func checkEngines(l *ledger.Ledger, date time.Time) client.Finding {
	const shown = 3
	faults := l.EngineFaults(date.Unix())
	if len(faults) == 0 {
		return finding(client.Fine, "engines", "none has been found to get a kernel wrong in the last month")
	}
	var texts []string
	for _, fault := range slices.Backward(faults[max(len(faults)-shown, 0):]) {
		texts = append(texts, describeEngineFault(l, fault))
	}
	if len(faults) > shown {
		texts = append(texts, fmt.Sprintf("there are %d earlier faults", len(faults)-shown))
	}
	return finding(client.Warning, "engines", "%s. For a month, such a kernel's jobs take no votes from that engine. Please report the fault",
		strings.Join(texts, "; "))
}

func describeEngineFault(l *ledger.Ledger, fault *schema.EngineFault) string {
	engine := quorum.Engine(fault.Engine)
	text := fmt.Sprintf("%v is faulty: on %v of job %s it repeats an answer that the interpreter contradicts",
		engine, ledger.SpanOf(&schema.Vote{Start: fault.Start, Level: fault.Level}), ledger.JobName(fault.Job))
	if earlier := l.SealsRestingOn(fault.Kernel, engine); earlier > 0 {
		text += fmt.Sprintf(", and %d earlier seals of that kernel may rest on it: the pool checks every shard of those on another engine, as `tidepool status` shows", earlier)
	}
	return text
}

func viewSecondEngine(j *ledger.Job) *client.SecondEngine {
	view := client.SecondEngine{}
	for _, e := range quorum.Engines() {
		if j.FaultyEngines().Has(e) {
			view.Faulty = append(view.Faulty, e.String())
		}
	}
	if view.Confirmed, view.Left = j.SecondEngineShards(); j.RunsAgainWhole() || j.Dispute() != nil {
		view.Left = 0
	}
	if view.Confirmed+view.Left == 0 && view.Faulty == nil {
		return nil
	}
	return &view
}
