// Package doctor answers `tidepool doctor`. It gathers what the leader can learn of the pool, and gives one finding on each subject.
// A finding that is not fine says what the operator should do.
package doctor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/operator"
	"github.com/tidepool-compute/tidepool/internal/api/show"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// A Server is safe for concurrent use.
type Server struct {
	node     *coordinator.Coordinator
	gate     *gate.Gate
	operator *operator.Server
	keys     pki.History
}

// New returns the server of one coordinator.
func New(node *coordinator.Coordinator, g *gate.Gate, o *operator.Server, keys pki.History) *Server {
	return &Server{node: node, gate: g, operator: o, keys: keys}
}

// manyCaught is ten times the share of liars that a fleet is expected to have.
const manyCaught = 0.02

// GetDiagnosis answers GET /diagnosis.
func (s *Server) GetDiagnosis(c *gate.Call) (any, error) {
	defer c.ShowLife()()
	var stores storeReports
	var inspecting sync.WaitGroup
	inspecting.Go(func() { stores.reports, stores.silent = s.node.Objects().Inspect(c.Context()) })
	status := s.node.Replica().RollCall(c.Context())
	inspecting.Wait()
	stores.members = status.Members
	coordinators, health := operator.ViewCoordinators(status), s.node.Health()
	keys := checkKeys(s.operator.NodeKeys(), status.Name, s.keys)
	gateways := s.heardGateways()
	survey, fleetErr := s.operator.SurveyFleet()
	jobs, jobsErr := s.checkJobs()
	if err := cmp.Or(fleetErr, jobsErr); err != nil {
		return nil, err
	}
	return gate.Read(s.gate, func(l *ledger.Ledger) (any, error) {
		fleet := operator.ViewFleet(l, survey)
		return client.Diagnosis{Findings: []client.Finding{
			checkHalt(l), checkCoordinators(coordinators, status), checkGateways(l, gateways), checkRules(l, coordinators), checkStates(status), keys,
			checkArithmetic(l, health), checkStores(health, stores), checkProgress(health), checkFleet(fleet), checkTrust(l, fleet), jobs,
			checkEngines(l), checkResults(l, survey.PostponedRechecks()), checkLimit(survey.Load(), health),
		}}, nil
	})
}

func finding(severity client.Severity, subject, format string, args ...any) client.Finding {
	return client.Finding{Severity: severity, Subject: subject, Message: fmt.Sprintf(format, args...)}
}

func checkHalt(l *ledger.Ledger) client.Finding {
	if halted := l.Pool().Halted; halted != "" {
		return finding(client.Problem, "ledger", "the pool has halted: %s", halted)
	}
	return finding(client.Fine, "ledger", "no client has shown a receipt for anything that the pool lacks")
}

func checkFleet(fleet client.Fleet) client.Finding {
	if at := slices.IndexFunc(fleet.Cells, func(cell client.Cell) bool { return cell.Silent }); at >= 0 {
		return finding(client.Warning, "fleet", "%s has not answered for cell %d, whose machines are not counted: ask again, since the cell may be moving", fleet.Cells[at].Coordinator, at)
	}
	if fleet.Owners < quorum.Full {
		return finding(client.Warning, "fleet", "a quorum may need %d owners, and %d have agents at work: invite more", quorum.Full, fleet.Owners)
	}
	found := finding(client.Fine, "fleet", "%d of %d workers are connected, from %d owners", fleet.Connected, fleet.Enrolled, fleet.Owners)
	if len(fleet.Cells) > 1 {
		var loads []string
		for _, cell := range fleet.Cells {
			loads = append(loads, fmt.Sprintf("%.0f%% on %s", 100*cell.Load, cell.Coordinator))
		}
		found.Message += fmt.Sprintf(", in %d cells with loads of %s", len(loads), strings.Join(loads, ", "))
	}
	return found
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

func (s *Server) checkJobs() (client.Finding, error) {
	running, waits := 0, ""
	err := s.node.WalkJobs(func(j *ledger.Job, d *dispatch.Dispatcher) bool {
		if show.State(j) == client.Running {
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

func checkProgress(health *coordinator.Health) client.Finding {
	if health.Stall != "" {
		return finding(client.Problem, "progress", "%s: see the other findings, and the leader's log", health.Stall)
	}
	return finding(client.Fine, "progress", "no work stands still")
}
