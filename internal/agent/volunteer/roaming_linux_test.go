package volunteer

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/loopback"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// A doorway passes connections on for those that it admits. The others hear nothing, as from a firewall.
type doorway struct {
	net.Listener
	mu     sync.Mutex
	admits func(from net.IP) bool
	conns  []net.Conn
}

func newDoorway(t *testing.T, to string) *doorway {
	d := &doorway{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { d.Close(); d.admit(nil) })
	go func() {
		for conn, err := d.Accept(); err == nil; conn, err = d.Accept() {
			d.mu.Lock()
			if d.conns = append(d.conns, conn); d.admits != nil && d.admits(conn.RemoteAddr().(*net.TCPAddr).IP) {
				go relay(conn, to)
			}
			d.mu.Unlock()
		}
	}()
	return d
}

func relay(inside net.Conn, to string) {
	defer inside.Close()
	if outside, err := net.Dial("tcp", to); err == nil {
		go func() { _, _ = io.Copy(outside, inside); outside.Close() }()
		_, _ = io.Copy(inside, outside)
	}
}

// admit also cuts every connection.
func (d *doorway) admit(whom func(net.IP) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, conn := range d.conns {
		conn.Close()
	}
	d.admits, d.conns = whom, nil
}

// startTinyproxy returns the address of a proxy that wants a password, and whose own connections come from an address.
func startTinyproxy(t *testing.T, from net.IP) string {
	program, err := exec.LookPath("tinyproxy")
	if err != nil {
		t.Skip("this needs tinyproxy")
	}
	address := must(loopback.FreeAddress())
	_, port, _ := net.SplitHostPort(address)
	config := filepath.Join(t.TempDir(), "tinyproxy.conf")
	err = os.WriteFile(config, fmt.Appendf(nil, "Listen 127.0.0.1\nPort %s\nBind %s\nBasicAuth ann sesame\n", port, from), 0o600)
	proxy := exec.Command(program, "-d", "-c", config)
	if err != nil || proxy.Start() != nil {
		t.Fatal("tinyproxy did not start", err)
	}
	t.Cleanup(func() { kill(proxy) })
	pooltest.Eventually(t, "tinyproxy listened", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return address
}

func TestALaptopMovesBetweenOfficeAndHomeWithNoHelp(t *testing.T) {
	tier.Long(t)
	v, home, proxysAddress := newVillage(t, 2), Home(t.TempDir()), net.IPv4(127, 0, 0, 2)
	invite := must(pki.ParseInvite(v.invite("ann").Word))
	proxy, gateway := newDoorway(t, startTinyproxy(t, proxysAddress)), newDoorway(t, invite.Gateways[0])
	invite.Gateways = []string{gateway.Addr().String()}
	anyone := func(net.IP) bool { return true }
	toOffice := func() { proxy.admit(anyone); gateway.admit(proxysAddress.Equal) }
	toHome := func() { proxy.admit(nil); gateway.admit(anyone) }

	// At the lowest priority it would wait for all other tests to end.
	must(0, home.saveSettings(Settings{LowPriority: false}))
	toOffice()
	v.start(home, nil, "join", invite.String(), "--proxy", "http://ann:sesame@"+proxy.Addr().String(),
		"--foreground", "--busy-percent", "0", "--mains-only=false")
	awaitStatus(t, home, Waiting, "")
	for i, move := range []func(){toHome, toOffice, toHome} {
		move()
		_, wantSealed := v.submit(kernels.Job{Seed: fmt.Sprint(i), Shards: 4, Assurance: "strict"})
		wantSealed()
	}
}
