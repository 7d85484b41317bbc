package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// snapshot copies all that stopped hosts have, with their settings' folders.
func (p *pool) snapshot(names ...string) (goBack func(names ...string)) {
	copies := p.t.TempDir()
	folders := func(name string) map[string]string {
		return map[string]string{p.Folder(name): filepath.Join(copies, name), p.config(name).Data: filepath.Join(copies, name+".data")}
	}
	for _, name := range names {
		for folder, copied := range folders(name) {
			p.check(errors.Join(os.MkdirAll(folder, 0o700), os.CopyFS(copied, os.DirFS(folder))))
		}
	}
	return func(names ...string) {
		for _, name := range names {
			for folder, copied := range folders(name) {
				p.check(errors.Join(os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(copied))))
			}
		}
	}
}

// goOnFromCopies is an operator who wrongly says that the copies on which c1 runs are the newest, and gives up whatever is named against them.
func (p *pool) goOnFromCopies() {
	p.t.Helper()
	p.says("c1", "tidepool recover")
	err := p.recover("c1")
	if err != nil && strings.Contains(err.Error(), "--lost ") {
		_, lost, _ := strings.Cut(err.Error(), "--lost ")
		err = p.recover("c1", strings.Split(lost, ",")...)
	}
	p.check(err)
}

func (p *pool) noteOf(witness string) string {
	note, _ := os.ReadFile(filepath.Join(p.Folder(witness), "founded.v1"))
	return string(note)
}

// witnessed makes a change, and waits until a gateway or keeper has stored a receipt for it. Its client keeps none.
func (p *pool) witnessed(witness string, change func(*client.Client)) {
	p.t.Helper()
	last := p.noteOf(witness)
	settle := func(what string) {
		p.eventually(witness+" has noted "+what, func() bool { return p.noteOf(witness) != last && len(strings.Fields(p.noteOf(witness))) == 5 })
		last = p.noteOf(witness)
	}
	change(p.operator(0))
	settle("the change")
	must(p.operator(0).SetHeartbeat(p.t.Context(), time.Second)) // in case that receipt was for an earlier one
	settle("a later one")
}

func (p *pool) awaitHalt(words string) {
	p.t.Helper()
	p.eventually("the pool halted, since "+words, func() bool {
		pool, _ := p.operator(0).Pool(p.t.Context())
		return strings.Contains(pool.Halted, words)
	})
}

func TestARevokedTokenNeverWorksThroughAGatewayThatSawItsRevocation(t *testing.T) {
	all := []string{"c1", "c2", "c3"}
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	analyst := p.ClientConfig(must(p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "hydrology"})).Token)
	p.stop(all...)
	goBack := p.snapshot(all...)
	p.start(all...)
	p.awaitReady("c1", "c2", "c3", "g1")
	p.witnessed("g1", func(operator *client.Client) { must(operator.RevokeToken(t.Context(), "hydrology")) })
	p.stop("c1", "c2", "c3", "g1")
	goForward := p.snapshot(all...)
	isRefused := func(words string) {
		p.eventually("the token is refused, since "+words, func() bool {
			_, err := pooltest.Client(t, analyst).Jobs(t.Context(), client.JobFilter{})
			if err == nil {
				t.Fatal("the revoked token works")
			}
			return strings.Contains(err.Error(), words)
		})
	}
	goBack(all...)
	p.start("c1", "c2", "c3", "g1")
	p.goOnFromCopies()
	isRefused("was revoked")
	p.awaitHalt("rolled back")

	p.stop(all...)
	goForward(all...)
	p.start(all...)
	p.goOnFromCopies()
	isRefused("was revoked")
	if halted := must(p.operator(0).Pool(t.Context())).Halted; halted != "" {
		t.Errorf("the newer disks are halted too: %s", halted)
	}
}

func TestAHaltedPoolRefusesAnOperatorWhomTheLostWritesRevoked(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	dismissed := p.ClientConfig(must(p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "dismissed", Role: client.Operator})).Token)
	p.stop("c1")
	goBack := p.snapshot("c1")
	p.start("c1")
	p.awaitReady("c1", "g1")
	p.witnessed("g1", func(operator *client.Client) { must(operator.RevokeToken(t.Context(), "dismissed")) })
	p.stop("c1", "g1")
	goBack("c1")
	p.start("c1", "g1")
	p.goOnFromCopies()
	p.awaitHalt("rolled back")
	if _, err := pooltest.Client(t, dismissed).NewEpoch(t.Context()); err == nil || !strings.Contains(err.Error(), "was revoked") {
		t.Fatalf("once its revocation is repeated, the operator gets %v", err)
	}
	p.stop("c1", "g1")
	p.forget("g1", "revoked.v1") // a gateway of an earlier release has only the receipt
	goBack("c1")
	for start := range 2 { // the second leader finds the pool halted already
		if p.start("c1", "g1"); start == 0 {
			p.goOnFromCopies()
		}
		p.awaitHalt("rolled back")
		if _, err := pooltest.Client(t, dismissed).NewEpoch(t.Context()); err == nil || !strings.Contains(err.Error(), "revoked in the writes") {
			t.Fatalf("the revoked operator gets %v", err)
		}
		p.stop("c1", "g1")
	}
	p.start("c1", "g1")
	p.awaitHalt("rolled back")
	_, added := p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "heir", Role: client.Operator})
	_, renewed := p.operator(0).NewToken(t.Context(), "dismissed")
	_, left := p.operator(0).RevokeToken(t.Context(), "operator")
	for _, err := range []error{added, renewed, left} {
		if err == nil || !strings.Contains(err.Error(), "new-epoch` first") {
			t.Fatalf("a hand-over that would leave nobody to end the halt gets %v", err)
		}
	}
	must(p.operator(0).RevokeToken(t.Context(), "dismissed"))
	must(p.operator(0).NewEpoch(t.Context()))
}

