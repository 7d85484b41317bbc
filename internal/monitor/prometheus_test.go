//go:build unix

package monitor_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// A prometheus is a real one, with the shipped alerts. All their times are shortened, as a rule by timesFaster.
type prometheus struct {
	t       *testing.T
	address string
}

const timesFaster = 200

var promDuration = regexp.MustCompile(`([\[:]|for: )(\d+[smh])\b`)

func startPrometheus(t *testing.T, nodes []launch.Node) prometheus {
	return startPrometheusAt(t, timesFaster, nodes)
}

func startPrometheusAt(t *testing.T, speed int64, nodes []launch.Node) prometheus {
	program, err := exec.LookPath("prometheus")
	if err != nil {
		t.Skip("prometheus is not installed")
	}
	var targets []string
	for _, n := range nodes {
		if n.Monitor != "" {
			targets = append(targets, strconv.Quote(n.Monitor))
		}
	}
	alerts := promDuration.ReplaceAllStringFunc(string(must(os.ReadFile("../../packaging/alerts.yml"))), func(text string) string {
		parts := promDuration.FindStringSubmatch(text)
		return fmt.Sprintf("%s%dms", parts[1], must(time.ParseDuration(parts[2])).Milliseconds()/speed)
	})
	config := fmt.Sprintf("global: {scrape_interval: 250ms, evaluation_interval: 250ms}\nrule_files: [alerts.yml]\n"+
		"scrape_configs: [{job_name: tidepool, static_configs: [{targets: [%s]}]}]\n", strings.Join(targets, ", "))
	dir, p := t.TempDir(), prometheus{t, must(launch.LoopbackHosts("prometheus"))[0].Address}
	for name, text := range map[string]string{"alerts.yml": alerts, "prometheus.yml": config} {
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	server := exec.CommandContext(t.Context(), program, "--web.listen-address", p.address, "--log.level", "error")
	server.Dir, server.Stderr = dir, os.Stderr
	must(0, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	return p
}

// query returns the values of an expression that are numbers. It has none until Prometheus is ready.
func (p prometheus) query(expression string) (values []float64) {
	response, err := http.Get("http://" + p.address + "/api/v1/query?query=" + url.QueryEscape(expression))
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	if _ = json.NewDecoder(response.Body).Decode(&answer); answer.Error != "" {
		p.t.Fatalf("%s: %s", expression, answer.Error)
	}
	for _, series := range answer.Data.Result {
		if value := must(strconv.ParseFloat(series.Value[1].(string), 64)); !math.IsNaN(value) {
			values = append(values, value)
		}
	}
	return values
}

// await returns once an expression has a value.
func (p prometheus) await(expression string) {
	p.t.Helper()
	pooltest.Eventually(p.t, "Prometheus had a value for "+expression, func() bool { return len(p.query(expression)) > 0 })
}

func firing(alert string) string {
	return fmt.Sprintf(`ALERTS{alertname=~%q, alertstate="firing"}`, alert)
}

func dashboardsQueries() (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(0, json.Unmarshal(must(os.ReadFile("../../packaging/dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "5s"))
		}
	}
	return queries
}

// A leader that was behind for a few seconds, as while all agents come to it, says so for up to a minute and a half.
func TestANewLeadersFirstMinuteRaisesNoAlert(t *testing.T) {
	tier.Long(t)
	const handOver, overloaded = 40, 6 // in scrapes, which stand for 15 s each
	node := func(leads func(scrape int64) bool) launch.Node {
		var scrapes atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/plain; version=0.0.4")
			scrape, flag := scrapes.Add(1), 0
			if handOver < scrape && scrape <= handOver+overloaded {
				flag = 1
			}
			if fmt.Fprintln(w, "scrapes", scrape); leads(scrape) {
				fmt.Fprintln(w, "tidepool_overloaded", flag)
			}
		}))
		t.Cleanup(server.Close)
		return launch.Node{Monitor: server.Listener.Addr().String()}
	}
	prom := startPrometheusAt(t, 60, []launch.Node{node(func(n int64) bool { return n <= handOver }), node(func(n int64) bool { return n > handOver })})
	prom.await(fmt.Sprintf("min(scrapes) > %d", handOver+26))
	if len(prom.query("count_over_time("+firing("TidepoolOverloaded")+"[1h])")) > 0 {
		t.Error("the alert fired")
	}
}
