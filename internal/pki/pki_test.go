package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// handshake returns the client's error, or else the server's.
func handshake(client, server *tls.Config) error {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer listener.Close()
	served := make(chan error, 1)
	go func() {
		conn := must(listener.Accept())
		defer conn.Close()
		served <- conn.(*tls.Conn).Handshake()
	}()
	conn := must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	if err := tls.Client(conn, client).Handshake(); err != nil {
		return err
	}
	return <-served
}

// issuedAt returns an identity whose certificate was made at another time, as
// it would look to a machine whose clock is off by the opposite amount.
func issuedAt(a *Authority, role Role, offset time.Duration) *Identity {
	id := must(a.NewIdentity(role, "n1", "pool.example.org"))
	if err := id.Adopt(must(a.Renew(id.Certificate(), time.Now().Add(offset)))); err != nil {
		panic(err)
	}
	return id
}

const day = 24 * time.Hour

func TestAClientTrustsOnlyItsPoolsGateways(t *testing.T) {
	ours, theirs := must(NewAuthority()), must(NewAuthority())
	impostor := issuedAt(theirs, Gateway, 0)
	impostor.current.Load().Certificate[1] = ours.certificate.Raw
	// A gateway's key signs a certificate, and shows the true chain behind it.
	gateway := issuedAt(ours, Gateway, 0)
	leaf := must((&Authority{certificate: gateway.Certificate(), key: gateway.key}).Renew(gateway.Certificate(), time.Now()))
	minted := tls.Certificate{Certificate: [][]byte{leaf.Raw, gateway.Certificate().Raw, ours.certificate.Raw}, PrivateKey: gateway.key}

	for name, test := range map[string]struct {
		pin    Pin
		server *tls.Config
		want   error
	}{
		"its gateway":               {ours.Pin(), gateway.PublicTLS(), nil},
		"clock a month ahead":       {ours.Pin(), issuedAt(ours, Gateway, -31*day-RenewAfter).PublicTLS(), nil},
		"clock years behind":        {ours.Pin(), issuedAt(ours, Gateway, 20*365*day).PublicTLS(), nil},
		"expired":                   {ours.Pin(), issuedAt(ours, Gateway, -Lifetime-day).PublicTLS(), ErrExpired},
		"another pool":              {ours.Pin(), issuedAt(theirs, Gateway, 0).PublicTLS(), ErrUntrusted},
		"our root, another's leaf":  {ours.Pin(), impostor.PublicTLS(), ErrUntrusted},
		"a leaf signed by a leaf":   {ours.Pin(), &tls.Config{Certificates: []tls.Certificate{minted}}, ErrUntrusted},
		"a coordinator, no gateway": {ours.Pin(), issuedAt(ours, Coordinator, 0).PublicTLS(), ErrUntrusted},
		"no pin":                    {"", gateway.PublicTLS(), ErrUntrusted},
	} {
		if err := handshake(ClientTLS(test.pin), test.server); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestOrdinaryClientsAcceptAGatewayGivenTheAuthority(t *testing.T) {
	a := must(NewAuthority())
	config := ClientTLS(WebPKI)
	config.ServerName = "pool.example.org"
	if err := handshake(config, issuedAt(a, Gateway, 0).PublicTLS()); err == nil {
		t.Error("web-pki trusted an authority that the system does not")
	}
	config.RootCAs = x509.NewCertPool()
	config.RootCAs.AddCert(a.certificate)
	if err := handshake(config, issuedAt(a, Gateway, 0).PublicTLS()); err != nil {
		t.Error(err)
	}
}

func TestNodesCheckEachOther(t *testing.T) {
	ours, theirs := must(NewAuthority()), must(NewAuthority())
	coordinator, gateway := issuedAt(ours, Coordinator, 0), issuedAt(ours, Gateway, 0)
	stranger := issuedAt(theirs, Gateway, 0).DialTLS()
	stranger.VerifyConnection = nil

	if err := handshake(gateway.DialTLS(), coordinator.MutualTLS()); err != nil {
		t.Error(err)
	}
	if err := handshake(stranger, coordinator.MutualTLS()); !errors.Is(err, ErrUntrusted) {
		t.Errorf("another pool's gateway: %v", err)
	}
	if err := handshake(coordinator.DialTLS(), gateway.MutualTLS()); !errors.Is(err, ErrUntrusted) {
		t.Errorf("a gateway that poses as a coordinator: %v", err)
	}
}

func TestCredentialsReadBackAndDamageIsNamed(t *testing.T) {
	a, dir := must(NewAuthority()), t.TempDir()
	if err := errors.Join(a.Save(dir), issuedAt(a, Gateway, 0).Save(dir)); err != nil {
		t.Fatal(err)
	}
	if back := must(LoadAuthority(dir)); back.Pin() != a.Pin() || !back.SigningKey.Equal(a.SigningKey) || must(LoadIdentity(dir)).Peer().Name != "n1" {
		t.Error("the credentials changed")
	}
	for _, file := range must(os.ReadDir(dir)) {
		path := filepath.Join(dir, file.Name())
		if strings.HasSuffix(path, ".key") && must(file.Info()).Mode().Perm() != 0o600 {
			t.Errorf("others may read %s", file.Name())
		}
		sound := must(os.ReadFile(path))
		_ = os.WriteFile(path, sound[:len(sound)/2], 0o600)
		_, badAuthority := LoadAuthority(dir)
		_, badIdentity := LoadIdentity(dir)
		if err := errors.Join(badAuthority, badIdentity); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("half of %s: %v", file.Name(), err)
		}
		_ = os.WriteFile(path, sound, 0o600)
	}
}

func TestAnInvitationSurvivesPastingAndShowsDamage(t *testing.T) {
	pin := must(NewAuthority()).Pin()
	rapid.Check(t, func(t *rapid.T) {
		invite := Invite{
			Gateways: rapid.SliceOfN(rapid.StringMatching(`([a-z]{1,20}\.org|\[::1\]):[1-9][0-9]{0,3}`), 1, 5).Draw(t, "gateways"),
			CAPin:    rapid.SampledFrom([]Pin{pin, WebPKI}).Draw(t, "pin"),
			Secret:   rapid.SliceOfN(rapid.Byte(), secretBytes, secretBytes).Draw(t, "secret"),
		}
		word := invite.String()
		at := rapid.IntRange(0, len(word)-2).Draw(t, "at") // the last letter has spare bits
		if back, err := ParseInvite(" " + strings.ToUpper(word[:at]) + "\r\n" + word[at:] + "\n"); err != nil || !reflect.DeepEqual(back, invite) {
			t.Fatalf("read back as %v: %v", back, err)
		}
		typo := "a"
		if word[at] == 'a' {
			typo = "b"
		}
		for _, damaged := range []string{word[:at], word[:at] + typo + word[at+1:]} {
			if _, err := ParseInvite(damaged); err == nil {
				t.Fatalf("%q was accepted", damaged)
			}
		}
	})
	if _, err := ParseInvite(Invite{Gateways: []string{"a:1"}}.String()); err == nil {
		t.Error("an invitation without a pin was accepted")
	}
}

func FuzzParseInvite(f *testing.F) {
	f.Add(Invite{Gateways: []string{"a:1"}, CAPin: WebPKI, Secret: []byte{1}}.String())
	f.Fuzz(func(t *testing.T, word string) {
		invite, err := ParseInvite(word)
		if err != nil {
			return
		}
		if back, err := ParseInvite(invite.String()); err != nil || !reflect.DeepEqual(back, invite) {
			t.Fatalf("%v reads back as %v: %v", invite, back, err)
		}
	})
}

func TestNoLinkTakesAnOlderTLS(t *testing.T) {
	id := issuedAt(must(NewAuthority()), Gateway, 0)
	older := func(config *tls.Config) *tls.Config {
		config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
		return config
	}
	if err := handshake(older(ClientTLS(id.Pin())), older(id.PublicTLS())); err != nil {
		t.Fatal(err)
	}
	if handshake(older(ClientTLS(id.Pin())), id.PublicTLS()) == nil || handshake(ClientTLS(id.Pin()), older(id.PublicTLS())) == nil {
		t.Error("one end took TLS 1.2")
	}
}

func TestACertificateFromAWrongClockIsReplacedByARightOneOnly(t *testing.T) {
	const year = 365 * 24 * time.Hour
	authority, now := must(NewAuthority()), time.Now()
	for _, off := range []time.Duration{-year, 0, year} {
		id := must(authority.NewIdentity(Gateway, "g1"))
		madeAt := func(date time.Time) *x509.Certificate { return must(authority.Renew(id.Certificate(), date)) }
		must(0, id.Adopt(madeAt(now.Add(off))))
		if wrong := off != 0; id.NeedsRenewal(now) != wrong || id.GainsBy(madeAt(now), now) != wrong {
			t.Errorf("one that was made at %v needs renewal: %v", off, id.NeedsRenewal(now))
		}
		if id.GainsBy(id.Certificate(), now) || off == 0 && id.GainsBy(madeAt(now.Add(-year)), now) {
			t.Errorf("one that was made at %v is replaced by one that is no better", off)
		}
	}
}
