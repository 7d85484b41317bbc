package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// checkRules shows how far an upgrade has come.
func checkRules(l *ledger.Ledger, coordinators []client.Coordinator) client.Finding {
	newest := uint32(schema.Version)
	for _, c := range coordinators {
		newest = max(newest, c.Rules)
	}
	var behind []string
	for _, c := range coordinators {
		if c.Rules < newest {
			behind = append(behind, c.Name)
		}
	}
	switch version := l.RulesVersion(); {
	case version == newest:
		return finding(client.Fine, "rules", "version %d is in force", version)
	case len(behind) == 0:
		return finding(client.Warning, "rules", "version %d is in force, and version %d is about to start", version, newest)
	default:
		return finding(client.Warning, "rules", "version %d is in force: version %d starts once every coordinator is up and upgraded, so upgrade or start %s",
			version, newest, strings.Join(behind, ", "))
	}
}

// checkStates reports a coordinator whose digest was not the others'.
func checkStates(status replica.Status) client.Finding {
	if at := slices.IndexFunc(status.Members, func(m replica.Member) bool { return m.Differences > 0 }); at >= 0 {
		return finding(client.Problem, "state", "the state of %s differed from the others', so it serves no clients: "+
			"read its log, check its program and its memory, and restart it", status.Members[at].Name)
	}
	if at := slices.IndexFunc(status.Members, func(m replica.Member) bool { return m.Disagrees }); at >= 0 {
		return finding(client.Problem, "state", "the states of %s and %s differ, and no majority shows which is right: start every coordinator. "+
			"If all differ, restore the pool from the leader's data folder, and replay its newest results",
			status.Name, status.Members[at].Name)
	}
	return finding(client.Fine, "state", "no coordinator's state has been found to differ")
}

// checkArithmetic names the servers that have lately got a value wrong.
func checkArithmetic(l *ledger.Ledger, health *coordinator.Health) client.Finding {
	if health.Disagreement {
		return finding(client.Problem, "arithmetic", "jobs wait, since no two servers agree on a sum: start every coordinator, so that a third can show which has faulty memory")
	}
	var faults []string
	for _, f := range l.RecentKeeperFaults(time.Now().Unix()) {
		faults = append(faults, fmt.Sprintf("%s was overruled at %s (%s; %d in all)", f.Keeper, time.Unix(f.Time, 0).UTC().Format(time.RFC3339), f.What, f.Count))
	}
	if len(faults) > 0 {
		return finding(client.Warning, "arithmetic", "%s. No result is affected, but test its memory, or replace the machine", strings.Join(faults, "; "))
	}
	return finding(client.Fine, "arithmetic", "no server has got a value wrong in the last week")
}
