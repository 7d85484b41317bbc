package node

import (
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
)

func TestHandshakesTakeTurnsAndAStalledClientKeepsNone(t *testing.T) {
	authority, _ := pki.NewAuthority()
	identity, err := authority.NewIdentity(pki.Gateway, "g1")
	if err != nil {
		t.Fatal(err)
	}
	turns, config := int64(runtime.GOMAXPROCS(0)), identity.PublicTLS()
	var computing atomic.Int64
	certificate := config.GetCertificate
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		defer computing.Add(-1)
		if computing.Add(1) > turns {
			t.Errorf("over %d handshakes compute at once", turns)
		}
		time.Sleep(20 * time.Millisecond)
		return certificate(hello)
	}
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := listenTLS(inner, config, nil, nil)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { _, _ = io.Copy(io.Discard, conn); conn.Close() }()
		}
	}()

	// Each client stalls once it has our answer, until all have theirs.
	var answered, clients sync.WaitGroup
	answered.Add(int(3 * turns))
	for range 3 * turns {
		clients.Go(func() {
			stalling, arrive := pki.ClientTLS(authority.Pin()), sync.OnceFunc(answered.Done)
			defer arrive()
			stalling.VerifyConnection = func(tls.ConnectionState) error { arrive(); answered.Wait(); return nil }
			conn, err := tls.Dial("tcp", listener.Addr().String(), stalling)
			if err != nil {
				t.Error(err)
				return
			}
			conn.Close()
		})
	}
	clients.Wait()
}
