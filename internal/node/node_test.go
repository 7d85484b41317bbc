package node_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A pool runs its nodes in the test's own process, where the race detector sees them.
type pool struct {
	*node.Plan
	t         *testing.T
	dir       string
	authority *pki.Authority
	token     string // the operator's
	stops     map[string]func()
	log       *slog.Logger
}

// newPool plans hosts, of which the first few are coordinators.
func newPool(t *testing.T, coordinators int, names ...string) *pool {
	t.Parallel()
	p := planPool(t, must(launch.LoopbackHosts(names...)), coordinators)
	p.foundSoon()
	return p
}

func planPool(t *testing.T, hosts []node.Host, coordinators int) *pool {
	dir := filepath.Join(t.TempDir(), "plan")
	return &pool{
		Plan: must(node.NewPlan(dir, hosts[:coordinators], hosts[coordinators:])), t: t, dir: dir,
		authority: must(pki.LoadAuthority(dir)), stops: map[string]func(){}, log: newLog(t),
		token: must(client.LoadConfig(filepath.Join(dir, node.OperatorFile))).Token,
	}
}

// foundSoon has the operator make a first request, until that is answered.
func (p *pool) foundSoon() {
	var founding sync.WaitGroup
	plan := p.Plan
	founding.Go(func() { _ = plan.Found(p.t.Context()) })
	p.t.Cleanup(founding.Wait)
}

// newLog is shown if the test fails. It is a file, since a request may outlive its node, and nothing may write to a test that has ended.
func newLog(t *testing.T) *slog.Logger {
	file := must(os.CreateTemp(t.TempDir(), "log"))
	t.Cleanup(func() {
		if file.Close(); t.Failed() {
			t.Logf("%s", must(os.ReadFile(file.Name())))
		}
	})
	return slog.New(slog.NewTextHandler(file, nil))
}

func (p *pool) config(name string) *node.Config { return must(node.LoadConfig(p.Folder(name))) }

func (p *pool) start(names ...string) {
	for _, name := range names {
		ctx, cancel := context.WithCancel(p.t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			if err := p.runOncePortsAreFree(ctx, name); err != nil {
				p.t.Error(err)
			}
		})
		p.stops[name] = func() { cancel(); running.Wait() }
		p.t.Cleanup(p.stops[name])
	}
}

// runOncePortsAreFree allows for all tests' nodes being in one process. A child that any of them
// starts has a copy of every socket until it has loaded its program, even of one that has since been closed.
func (p *pool) runOncePortsAreFree(ctx context.Context, name string) error {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if err := node.Run(ctx, p.config(name), p.log); !isHeldByAnotherProcess(err) || time.Since(began) > 10*time.Second {
			return err
		}
	}
}

// isHeldByAnotherProcess is false for a port at which a stopped node still listens, since that is the node's fault.
func isHeldByAnotherProcess(err error) bool {
	refused, isOfNetwork := errors.AsType[*net.OpError](err)
	if !isOfNetwork || !errors.Is(err, syscall.EADDRINUSE) {
		return false
	}
	wanted := must(netip.ParseAddrPort(refused.Addr.String()))
	return !slices.ContainsFunc(must(os.ReadDir("/dev/fd")), func(open os.DirEntry) bool {
		descriptor := must(strconv.Atoi(open.Name()))
		address, _ := syscall.Getsockname(descriptor) // most are no sockets
		listens, _ := syscall.GetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_ACCEPTCONN)
		own, isInternet := address.(*syscall.SockaddrInet4)
		return isInternet && listens != 0 && own.Port == int(wanted.Port())
	})
}

func (p *pool) stop(names ...string) {
	for _, name := range names {
		p.stops[name]()
	}
}

func (p *pool) awaitReady(names ...string) {
	p.t.Helper()
	for _, name := range names {
		p.eventually(name+" is ready", func() bool { return p.isReady(name) })
	}
}

func (p *pool) isReady(name string) bool {
	status, _ := call(nil, "GET http://"+p.config(name).Monitor+node.ReadyPath)
	return status == http.StatusOK
}

func (p *pool) eventually(what string, holds func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatalf("it never happened that %s", what)
		}
	}
}

