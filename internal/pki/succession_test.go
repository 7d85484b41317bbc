package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"
)

var (
	replacedAt = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	retiredAt  = replacedAt.Add(time.Hour)
)

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// generations returns a pool's keys through two replacements, each read back from its files.
func generations(t *testing.T) []*Authority {
	all := []*Authority{sure(NewAuthority())}
	for i := range 4 {
		step, at := all[i].Replace, replacedAt
		if i%2 == 1 {
			step, at = all[i].Retire, retiredAt
		}
		dir := t.TempDir()
		if err := sure(step(at.AddDate(i/2, 0, 0))).Save(dir); err != nil {
			t.Fatal(err)
		}
		all = append(all, sure(LoadAuthority(dir)))
	}
	return all
}

func shownBy(a *Authority, role Role) tls.ConnectionState {
	id := sure(a.NewIdentity(role, "node"))
	return tls.ConnectionState{PeerCertificates: append([]*x509.Certificate{id.Certificate()}, id.chain...)}
}

func TestNodesOneStepApartTrustEachOtherAndRetiredKeysOpenNothing(t *testing.T) {
	all := generations(t)
	for i, checker := range all {
		for j, peer := range all {
			err := sure(checker.NewIdentity(Coordinator, "c1")).MutualTLS().VerifyConnection(shownBy(peer, Coordinator))
			if keysOfPeer, oldestTrusted := (j+1)/2, i/2; (err == nil) != (keysOfPeer >= oldestTrusted) {
				t.Errorf("a node at step %d meets one at step %d: %v", i, j, err)
			}
		}
	}
}

func TestAPinMovesOnlyOnceTheOldKeysAreRetired(t *testing.T) {
	all := generations(t)
	for i, keys := range all {
		stored := all[0].Pin()
		follower := Follow(stored, func(_, to Pin) { stored = to })
		if err := follower.GatewayTLS().VerifyConnection(shownBy(keys, Gateway)); err != nil || stored != pinOf(all[i/2*2].certificate) {
			t.Errorf("step %d: %v, or the pin is wrong", i, err)
		}
		if err := follower.GatewayTLS().VerifyConnection(shownBy(all[0], Gateway)); (err == nil) != (i < 2) {
			t.Errorf("after step %d, the first keys give %v", i, err)
		}
	}
}

func TestAGatewayCannotExtendTheChainWithItsOwnKey(t *testing.T) {
	pool, own := sure(NewAuthority()), sure(NewAuthority())
	gateway := sure(pool.NewIdentity(Gateway, "g1"))
	link := sure(sign(authorityTemplate(own.certificate.Subject), gateway.Certificate(), &own.key.PublicKey, gateway.key))
	own.chain = []*x509.Certificate{own.certificate, link, gateway.Certificate(), pool.certificate}
	follower := Follow(pool.Pin(), nil)
	if err := follower.dialTLS(Coordinator).VerifyConnection(shownBy(own, Coordinator)); err == nil || follower.Pin() != pool.Pin() {
		t.Fatalf("got %v", err)
	}
}

func TestAHistoryAcceptsAKeyOnlyInItsTime(t *testing.T) {
	all := generations(t)
	history := all[2].History
	for _, test := range []struct {
		keys *Authority
		at   time.Time
		good bool
	}{
		{all[0], replacedAt.AddDate(-5, 0, 0), true}, {all[0], retiredAt, true}, {all[0], retiredAt.Add(time.Second), false},
		{all[1], replacedAt.Add(-time.Second), false}, {all[1], replacedAt, true}, {all[1], retiredAt.AddDate(50, 0, 0), true},
		{all[4], retiredAt, false},
	} {
		if err := history.Check(test.keys.SigningKey.Public().(ed25519.PublicKey), test.at); (err == nil) != test.good {
			t.Errorf("%+v gave %v", test, err)
		}
	}
	if history.Check(nil, replacedAt) == nil {
		t.Error("an unsigned export passes")
	}
}
