package api_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/loopback"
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

// startNginx runs the lines that the guide gives, and returns the cache's URL and folder.
func startNginx(t *testing.T, gateway string) (url, folder string, stop func()) {
	dir, address := t.TempDir(), must(loopback.FreeAddress())
	_, lines, _ := strings.Cut(string(must(os.ReadFile("../../docs/volunteering.md"))), "```nginx\n")
	lines, _, _ = strings.Cut(lines, "```")
	lines = strings.NewReplacer("/var/cache/tidepool", dir+"/cache", "listen 8080", "listen "+address).Replace(lines)
	lines = regexp.MustCompile(`server \S+;`).ReplaceAllString(lines, "server "+gateway+";")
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
	return "http://" + address, dir + "/cache", stop
}

func TestAnOfficeBehindNginxFetchesAnInputOnce(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("nginx is not installed")
	}
	const size, agents = 8 << 20, 4
	p := startPool(t, smallPool(0))
	office, link := p.analyst.behindRelay()
	gateway := office.Config().Gateways[0]
	url, folder, stopNginx := startNginx(t, gateway)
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
