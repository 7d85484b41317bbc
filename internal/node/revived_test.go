package node_test

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// accepts waits for an answer that says whether a token counts.
func (p *pool) accepts(token string, gateway int) (accepted bool) {
	p.t.Helper()
	p.eventually("the pool judged a token", func() bool {
		status, _ := call(pki.ClientTLS(p.authority.Pin()), "GET https://"+p.Gateways[gateway].Address+client.Prefix+"/jobs", "Authorization", "Bearer "+token)
		accepted = status == http.StatusOK || status == http.StatusForbidden
		return accepted || status == http.StatusUnauthorized
	})
	return accepted
}

func (p *pool) loseAndRestore(backup string) {
	p.t.Helper()
	p.stop("c1")
	p.empty("c1")
	p.token = must(node.Restore(p.config("c1"), []string{backup}, node.RestoreOptions{})).Token
	p.start("c1")
	p.check(p.recover("c1"))
}

func TestARestoreBringsBackNothingThatAGatewayKnowsToBeRevoked(t *testing.T) {
	p, ctx := newPool(t, 1, "c1", "g1", "g2"), t.Context()
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	operator, ended := p.operator(0), map[string]string{"operator": p.token}
	for _, name := range []string{"revoked", "replaced"} {
		ended[name] = must(operator.AddAccount(ctx, client.NewAccount{Name: name})).Token
	}
	ended["untouched"] = must(operator.AddAccount(ctx, client.NewAccount{Name: "untouched"})).Token
	invitation := must(operator.Invite(ctx, client.NewInvitation{Owner: "library"}))
	backup, machine := p.backUp(), strings.Repeat("ab", 32)

	ended["successor"] = must(operator.NewToken(ctx, "replaced")).Token
	must(operator.RevokeToken(ctx, "revoked"))
	must(operator.RevokeInvitation(ctx, invitation.ID))
	must(operator.RevokeGateway(ctx, "g2"))
	must(operator.BanKey(ctx, machine))
	p.token = must(operator.AddAccount(ctx, client.NewAccount{Name: "heir", Role: client.Operator})).Token
	must(p.operator(0).RevokeToken(ctx, "operator"))

	for _, gatewayIsUp := range []bool{false, true} {
		if !gatewayIsUp {
			p.stop("g1")
		}
		if p.loseAndRestore(backup); !gatewayIsUp {
			p.start("g1")
		}
		for name, token := range ended {
			if p.accepts(token, 0) {
				t.Fatalf("the ended token of %q works again", name)
			}
		}
		for _, account := range must(p.operator(0).Accounts(ctx)).Accounts {
			if due := account.Name == "untouched" || account.Name == "replaced"; account.Lapsed != due {
				t.Errorf("%q is due a new token: %v", account.Name, account.Lapsed)
			}
		}
		if !must(p.operator(0).Invitations(ctx)).Invitations[0].Revoked {
			t.Error("the invitation works again")
		}
		log := fmt.Sprint(must(p.operator(0).AuditLog(ctx, 100)))
		for _, action := range []string{"banned the key " + machine, "revoked gateway g2"} {
			if !strings.Contains(log, action) {
				t.Errorf("the restored pool has not %s: %s", action, log)
			}
		}
	}
}

func TestARestoreRevivesNoTokenThoughNoGatewaySurvives(t *testing.T) {
	p := newPool(t, 1, "c1", "g1", "g2")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	ended := must(p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "bob"})).Token
	backup := p.backUp()
	must(p.operator(0).RevokeToken(t.Context(), "bob"))
	p.stop("g1")
	p.loseAndRestore(backup)
	if p.start("g2"); p.accepts(ended, 1) {
		t.Fatal("the revoked token works")
	}

	// The gateway that knew of the revocation is too late to end what has been granted since.
	heir := must(p.operator(1).AddAccount(t.Context(), client.NewAccount{Name: "heir", Role: client.Operator})).Token
	reissued := must(p.operator(1).NewToken(t.Context(), "bob")).Token
	if p.start("g1"); !p.accepts(reissued, 0) || !p.accepts(p.token, 0) || !p.accepts(heir, 0) {
		t.Error("a token from after the restore is refused")
	}
}