// operator reaches the pool through one gateway.
func (p *pool) operator(gateway int) *client.Client {
	config := p.ClientConfig(p.token)
	config.Gateways = config.Gateways[gateway : gateway+1]
	return pooltest.Client(p.t, config)
}

// identity returns one whose certificate was made age ago.
func (p *pool) identity(role pki.Role, name string, age time.Duration) *pki.Identity {
	id := must(p.authority.NewIdentity(role, name))
	if err := id.Adopt(must(p.authority.Renew(id.Certificate(), time.Now().Add(-age)))); err != nil {
		p.t.Fatal(err)
	}
	return id
}

// call sends "METHOD URL". The status is zero if no response came, as after a refused handshake.
func call(config *tls.Config, request string, headers ...string) (status int, body string) {
	method, url, _ := strings.Cut(request, " ")
	message := must(http.NewRequest(method, url, nil))
	for header := range slices.Chunk(headers, 2) {
		message.Header.Set(header[0], header[1])
	}
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(message)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols {
		return response.StatusCode, ""
	}
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func TestACoordinatorCanBeItsOwnGateway(t *testing.T) {
	p := newPool(t, 1, "solo", "solo")
	p.start("solo")
	p.awaitReady("solo")
	if me := must(p.operator(0).Me(t.Context())); me.Role != client.Operator {
		t.Errorf("the operator is %v", me)
	}
	if _, metrics := call(nil, "GET http://"+p.config("solo").Monitor+node.MetricsPath); !strings.Contains(metrics, "\ntidepool_halted 0") || !strings.Contains(metrics, "\ntidepool_gateway_links") {
		t.Errorf("it lacks the metrics of one of its roles:\n%s", metrics)
	}
}

func TestAGatewayThatWasOffPastExpiryRenewsByItself(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	if err := p.identity(pki.Gateway, "g1", 2*pki.Lifetime).Save(p.Folder("g1")); err != nil {
		t.Fatal(err)
	}
	p.start("g1")
	health := func() (int, string) {
		return call(pki.ClientTLS(p.authority.Pin()), "GET https://"+p.Gateways[0].Address+node.HealthPath)
	}
	p.eventually("a client names the cause", func() bool { _, why := health(); return strings.Contains(why, "expired certificate") })

	p.start("c1")
	p.awaitReady("g1")
	must(p.operator(0).Me(t.Context()))

	p.stop("c1", "g1")
	p.start("g1")
	p.eventually("the renewed certificate is used again", func() bool { status, _ := health(); return status == http.StatusOK })
}

func TestHostsAreAddedAndRemovedWhileThePoolRuns(t *testing.T) {
	p, ctx := newPool(t, 3, "c1", "c2", "c3", "g1"), t.Context()
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	must(p.operator(0).AddAccount(ctx, client.NewAccount{Name: "hydrology"}))

	added := must(launch.LoopbackHosts("c4", "g2"))
	if p.Plan = must(node.LoadPlan(p.dir)); p.Add(added[:1], added[1:]) != nil {
		t.Fatal("cannot add hosts")
	}
	p.start("c4", "g2")
	p.awaitReady("g2")
	operator := p.operator(1)
	if p.isReady("c4") {
		t.Error("a coordinator votes before it is admitted")
	}
	must(operator.AddCoordinator(ctx, client.NewCoordinator{Name: "c4", Address: added[0].Address}))
	p.awaitReady("c4")
	must(operator.Drain(ctx, "c1"))
	must(operator.RemoveCoordinator(ctx, "c1"))
	p.stop("c1", "c2")

	// c3 and c4 are now the majority, and g1 was never told of c4.
	p.eventually("the pool serves", func() bool {
		list, err := p.operator(0).Accounts(ctx)
		return err == nil && len(list.Accounts) == 2
	})

	if _, err := p.operator(0).RevokeGateway(ctx, "g1"); err == nil {
		t.Error("a gateway was revoked through itself")
	}
	must(operator.RevokeGateway(ctx, "g1"))
	p.eventually("the revoked gateway lost its link", func() bool { return !p.isReady("g1") })
}

func TestALostPoolIsRestored(t *testing.T) {
	tier.Long(t)
	p, ctx := newPool(t, 3, "c1", "c2", "c3", "g1"), t.Context()
	coordinators := []string{"c1", "c2", "c3"}
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	operator := p.operator(0)
	must(operator.AddAccount(ctx, client.NewAccount{Name: "before"}))
	var backup bytes.Buffer
	if err := operator.Backup(ctx, &backup); err != nil {
		t.Fatal(err)
	}
	must(operator.AddAccount(ctx, client.NewAccount{Name: "later"}))
	before := must(operator.Pool(ctx))
	leader := before.Coordinators[slices.IndexFunc(before.Coordinators, func(c client.Coordinator) bool { return c.Role == "leader" })]

	p.stop(coordinators...)
	whole, cut, survivor := filepath.Join(p.dir, "whole"), filepath.Join(p.dir, "cut"), filepath.Join(p.dir, "survivor")
	if err := errors.Join(os.WriteFile(whole, backup.Bytes(), 0o600), os.WriteFile(cut, backup.Bytes()[:bytes.LastIndex(backup.Bytes()[:4096], []byte("before"))], 0o600)); err != nil {
		t.Fatal(err)
	}
	unended := filepath.Join(p.dir, "unended") // a backup's last byte holds no data
	p.check(os.WriteFile(unended, backup.Bytes()[:backup.Len()-1], 0o600))
	if p.restore("c2", whole) == nil {
		t.Fatal("a restore overwrote a data folder")
	}
	if err := os.Rename(p.config(leader.Name).Data, survivor); err != nil {
		t.Fatal(err)
	}

	for from, want := range map[string][]string{whole: {"before", "operator"}, unended: {"before", "operator"}, survivor: {"before", "later", "operator"}} {
		for _, name := range coordinators {
			os.RemoveAll(p.config(name).Data)
		}
		if p.restore("c2", cut) == nil {
			t.Fatal("a backup that is cut short was restored")
		}
		if err := p.restore("c2", from); err != nil {
			t.Fatal(err)
		}
		p.start(coordinators...)
		p.check(p.recover("c2"))
		p.awaitReady("c1", "c2", "c3", "g1")
		var names []string
		for _, account := range must(operator.Accounts(ctx)).Accounts {
			if account.Revoked { // as all are but the restore's own
				names = append(names, account.Name)
			}
		}
		if after := must(operator.Pool(ctx)); !slices.Equal(names, want) || after.Epoch <= before.Epoch || after.Key != before.Key {
			t.Errorf("from %s: the accounts are %v, and the pool went from %v to %v", from, names, before, after)
		}
		p.stop(coordinators...)
	}
}

// The folder of one coordinator may lack objects that only the lost ones had.
func TestAPoolRestoredWithoutSomeObjectsNeedsOnlyAMajority(t *testing.T) {
	tier.Long(t)
	p, ctx := newPool(t, 3, "c1", "c2", "c3", "g1"), t.Context()
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	operator := p.operator(0)
	config := operator.Config()
	config.Token = must(operator.AddAccount(ctx, client.NewAccount{Name: "analyst"})).Token
	analyst := must(client.New(config))
	defer analyst.Close()
	job := must(analyst.Submit(ctx, must(jobfile.Load(must(kernels.Job{Shards: 1}.Write(t.TempDir())))), client.SubmitOptions{}))
	coordinators := must(operator.Pool(ctx)).Coordinators
	leader := coordinators[slices.IndexFunc(coordinators, func(c client.Coordinator) bool { return c.Role == "leader" })]

	p.stop("c1", "c2", "c3")
	survivor := filepath.Join(p.dir, "survivor")
	if err := errors.Join(os.Rename(p.config(leader.Name).Data, survivor), os.RemoveAll(filepath.Join(survivor, "objects"))); err != nil {
		t.Fatal(err)
	}
	for _, c := range coordinators {
		os.RemoveAll(p.config(c.Name).Data)
	}
	restored := must(node.Restore(p.config("c1"), []string{survivor}, node.RestoreOptions{AcceptLoss: true, OperatorToken: p.token}))
	if len(restored.Losses) != 1 || len(restored.Jobs) != 1 || restored.Jobs[0].ID != job.ID {
		t.Errorf("it has lost other things than the job's objects: %+v", restored)
	}
	p.start("c1", "c2")
	p.check(p.recover("c1", "c3"))
	p.awaitReady("c1", "c2", "g1")
	if _, err := p.reissue("analyst").Status(ctx, job.ID); err != nil {
		t.Error(err)
	}
}
