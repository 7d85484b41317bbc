package doctor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/operator"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

func checkCoordinators(coordinators []client.Coordinator, status replica.Status) client.Finding {
	var down, learning []string
	for _, c := range coordinators {
		if !c.Reachable {
			down = append(down, c.Name)
		} else if c.Role == operator.Learner || c.Behind {
			learning = append(learning, c.Name)
		}
	}
	for _, m := range status.Members {
		if m.Damage != "" && !slices.Contains(learning, m.Name) {
			learning = append(learning, m.Name)
		}
	}
	spare := (len(coordinators) - 1) / 2
	switch {
	case status.Lost != "":
		return finding(client.Problem, "coordinators", "%s", status.Lost)
	case status.Stray != "":
		return finding(client.Problem, "coordinators", "%s is up, but on data from before a restore, or from a restore that the pool does not use: "+
			"move its data folder away, so that it rejoins, but keep it. If the pool lacks later work, restore from that folder", status.Stray)
	case len(down) > 0:
		return finding(client.Problem, "coordinators", "the leader does not hear from %s: start or replace it", strings.Join(down, ", "))
	case len(learning) > 0:
		return finding(client.Warning, "coordinators", "%s is catching up: stop no other until it has", strings.Join(learning, ", "))
	case spare == 0:
		return finding(client.Warning, "coordinators", "with %d, the pool stops if one does: run 3 or 5", len(coordinators))
	}
	return finding(client.Fine, "coordinators", "all %d are up, and any %d may fail", len(coordinators), spare)
}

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

// checkKeys finds a replacement of keys that has stopped half-way. own is the leader's name.
func checkKeys(nodes []client.NodeKeys, own string, keys pki.History) client.Finding {
	var ownKeys string
	var others []string
	if i := slices.IndexFunc(nodes, func(n client.NodeKeys) bool { return n.Name == own }); i >= 0 {
		ownKeys = nodes[i].Keys
	}
	for _, node := range nodes {
		if node.Keys != "" && node.Keys != ownKeys && !slices.Contains(others, node.Name) {
			others = append(others, node.Name)
		}
	}
	switch {
	case len(others) > 0:
		return finding(client.Warning, "keys", "the keys of %s are from another step of `tidepool replace-keys` than %s's: copy each host's keys again, and restart its node",
			strings.Join(others, ", "), own)
	case len(keys) > 1 && keys[len(keys)-2].Until.IsZero():
		return finding(client.Warning, "keys", "the old keys still count: run `tidepool replace-keys --finish`, copy each host's keys again, and restart its node")
	}
	return finding(client.Fine, "keys", "every node that the leader hears has the same keys, and no older ones count")
}