func TestAGatewayThatWasOffUndoesNoLaterPardon(t *testing.T) {
	p, ctx := newPool(t, 1, "c1", "g1", "g2"), t.Context()
	p.start("c1", "g1", "g2")
	p.awaitReady("c1", "g1", "g2")
	operator, machine := p.operator(0), strings.Repeat("ab", 32)
	p.witnessed("g2", func(operator *client.Client) {
		must(operator.AddAccount(ctx, client.NewAccount{Name: "hydrology"}))
		must(operator.RevokeToken(ctx, "hydrology"))
		must(operator.BanKey(ctx, machine))
	})
	p.stop("g2")
	must(operator.UnbanKey(ctx, machine))
	p.loseAndRestore(p.backUp())
	token := p.reissue("hydrology").Config().Token
	p.start("g2")
	if !p.accepts(token, 1) {
		t.Error("the new token is refused")
	}
	if log := fmt.Sprint(must(p.operator(1).AuditLog(ctx, 100))); strings.Contains(log, "(repeated)") {
		t.Error(log)
	}
}

func TestADrillKnowsNoneOfThePoolsRevokedGateways(t *testing.T) {
	p := newPool(t, 1, "c1", "g2", "g1")
	p.start("c1", "g2")
	p.awaitReady("c1", "g2")
	must(p.operator(0).RevokeGateway(t.Context(), "g1"))
	backup := p.backUp()
	must(p.drillOf(backup).operator(0).Pool(t.Context()))
	p.loseAndRestore(backup)
	p.awaitReady("g2")
	if revoked := must(p.operator(0).RevokeGateway(t.Context(), "g3")).RevokedGateways; !slices.Contains(revoked, "g1") {
		t.Errorf("after a restore under the pool's own keys, only %v are revoked", revoked)
	}
}

// A leader restarts for new keys, and a witness then needs a receipt under those though nothing changes.
func TestALeaderThatHasRestartedGivesAReceiptForItsLastChange(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1", "g2")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	p.stop("c1", "g1")
	goBack := p.snapshot("c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	must(p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "hydrology"}))
	time.Sleep(15 * time.Second) // until the store is flushed, so that no start applies the change again
	p.stop("c1", "g1")
	p.start("c1", "g2")
	p.eventually("g2 has a receipt", func() bool { return len(strings.Fields(p.noteOf("g2"))) == 5 })
	p.stop("c1")
	goBack("c1", "g1")
	p.start("c1", "g1")
	p.goOnFromCopies()
	p.awaitHalt("A gateway or keeper holds its receipt")
}

// forget deletes a file of a gateway that is down.
func (p *pool) forget(gateway, file string) {
	p.t.Helper()
	for _, folder := range []string{p.Folder(gateway), p.config(gateway).Data} {
		p.check(filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
			if filepath.Base(path) == file {
				return os.Remove(path)
			}
			return err
		}))
	}
}

func TestASecondRestoreRevivesNoTokenThatTheFirstHadNoAccountFor(t *testing.T) {
	p, ctx := newPool(t, 1, "c1", "g1"), t.Context()
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	monday := p.backUp()
	ended := must(p.operator(0).AddAccount(ctx, client.NewAccount{Name: "bob"})).Token
	tuesday := p.backUp()
	must(p.operator(0).RevokeToken(ctx, "bob"))
	reissued := must(p.operator(0).NewToken(ctx, "bob")).Token
	p.loseAndRestore(monday)
	p.witnessed("g1", func(operator *client.Client) { must(operator.AddAccount(ctx, client.NewAccount{Name: "cy"})) })
	if p.loseAndRestore(tuesday); p.accepts(ended, 0) || p.accepts(reissued, 0) {
		t.Error("a token from before the restore works")
	}
}

func TestAHaltedPoolRepeatsRevocationsBeforeItsNewEpoch(t *testing.T) {
	p, ctx := newPool(t, 1, "c1", "g1"), t.Context()
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	must(p.operator(0).AddAccount(ctx, client.NewAccount{Name: "bob"}))
	endedInHalt := must(p.operator(0).AddAccount(ctx, client.NewAccount{Name: "cy"})).Token
	backup := p.backUp()
	p.stop("c1")
	goBack := p.snapshot("c1")
	p.start("c1")
	p.awaitReady("c1", "g1")
	p.witnessed("g1", func(operator *client.Client) { must(operator.RevokeToken(ctx, "bob")) })
	p.stop("c1")
	goBack("c1")
	p.start("c1")
	p.goOnFromCopies()
	p.awaitHalt("rolled back")
	if log := fmt.Sprint(must(p.operator(0).AuditLog(ctx, 100))); !strings.Contains(log, `revoked account "bob"`) {
		t.Error(log)
	}
	must(p.operator(0).RevokeToken(ctx, "cy"))
	if p.loseAndRestore(backup); p.accepts(endedInHalt, 0) {
		t.Error("a restore revives the token that was revoked in the halt")
	}
}