// The host is put back whole, and so is the gateway through which it is asked.
func TestAWitnessHaltsTheFirstHostOfAGrownPoolThatIsPutBack(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, when := range []string{"before it grew", "before its first start"} {
		for _, witness := range []string{"g2", "k1"} {
			t.Run(when+" "+witness, func(t *testing.T) {
				p := newPool(t, 1, "c1", "g1", "g2")
				p.check(p.AddKeepers(must(launch.LoopbackHosts("k1"))))
				if when == "before it grew" {
					p.start("c1", "g1")
					p.awaitReady("c1", "g1")
					p.stop("c1", "g1")
				}
				goBack := p.snapshot("c1", "g1")
				p.start("c1", "g1", witness)
				p.awaitReady("c1", "g1", witness)
				p.grow("c2")
				p.witnessed(witness, func(operator *client.Client) {
					must(operator.AddAccount(t.Context(), client.NewAccount{Name: "hydrology"}))
				})
				p.stop("c1", "c2", "g1", witness)
				goBack("c1", "g1")
				p.start("c1", "g1")
				if when == "before its first start" { // only the operator can found it again
					p.eventually("it is founded", func() bool { _, err := p.operator(0).Found(t.Context()); return err == nil })
				} else {
					p.goOnFromCopies()
				}
				p.start(witness)
				p.awaitHalt("A gateway or keeper holds its receipt")

				if halted := must(p.operator(0).NewEpoch(t.Context())).Halted; halted != "" {
					t.Fatal(halted)
				}
				p.awaitReady(witness)
				p.witnessed(witness, func(operator *client.Client) {
					must(operator.AddAccount(t.Context(), client.NewAccount{Name: "hydrology"}))
				})
			})
		}
	}
}

// No gateway or client has seen the later state, so only the coordinator can tell.
func TestACoordinatorThatComesBackWithLostWritesHaltsThePool(t *testing.T) {
	tier.Long(t)
	all := []string{"c1", "c2", "c3", "g1"}
	p := newPool(t, 3, all...)
	p.start(all...)
	p.awaitReady(all...)
	p.stop(all...)
	goBack := p.snapshot(all...)
	for range 2 { // so that c3's log says that the first is committed
		p.start(all...)
		p.awaitReady(all...)
		p.witnessed("g1", func(operator *client.Client) { must(operator.SetHeartbeat(t.Context(), time.Minute)) })
		p.stop(all...)
	}
	goForward := p.snapshot("c3")
	goBack(all...)
	p.start(all...)
	p.goOnFromCopies()
	p.awaitReady(all...)
	p.witnessed("g1", func(operator *client.Client) {
		must(operator.AddAccount(t.Context(), client.NewAccount{Name: "hydrology"}))
	})
	p.stop("c3")
	goForward("c3")
	p.start("c3")
	p.awaitHalt("c3 says that it holds confirmed writes")
}

func TestNoWitnessHaltsAPoolWithAForgeryOrTheReceiptOfADrill(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	receipt := func(change func(*client.Client)) string {
		p.witnessed("g1", change)
		return strings.Fields(p.noteOf("g1"))[4]
	}
	genuine := receipt(func(operator *client.Client) { must(operator.SetHeartbeat(t.Context(), time.Minute)) })
	copied := p.drillOf(p.backUp())
	copied.witnessed("g1", func(operator *client.Client) { must(operator.NewEpoch(t.Context())) })
	drill := strings.Fields(copied.noteOf("g1"))[4]

	thief := peer.NewClient(p.identity(pki.Gateway, "g1", 0).DialTLS())
	defer thief.CloseIdleConnections()
	const indexAt = 12 // a letter among the high bits of the entry's index
	testimony := peer.Testimony{Receipts: []string{drill, genuine, genuine[:indexAt] + "B" + genuine[indexAt+1:], "junk"}}
	p.check(thief.Call(t.Context(), p.Coordinators[0].Address+peer.WitnessPath, testimony, new(string)))
	if halted := must(p.operator(0).Pool(t.Context())).Halted; halted != "" {
		t.Error(halted)
	}
}

// awaitReadyOrHalted waits as `tidepool up` does.
func (p *pool) awaitReadyOrHalted(name string) {
	p.t.Helper()
	p.eventually(name+" is ready or halted", func() bool { return launch.Ready(p.t.Context(), launch.Node{Monitor: p.config(name).Monitor}) == nil })
}
