package api_test

import (
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// These tests drive real pools, through the real commands where there is one.
func TestMain(m *testing.M) { pooltest.Main(m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type testPool struct {
	*launch.Pool
	t                 *testing.T
	analyst, operator user
}

func startPool(t *testing.T, options launch.Options) testPool {
	t.Parallel()
	return resumePool(t, options)
}

func resumePool(t *testing.T, options launch.Options) testPool {
	p := pooltest.Start(t, options)
	return testPool{p, t, userOf(t, filepath.Join(p.Dir, launch.AnalystFile)), userOf(t, filepath.Join(p.Dir, launch.OperatorFile))}
}

// smallPool is for tests in which no coordinator fails.
func smallPool(agents int) launch.Options { return launch.Options{Coordinators: 1, Agents: agents} }

func (p testPool) addAccount(name string, flags ...string) user {
	path := filepath.Join(p.t.TempDir(), name+".toml")
	p.operator.run(append([]string{"account", "add", name, "-o", path}, flags...)...)
	return userOf(p.t, path)
}

// join adds stand-in agents, each with its own owner, to a group or to none.
func (p testPool) join(profile fleet.Profile, group string) (stop func()) {
	word := p.operator.run("invite", "create", "lab", "--uses", "5000", "--owner-each", "--group", group)
	agents := must(fleet.Start(p.t.Context(), fleet.Config{Profile: profile, Invite: must(pki.ParseInvite(word)), Salt: []byte(word)}))
	stop = sync.OnceFunc(agents.Stop)
	p.t.Cleanup(stop)
	return stop
}

// A user is an account, with both its config file and a Go client.
type user struct {
	*client.Client
	t    *testing.T
	path string
}

func userOf(t *testing.T, path string) user {
	config := must(client.LoadConfig(path))
	config.ReceiptPath = ""
	return user{pooltest.Client(t, config), t, path}
}

// run returns what a command that must succeed prints.
func (u user) run(args ...string) string {
	u.t.Helper()
	result := pooltest.Run(u.t, u.path, args...)
	if result.Code != 0 {
		u.t.Fatalf("%q failed: %s", args, result.Stderr)
	}
	return result.Stdout
}

func (u user) job(args ...string) client.Job {
	u.t.Helper()
	return decode[client.Job](u.t, u.run(append(args, "--json")...))
}

// refused checks that a command fails with one line that says want, and one JSON object.
func (u user) refused(want string, args ...string) {
	u.t.Helper()
	result := pooltest.Run(u.t, u.path, append(args, "--json")...)
	if result.Code == 0 || strings.Count(result.Stderr, "\n") != 1 || !strings.Contains(decode[client.Error](u.t, result.Stdout).Message, want) {
		u.t.Errorf("%q gave %+v, want a refusal with %q", args, result, want)
	}
}

func (u user) submit(job kernels.Job) client.Job {
	return must(u.Submit(u.t.Context(), must(jobfile.Load(writeJob(u.t, job))), client.SubmitOptions{}))
}

func (u user) finish(job kernels.Job) client.Job {
	return must(u.Wait(u.t.Context(), u.submit(job).ID, nil))
}

// await returns the job once it meets a condition.
func (u user) await(id string, condition func(client.Job) bool) (job client.Job) {
	u.t.Helper()
	pooltest.Eventually(u.t, "the job met the condition", func() bool {
		job, _ = u.Status(u.t.Context(), id)
		return condition(job)
	})
	return job
}

type reply struct {
	*http.Response
	body string
}

// send makes one bare request. headers are names and values in turn, after the user's own token.
func (u user) send(method, path, body string, headers ...string) reply {
	return u.sendTo(method, client.Prefix+path, body, headers...)
}

func (u user) sendTo(method, path, body string, headers ...string) reply {
	config := u.Config()
	request := must(http.NewRequestWithContext(u.t.Context(), method, "https://"+config.Gateways[0]+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+config.Token)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	transport := &http.Transport{TLSClientConfig: pki.ClientTLS(pki.Pin(config.CAPin)), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		u.t.Fatal(err)
	}
	defer response.Body.Close()
	return reply{response, string(must(io.ReadAll(response.Body)))}
}

func writeJob(t *testing.T, job kernels.Job) string { return must(job.Write(t.TempDir())) }

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("%.300q is not one JSON object: %v", text, err)
	}
	return value
}

func contains(t *testing.T, text string, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if !strings.Contains(text, want) {
			t.Errorf("%q is missing from:\n%s", want, text)
		}
	}
}