func TestAGatewayKeepsRevocationsAfterARestoreIsAbandoned(t *testing.T) {
	p, ctx := newPool(t, 1, "c1", "g1"), t.Context()
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	ended := must(p.operator(0).AddAccount(ctx, client.NewAccount{Name: "bob"})).Token
	backup := p.backUp()
	p.stop("c1")
	goBack := p.snapshot("c1")
	p.start("c1")
	first := p.token
	p.loseAndRestore(backup)
	p.witnessed("g1", func(operator *client.Client) { must(operator.BanKey(ctx, strings.Repeat("ab", 32))) })
	p.stop("c1", "g1")
	p.token = first
	goBack("c1")
	p.forget("g1", "founded.v1")
	p.start("c1", "g1")
	p.goOnFromCopies()
	p.awaitReady("c1", "g1")
	p.witnessed("g1", func(operator *client.Client) { must(operator.BanKey(ctx, strings.Repeat("cd", 32))) })
	p.loseAndRestore(backup)
	if p.accepts(ended, 0) || !strings.Contains(fmt.Sprint(must(p.operator(0).AuditLog(ctx, 100))), "banned the key cdcd") {
		t.Error("the earlier token works, or the later ban is lost")
	}
}

func TestARevocationInAHaltUndoesNoPardon(t *testing.T) {
	p, ctx, machine := newPool(t, 1, "c1", "g1"), t.Context(), strings.Repeat("ab", 32)
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	ended := must(p.operator(0).AddAccount(ctx, client.NewAccount{Name: "bob"})).Token
	must(p.operator(0).BanKey(ctx, machine))
	p.stop("c1")
	goBack := p.snapshot("c1")
	p.start("c1")
	p.awaitReady("c1", "g1")
	p.witnessed("g1", func(operator *client.Client) { must(operator.UnbanKey(ctx, machine)) })
	p.stop("c1")
	goForward := p.snapshot("c1")
	goBack("c1")
	p.start("c1")
	p.goOnFromCopies()
	p.awaitHalt("rolled back")
	must(p.operator(0).RevokeToken(ctx, "bob"))
	p.stop("c1")
	goForward("c1")
	p.start("c1")
	p.goOnFromCopies()
	if p.accepts(ended, 0) {
		t.Error("the newer disk revives the token")
	}
	if log := fmt.Sprint(must(p.operator(0).AuditLog(ctx, 100))); strings.Count(log, "banned the key") != 1 {
		t.Error(log)
	}
}

func TestARestoreWithTheKeysFromBeforeAReplacementRevivesNoToken(t *testing.T) {
	p, ctx := newPool(t, 1, "c1", "g1"), t.Context()
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	ended := must(p.operator(0).AddAccount(ctx, client.NewAccount{Name: "bob"})).Token
	backup := p.backUp()
	p.stop("c1")
	must(node.ChangeKeys(p.dir, (*pki.Authority).Replace))
	oldKeys, newKeys := p.authority, must(pki.LoadAuthority(p.dir))
	install := func(keys *pki.Authority) {
		p.check(os.RemoveAll(filepath.Join(p.Folder("c1"), "chain.pem")))
		p.check(os.RemoveAll(filepath.Join(p.Folder("c1"), pki.HistoryFile)))
		p.check(keys.Save(p.Folder("c1")))
	}
	startWith := func(keys *pki.Authority) {
		install(keys)
		if p.start("c1"); p.accepts(ended, 0) {
			t.Fatal("the revoked token works")
		}
	}
	p.start("c1")
	p.awaitReady("c1", "g1")
	p.witnessed("g1", func(operator *client.Client) { must(operator.RevokeToken(ctx, "bob")) })

	install(oldKeys)
	p.loseAndRestore(backup)
	p.gatewaySays("a key that this coordinator lacks")
	p.stop("c1")
	startWith(newKeys)

	// A leader that has lost nothing needs no new keys, as when a follower that has yet to get them takes over.
	p.witnessed("g1", func(operator *client.Client) { must(operator.RevokeGateway(ctx, "g9")) })
	p.stop("c1")
	startWith(oldKeys)
}
