//go:build unix

package launch_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestAPoolsKeysAreReplacedInMidJob(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	program := pooltest.Program(t, "tidepool")
	p := startRolling(t, program)
	planDir := filepath.Join(p.dir, launch.ConfigDir)
	plan, stolen := must(node.LoadPlan(planDir)), must(pki.LoadAuthority(planDir))
	before := p.sealAndExport()
	p.kill("a4") // it is off throughout

	for _, step := range [][]string{{"replace-keys", planDir}, {"replace-keys", planDir, "--finish"}} {
		p.insist(new(any), launch.OperatorFile, step...)
		for _, name := range []string{"g1", "c1", "c2", "g2", "c3"} {
			if len(step) == 2 && p.run(new(any), launch.OperatorFile, "replace-keys", planDir, "--finish") {
				t.Fatalf("the old keys were retired before %s had the new ones", name)
			}
			p.inMidJob("restarting "+name+" with new keys", func() { p.restart(name, program) })
			p.awaitCoordinators()
		}
		p.awaitFinding("keys", map[int]string{2: "the old keys still count", 3: "no older ones count"}[len(step)])
		p.checkGatewaysAsCurlWould()
	}

	p.restart("a4", program)
	p.kill("a1")
	p.kill("a2") // so that no job seals without a4
	p.restart("a1", program)
	after := p.sealAndExport()
	current := string(must(pki.LoadAuthority(planDir)).Pin())
	for _, path := range []string{launch.AnalystFile, launch.OperatorFile, "a4/membership.json"} {
		if !strings.Contains(string(must(os.ReadFile(filepath.Join(p.dir, path)))), current) {
			t.Errorf("%s still has the old pin", path)
		}
	}
	if workers := p.workers(); len(workers) != 4 {
		t.Errorf("the workers are %+v", workers)
	}

	history := filepath.Join(planDir, pki.HistoryFile)
	keys := must(pki.ReadHistory(history))
	for i, export := range []string{before, after} {
		p.insist(new(client.SealCheck), launch.AnalystFile, "check-seal", export)
		inspect := func(flags ...string) bool {
			return p.run(new(any), launch.AnalystFile, slices.Concat([]string{"inspect", export}, flags)...)
		}
		if !inspect("--pool-keys", history) || !inspect("--pool-key", keys[i].Key) || inspect("--pool-key", keys[1-i].Key) {
			t.Errorf("export %d is not signed by exactly key %d", i, i)
		}
	}

	for _, role := range []pki.Role{pki.Coordinator, pki.Gateway} {
		thief := must(stolen.NewIdentity(role, "c2"))
		for _, host := range plan.Coordinators {
			if response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: thief.DialTLS()}}).Get("https://" + host.Address); err == nil {
				response.Body.Close()
				t.Errorf("%s let in a %s with the old key", host.Name, role)
			}
		}
	}
	config := p.analyst.Config()
	config.Gateways = []string{impostor(t, must(stolen.NewIdentity(pki.Gateway, "g1")))}
	if _, err := pooltest.Client(t, config).Me(t.Context()); !errors.Is(err, pki.ErrUntrusted) {
		t.Errorf("a gateway with the old key gave %v", err)
	}
}

func (p *rolling) checkGatewaysAsCurlWould() {
	var printed struct{ Certificate string }
	p.insist(&printed, launch.AnalystFile, "ca")
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(printed.Certificate))
	for _, gateway := range p.analyst.Config().Gateways {
		conn, err := tls.Dial("tcp", gateway, &tls.Config{RootCAs: roots})
		if err != nil {
			p.Fatalf("what `tidepool ca` prints does not fit %s: %v", gateway, err)
		}
		conn.Close()
	}
}

func (p *rolling) sealAndExport() (path string) {
	w := p.submit(kernels.Job{Shards: 20, Assurance: "strict"})
	p.finish(w)
	path = filepath.Join(p.TempDir(), "export.zip")
	p.insist(new(client.Job), launch.AnalystFile, "export", w.id, "-o", path)
	return path
}

func impostor(t *testing.T, identity *pki.Identity) (address string) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", identity.PublicTLS()))
	t.Cleanup(func() { listener.Close() })
	go func() { _ = http.Serve(listener, http.NotFoundHandler()) }()
	return listener.Addr().String()
}

func TestFinishingFailsIfItOnlyEndsAFirstStepThatWasCutShort(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "pool")
	run := func(args ...string) pooltest.Result { return pooltest.Run(t, "", args...) }
	if made := run("init", dir, "--coordinator", "c1=127.0.0.1:1", "--gateway", "g1=127.0.0.1:2"); made.Code != 0 {
		t.Fatalf("%+v", made)
	}
	host, aside := filepath.Join(dir, "g1"), filepath.Join(t.TempDir(), "g1")
	must(0, errors.Join(os.Rename(host, aside), os.WriteFile(host, nil, 0o600)))
	first := run("replace-keys", dir)
	must(0, errors.Join(os.Remove(host), os.Rename(aside, host)))
	if second := run("replace-keys", dir, "--finish"); first.Code == 0 || second.Code == 0 || !strings.Contains(second.Stderr, "cut short") {
		t.Errorf("the steps gave %+v and %+v", first, second)
	}
}
