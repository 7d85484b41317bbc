package node_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

func TestARevokedKeeperLosesWhatItHasUnderWay(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("g1")
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	defer stop()
	transport := &http.Transport{TLSClientConfig: p.identity(pki.Keeper, "k1", 0).DialTLS()}
	pin, err := transport.RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodGet, "https://"+p.Coordinators[0].Address+objects.PathPrefix+"pin?below=99999999999", nil)))
	p.check(err)
	defer pin.Body.Close()
	must(p.operator(0).RevokeGateway(t.Context(), "k1"))
	if _, _ = io.Copy(io.Discard, pin.Body); ctx.Err() != nil || pin.StatusCode != http.StatusOK {
		t.Errorf("the pin got %s, and then %v", pin.Status, ctx.Err())
	}
}

func TestACoordinatorThatMayHaveMissedARevocationServesNoKeeper(t *testing.T) {
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "g1", "c3")
	p.awaitReady("c1", "c2", "c3", "g1")
	held := func() (status int) {
		p.eventually("c3 answered", func() bool {
			status, _ = call(p.identity(pki.Keeper, "k1", 0).DialTLS(), "GET https://"+p.Coordinators[2].Address+objects.PathPrefix+"held")
			return status != 0
		})
		return status
	}
	p.eventually("the keeper was served", func() bool { return held() == http.StatusOK })
	p.stop("c3")
	p.eventually("the keeper was revoked", func() bool {
		_, err := p.operator(0).RevokeGateway(t.Context(), "k1")
		return err == nil
	})
	p.stop("c1", "c2")
	p.start("c3")
	if status := held(); status != http.StatusServiceUnavailable {
		t.Errorf("got %d", status)
	}
}

func TestNoRevokedOrMadeUpGatewayKeepsTheOldKeysInForce(t *testing.T) {
	p := newPool(t, 1, "c1", "g1", "g2")
	p.start("c1", "g1", "g2")
	p.awaitReady("g1", "g2")
	must(p.operator(0).RevokeGateway(t.Context(), "g2"))
	must(node.ChangeKeys(p.dir, (*pki.Authority).Replace))
	p.stop("c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("g1")
	time.Sleep(time.Second) // g2 dials twice a second
	must(node.CheckKeysArrived(p.dir, func() (client.NodeKeysList, error) {
		list, err := p.operator(0).NodeKeys(t.Context())
		list.Nodes = append(list.Nodes, client.NodeKeys{Name: "thief", Role: string(pki.Gateway), Keys: p.authority.KeysID()})
		return list, err
	}))
}

func TestWhileKeysAreReplacedOnlyACertificateOfTheNewOnesIsRenewed(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	stolen := p.identity(pki.Gateway, "g1", 0)
	must(node.ChangeKeys(p.dir, (*pki.Authority).Replace))
	p.authority = must(pki.LoadAuthority(p.dir))
	p.check(p.identity(pki.Gateway, "g1", 2*pki.Lifetime).Save(p.Folder("g1")))
	p.start("c1", "g1")
	p.awaitReady("g1")
	if status, why := call(stolen.DialTLS(), "POST https://"+p.Coordinators[0].Address+"/renew"); status != http.StatusForbidden {
		t.Errorf("the old key got %d %.100q", status, why)
	}
}
