package api_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestAnOfficeSeesOnlyItsOwnMachinesAndANewLeaderKnowsWhenTheyLeft(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(2))
	office := p.addAccount("hall", "--role", "office", "--owner", "county hall")
	word := p.operator.run("invite", "create", "County Hall", "--uses", "5")
	desks := must(fleet.Start(t.Context(), fleet.Config{Profile: fleet.Profile{Agents: 5}, Invite: must(pki.ParseInvite(word))}))
	stop := sync.OnceFunc(desks.Stop)
	defer stop()
	list := func() (all []client.Machine) {
		for page := (client.MachinePage{Next: "0"}); page.Next != ""; all = append(all, page.Machines...) {
			page = must(office.Machines(t.Context(), page.Next, 2))
		}
		return all
	}
	allAre := func(state client.MachineState) func() bool {
		return func() bool { return strings.Count(fmt.Sprint(list()), string(state)) == 5 }
	}
	pooltest.Eventually(t, "all were connected", allAre(client.MachineAvailable))
	if text := office.run("office", "machines"); len(list()) != 5 || !strings.Contains(text, "too old to report on the office's terms: 5") {
		t.Errorf("stand-ins say nothing of terms, and are listed as:\n%s", text)
	}

	time.Sleep(time.Second) // so that no survey from here on has the time at which they joined
	joined := time.Now().Truncate(time.Second)
	time.Sleep(api.SurveyEvery * 3 / 2)
	stop()
	pooltest.Eventually(t, "all were offline", allAre(client.MachineOffline))
	left := time.Now()
	time.Sleep(api.SurveyEvery * 3 / 2)
	coordinator := p.Nodes[slices.IndexFunc(p.Nodes, func(n launch.Node) bool { return n.Role == "coordinator" })]
	kill(t, coordinator)
	pooltest.Eventually(t, "it had ended", func() bool { return must(os.FindProcess(coordinator.PID)).Signal(syscall.Signal(0)) != nil })
	pooltest.Restart(t, coordinator)
	pooltest.Eventually(t, "it led again", func() bool { _, err := office.Me(t.Context()); return err == nil })
	for _, machine := range list() {
		if machine.LastSeen.Before(joined) || machine.LastSeen.After(left) {
			t.Errorf("%+v was connected from %v to %v", machine, joined, left)
		}
	}
}

func TestAnOfficeChangesOnlyTheTermsThatItNames(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	office, other := p.addAccount("hall", "--role", "office"), p.addAccount("depot", "--role", "office")
	p.operator.refused(`have the office account "hall"`, "account", "add", "hall2", "--role", "office", "--owner", "HALL")
	p.operator.refused("only an account with the role", "account", "add", "ann", "--owner", "hall")
	office.run("office", "set", "--cores", "2", "--hours", "weekends", "--rate", "8Mbps", "--mains-only", "--idle-minutes", "5")
	office.run("office", "pause")
	for body, want := range map[string]string{
		`{"hours":"Mon,Wed 9-17"}`: "two ways", `{"cores":-1}`: "cores", `{"rate":"5"}`: "not a rate", `{"proxy":"http://proxy.example"}`: "proxy",
		`{"hours":"` + strings.Repeat("1-2,", 200) + `"}`: "fewer spans",
	} {
		if got := office.send(http.MethodPatch, "/office/terms", body); got.StatusCode != http.StatusBadRequest || !strings.Contains(got.body, want) {
			t.Errorf("%.40s gave %d %s", body, got.StatusCode, got.body)
		}
	}
	for _, step := range []struct{ command, want string }{
		{"set --cores 0 --mains-only=false", "works at up to 8 Mbit/s, during Sat-Sun all day, only after 5 idle minutes, but is paused now."},
		{"pause --for 2h", "idle minutes, but is paused until"},
		{"resume", "only after 5 idle minutes."},
		{"set --hours always --rate 0 --idle-minutes 0", "sets no limits"},
		{"set --memory 2GiB", "works in 2.0 GiB of memory."},
	} {
		if got := office.run(strings.Fields("office " + step.command)...); !strings.Contains(got, step.want) {
			t.Errorf("%s printed %q", step.command, got)
		}
	}
	if got, log := other.run("office", "set"), p.operator.run("audit-log"); !strings.Contains(got, "sets no limits") || !strings.Contains(log, "set its machines' terms") {
		t.Errorf("another office has %q, and the audit log:\n%s", got, log)
	}
}
