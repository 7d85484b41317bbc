package api_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/loopback"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// background runs a program until stop is called, or the test ends.
func background(t *testing.T, program string, args ...string) (stop func()) {
	command := exec.Command(program, args...)
	command.Stderr = t.Output()
	must(0, command.Start())
	stop = func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// nginxLines returns the lines for nginx that a page of the manual gives, for a pool with these gateways.
func nginxLines(page string, gateways ...string) string {
	_, lines, _ := strings.Cut(string(must(os.ReadFile("../../docs/"+page))), "```nginx\n")
	lines, _, _ = strings.Cut(lines, "```")
	var servers string
	for _, gateway := range gateways {
		servers += "server " + gateway + "$1;"
	}
	return regexp.MustCompile(`server pool\.example\.org:7400(.*?);`).ReplaceAllString(lines, servers)
}

func runNginx(t *testing.T, lines, address string) (stop func()) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("nginx is not installed")
	}
	dir := t.TempDir()
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		lines += fmt.Sprintf("%s_temp_path %s;\n", kind, dir)
	}
	config := filepath.Join(dir, "nginx.conf")
	must(0, os.WriteFile(config, fmt.Appendf(nil, "daemon off; master_process off; pid %s/pid; events {}\nhttp { access_log off;\n%s}", dir, lines), 0o600))
	stop = background(t, "nginx", "-e", "stderr", "-c", config)
	pooltest.Eventually(t, "nginx listened", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return stop
}

// startOfficeCache returns the cache's URL and folder.
func startOfficeCache(t *testing.T, gateway string) (url, folder string, stop func()) {
	folder, address := filepath.Join(t.TempDir(), "cache"), must(loopback.FreeAddress())
	lines := strings.NewReplacer("/var/cache/tidepool", folder, "listen 8080", "listen "+address).Replace(nginxLines("offices.md", gateway))
	return "http://" + address, folder, runNginx(t, lines, address)
}

func awaitStopped(t *testing.T, pid int) {
	pooltest.Eventually(t, "every thread had stopped", func() bool {
		return !slices.ContainsFunc(must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))), func(thread string) bool {
			stat, _ := os.ReadFile(thread)
			return !bytes.Contains(stat, []byte(") T "))
		})
	})
}

func TestTheGuidesProxyRefusesHTTP10AndGetsPastAFrozenGateway(t *testing.T) {
	tier.Long(t)
	p, address := startPool(t, launch.Options{Coordinators: 1, Gateways: 2}), must(loopback.FreeAddress())
	lines := strings.Replace(nginxLines("operating.md", p.Analyst.Gateways...), "443 ssl", address, 1)
	runNginx(t, regexp.MustCompile(`(ssl_certificate|proxy_ssl_verify|proxy_ssl_trusted).*;`).ReplaceAllString(lines, ""), address)
	old := must(net.Dial("tcp", address))
	defer old.Close()
	must(io.WriteString(old, "GET "+wire.ReadyPath+" HTTP/1.0\r\n\r\n"))
	contains(t, string(must(io.ReadAll(old))), "505 HTTP Version Not Supported")

	front := http.Client{Timeout: 30 * time.Second} // left to itself, nginx waits a minute
	for _, node := range p.Nodes {
		if node.Role != "gateway" {
			continue
		}
		must(0, syscall.Kill(node.PID, syscall.SIGSTOP))
		t.Cleanup(func() { _ = syscall.Kill(node.PID, syscall.SIGCONT) })
		awaitStopped(t, node.PID) // or it may shake hands first, and nginx then waits for its answer
		served := 0
		pooltest.Eventually(t, "the other gateway served", func() bool {
			response, err := front.Get("http://" + address + wire.ReadyPath)
			if err != nil {
				t.Fatal(err)
			}
			if response.Body.Close(); response.StatusCode == http.StatusOK {
				served++
			}
			return served == 2
		})
		must(0, syscall.Kill(node.PID, syscall.SIGCONT))
	}
}

func TestSignsOfLifeLeaveNoDeadConnectionBehindTheGuidesProxy(t *testing.T) {
	p, address := startPool(t, launch.Options{Coordinators: 3}), must(loopback.FreeAddress())
	lines := strings.Replace(nginxLines("operating.md", p.Analyst.Gateways...), "443 ssl", address, 1)
	runNginx(t, regexp.MustCompile(`(ssl_certificate|proxy_ssl_verify|proxy_ssl_trusted).*;`).ReplaceAllString(lines, ""), address)
	front := http.Client{Timeout: pooltest.Patience, Transport: new(http.Transport)}
	defer front.CloseIdleConnections()
	// The first call is long, since it waits for a frozen coordinator.
	leader := p.leader()
	frozen := p.Nodes[slices.IndexFunc(p.Nodes, func(n launch.Node) bool { return n.Role == "coordinator" && n.Name != leader })].PID
	must(0, syscall.Kill(frozen, syscall.SIGSTOP))
	t.Cleanup(func() { _ = syscall.Kill(frozen, syscall.SIGCONT) })
	awaitStopped(t, frozen)
	ask := func(path string) (closed bool) {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+client.Prefix+path, nil))
		request.Header = http.Header{"Authorization": {"Bearer " + p.Operator.Token}, client.LifeHeader: {"yes"}}
		response, err := front.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if text := must(io.ReadAll(response.Body)); response.StatusCode != http.StatusOK {
			t.Fatalf("%s: %s", response.Status, text)
		}
		return response.Close
	}
	if !ask("/diagnosis") {
		t.Fatal("the connection is kept, though nginx may read no further request from it")
	}
	ask("/me")
}

func TestAnOfficeBehindNginxFetchesAnInputOnce(t *testing.T) {
	tier.Long(t)
	const size, agents = 8 << 20, 4
	p := startPool(t, smallPool(0))
	office, link := p.analyst.behindRelay()
	gateway := office.Config().Gateways[0]
	url, folder, stopNginx := startOfficeCache(t, gateway)
	p.operator.refused("must be a URL", "invite", "create", "office", "--cache", "cache.example.org:8080")
	word := strings.TrimSpace(p.operator.run("invite", "create", "office", "--uses", "10", "--owner-each", "--gateway", gateway, "--cache", url))
	for range agents {
		background(t, pooltest.Program(t, "tidepool"), "agent", "--dir", t.TempDir(), "--invitation", word, "--slots", "1")
	}
	finish := func(input []byte) {
		t.Helper()
		job := kernels.Job{Shards: 16, Input: input}
		if got, want := p.analyst.finish(job), p.analyst.job("run", writeJob(t, job)); got.ResultHash != want.ResultHash {
			t.Fatalf("got %+v, want %v", got, want.ResultHash)
		}
	}

	input := noise(size, 1)
	if finish(input); link.down.Load() < size || link.down.Load() > size*5/4 {
		t.Errorf("%d bytes crossed the office's link, for an input of %d", link.down.Load(), size)
	}
	must(0, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && bytes.Contains(must(os.ReadFile(path)), input[:32]) {
			t.Errorf("%s has the input in the clear", path)
		}
		return err
	}))
	stopNginx()
	finish(noise(size, 2))
}
