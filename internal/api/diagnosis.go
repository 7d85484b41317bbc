package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// manyCaught is ten times the share of liars that a fleet is expected to have.
const manyCaught = 0.02

func (s *server) getDiagnosis(c *call) (any, error) {
	defer c.showLife()()
	var stores storeReports
	var inspecting sync.WaitGroup
	inspecting.Go(func() { stores.reports, stores.silent = s.node.Objects().Inspect(c.Context()) })
	var otherClocks map[string]replica.ClockReading
	inspecting.Go(func() { otherClocks = s.otherClocks(c.Context()) })
	status := s.node.Replica().RollCall(c.Context())
	inspecting.Wait()
	stores.members = status.Members
	coordinators, health := viewCoordinators(status), s.node.Health()
	keys := checkKeys(s.nodeKeys(), status.Name, s.Keys)
	gateways, clocks := s.heardGateways(), checkClocks(status, otherClocks, time.Now(), s.node.Date())
	thin, troubles := s.node.GatewayTroubles()
	slices.Sort(thin)
	fleet, fleetErr := s.readFleet()
	jobs, jobsErr := s.checkJobs()
	owners, ownersErr := s.owners.get(s, "", s.largestOwners)
	if err := cmp.Or(fleetErr, jobsErr, ownersErr); err != nil {
		return nil, err
	}
	return readBoth(s, func(l *ledger.Ledger, d *dispatch.Dispatcher) (any, error) {
		load := d.Load()
		return client.Diagnosis{Date: s.node.Date().UTC(), Findings: []client.Finding{
			s.checkHalt(l), checkCoordinators(coordinators, status), checkGateways(l, gateways, thin, troubles), checkRules(l, coordinators), checkStates(status), clocks, keys,
			checkArithmetic(l, health, s.node.Date()), checkStores(health, stores), checkProgress(health), checkFleet(fleet, owners, load), checkTrust(l, fleet), jobs,
			checkEngines(l, s.node.Date()), checkResults(l, d.PostponedRechecks()), checkLimit(load, health, thin),
		}}, nil
	})
}

func finding(severity client.Severity, subject, format string, args ...any) client.Finding {
	return client.Finding{Severity: severity, Subject: subject, Message: fmt.Sprintf(format, args...)}
}

func (s *server) checkHalt(l *ledger.Ledger) client.Finding {
	if halted := l.Pool().Halted; halted != "" {
		return finding(client.Problem, "ledger", "the pool has halted: %s", halted)
	}
	if lapsed := describeLapsed(l); lapsed != "" {
		return finding(client.Warning, "ledger", "a restore or a rollback has ended %s", lapsed)
	}
	return finding(client.Fine, "ledger", "no client has shown a receipt for anything that the pool lacks")
}

func checkCoordinators(coordinators []client.Coordinator, status replica.Status) client.Finding {
	var down, learning []string
	for _, c := range coordinators {
		if !c.Reachable {
			down = append(down, c.Name)
		} else if c.Role == learner || c.Behind {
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

func checkTrust(l *ledger.Ledger, fleet client.Fleet) client.Finding {
	if l.Noisy() {
		return finding(client.Warning, "trust", "so many workers are wrong now and then that every block takes at least three votes: "+
			"look for a cause that they share, by their slips in `tidepool worker list --json`")
	}
	caught := fleet.Standings[client.Caught]
	if float64(caught) > manyCaught*float64(fleet.Enrolled) {
		return finding(client.Warning, "trust", "%d of %d workers are caught: look for a shared owner or platform in `tidepool worker list --standing caught`", caught, fleet.Enrolled)
	}
	return finding(client.Fine, "trust", "%d trusted, %d caught, %d banned", fleet.Standings[client.Trusted], caught, fleet.Standings[client.Banned])
}

func (s *server) checkJobs() (client.Finding, error) {
	running, waits := 0, ""
	err := s.node.WalkJobs(func(j *ledger.Job, d *dispatch.Dispatcher) bool {
		if stateOf(j) == client.Running {
			running++
			if why := d.Waiting(j.ID()); why != "" {
				waits = fmt.Sprintf("a job of %s waits: %s", j.Order().Analyst, why)
			}
		}
		return waits == ""
	})
	if waits != "" {
		return finding(client.Warning, "jobs", "%s", waits), err
	}
	return finding(client.Fine, "jobs", "%d running, and none waits", running), err
}

// disputeWarning is how long a dispute stays a warning if its job is deleted, which recalls no export.
const disputeWarning = 90 * 24 * time.Hour

func checkResults(l *ledger.Ledger, postponedRechecks int) client.Finding {
	disputed := l.DisputedJobs()
	if at := slices.IndexFunc(disputed, func(j *ledger.Job) bool { return !j.Deleted() }); at >= 0 {
		j := disputed[at]
		return finding(client.Problem, "results", "job %s of %s is disputed: it should be submitted again, and then deleted%s",
			ledger.JobName(j.ID()), j.Order().Analyst, describeDissenters(l, j))
	}
	if objections := describeObjections(l); objections != "" {
		return finding(client.Problem, "results", "%s", objections)
	}
	for _, j := range slices.Backward(disputed) {
		if time.Since(timeOf(j.Dispute().Time)).Abs() < disputeWarning {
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

func checkProgress(health *coordinator.Health) client.Finding {
	if health.Stall != "" {
		return finding(client.Problem, "progress", "%s: see the other findings, and the leader's log", health.Stall)
	}
	return finding(client.Fine, "progress", "no work stands still")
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
func checkArithmetic(l *ledger.Ledger, health *coordinator.Health, date time.Time) client.Finding {
	if health.Disagreement {
		return finding(client.Problem, "arithmetic", "jobs wait, since no two servers agree on a sum: start every coordinator, so that a third can show which has faulty memory")
	}
	var faults []string
	for _, f := range l.RecentKeeperFaults(date.Unix()) {
		faults = append(faults, fmt.Sprintf("%s was overruled at %s (%s; %d in all)", f.Keeper, time.Unix(f.Time, 0).UTC().Format(time.RFC3339), f.What, f.Count))
	}
	if len(faults) > 0 {
		return finding(client.Warning, "arithmetic", "%s. No result is affected, but test its memory, or replace the machine", strings.Join(faults, "; "))
	}
	return finding(client.Fine, "arithmetic", "no server has got a value wrong in the last week")
}
