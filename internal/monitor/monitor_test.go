//go:build unix

package monitor_test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func TestMain(m *testing.M) { pooltest.Main(m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type testPool struct {
	*launch.Pool
	t *testing.T
}

func startPool(t *testing.T, coordinators int) testPool {
	tier.Long(t)
	t.Parallel()
	return testPool{pooltest.Start(t, launch.Options{Coordinators: coordinators}), t}
}

func (p testPool) operate(args ...string) string {
	result := pooltest.Run(p.t, filepath.Join(p.Dir, launch.OperatorFile), args...)
	if result.Code != 0 {
		p.t.Fatalf("%q failed: %s", args, result.Stderr)
	}
	return result.Stdout
}

// join adds stand-in agents, each with an owner of its own.
func (p testPool) join(agents int, shardTime time.Duration) (stop func()) {
	word := p.operate("invite", "create", "lab", "--uses", "5000", "--owner-each")
	profile := fleet.Profile{Agents: agents, ShardTime: fleet.Duration{Duration: shardTime}, Lean: true}
	stop = sync.OnceFunc(must(fleet.Start(p.t.Context(), fleet.Config{Profile: profile, Invite: must(pki.ParseInvite(word)), Salt: []byte(word)})).Stop)
	p.t.Cleanup(stop)
	return stop
}

func (p testPool) submit(shards uint64) string {
	job := must(jobfile.Load(must(kernels.Job{Shards: shards}.Write(p.t.TempDir()))))
	return must(pooltest.Client(p.t, p.Analyst).Submit(p.t.Context(), job, client.SubmitOptions{})).ID
}

func (p testPool) scrape() (all string) {
	for _, n := range p.Nodes {
		response, err := http.Get("http://" + n.Monitor + node.MetricsPath)
		if err != nil {
			p.t.Fatal(err)
		}
		all += string(must(io.ReadAll(response.Body)))
		response.Body.Close()
	}
	return all
}

// namesIn returns the sorted first groups of a pattern.
func namesIn(text, pattern string) []string {
	names := map[string]bool{}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		names[match[1]] = true
	}
	return slices.Sorted(maps.Keys(names))
}

func TestTheManualListsEveryMetricAndTheAlertsUseNoOthers(t *testing.T) {
	p := startPool(t, 1)
	leave := p.join(1, time.Minute) // since a metric with a label shows only once it has a series
	pooltest.Eventually(t, "an agent came", func() bool { return strings.Contains(p.scrape(), "\ntidepool_agent_releases") })
	leave()
	p.join(3, time.Minute)
	p.submit(100)
	var scraped string
	pooltest.Eventually(t, "every metric had a series", func() bool {
		scraped = p.scrape()
		return len(namesIn(scraped, `\ntidepool_(agent_releases|analyst_slots|gateway_sessions_ended_total){`)) == 3
	})

	served := namesIn(scraped, `# TYPE tidepool_(\w+)`)
	listed := namesIn(string(must(os.ReadFile("../../docs/monitoring.md"))), "\n\\| `(\\w+)({.*})?` \\|")
	used := namesIn(string(must(os.ReadFile("../../packaging/alerts.yml"))), `tidepool_(\w+?)(_sum|_bucket)?\b`)
	for _, name := range served {
		if !slices.Contains(listed, name) {
			t.Errorf("docs/monitoring.md lacks the metric %s", name)
		}
	}
	for _, name := range slices.Concat(listed, used) {
		if !slices.Contains(served, name) {
			t.Errorf("the manual or an alert has the metric %s, which no node serves", name)
		}
	}
}

func TestTheDashboardShowsABusyPoolAndAnAlertItsFleetsEnd(t *testing.T) {
	p := startPool(t, 3)
	prom := startPrometheus(t, p.Nodes)
	const agents, first = 30, 200
	leave := p.join(agents, 100*time.Millisecond)
	must(pooltest.Client(t, p.Analyst).Wait(t.Context(), p.submit(first), nil))
	prom.await(fmt.Sprintf("count(tidepool_accepted_shards_total == %d) == 3", first))
	prom.await(fmt.Sprintf("max(tidepool_accepted_work_seconds_total) / %d > 0.05 < 1", first))
	prom.await("min(tidepool_backup_age_seconds) == Inf")
	p.operate("backup", filepath.Join(t.TempDir(), "pool.backup"))
	prom.await("max(tidepool_backup_age_seconds) < 600")

	p.submit(1 << 22)
	queries := dashboardsQueries()
	for _, query := range queries {
		prom.await(query)
	}
	for _, metric := range []string{"agents", "agent_releases", "slots"} {
		prom.await(fmt.Sprintf("sum(tidepool_%s) == %d", metric, agents))
	}
	prom.await(`tidepool_analyst_slots{analyst="analyst"} > 0 and tidepool_analyst_due_share == 1`)
	prom.await("tidepool_unconfirmed_shards > 0")
	if early := prom.query("count_over_time(" + firing("TidepoolFleetVanished") + "[1h])"); len(early) > 0 || len(queries) == 0 {
		t.Errorf("the fleet has vanished while it worked, or the dashboard is empty")
	}

	leave()
	prom.await(firing("TidepoolFleetVanished"))
	p.join(agents, 100*time.Millisecond)
	prom.await("absent(" + firing("TidepoolFleetVanished") + ")")
}

func TestAnAlertTellsOfALeaderThatCannotKeepUp(t *testing.T) {
	p := startPool(t, 1)
	prom := startPrometheus(t, p.Nodes)
	p.join(30, 100*time.Millisecond)
	prom.await("count_over_time(tidepool_overloaded[1h]) > 8")
	if len(prom.query(firing("TidepoolOverloaded"))) > 0 {
		t.Fatal("an idle pool is overloaded")
	}

	job := p.submit(1 << 22)
	leader := p.Nodes[slices.IndexFunc(p.Nodes, func(n launch.Node) bool { return n.Role == launch.Coordinator })].PID
	pooltest.Eventually(t, "the alert fired", func() bool { // the leader's host leaves it little time
		must(0, syscall.Kill(leader, syscall.SIGSTOP))
		time.Sleep(1500 * time.Millisecond)
		must(0, syscall.Kill(leader, syscall.SIGCONT))
		time.Sleep(300 * time.Millisecond)
		return len(prom.query("count_over_time("+firing("TidepoolOverloaded")+"[1h])")) > 0
	})
	prom.await("histogram_quantile(1, tidepool_vote_queue_seconds_bucket) > 1")
	p.operate("pool", "cancel", job)
	prom.await("absent(" + firing("TidepoolOverloaded") + ")")
}
