package launch

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/node"
)

const (
	// Ports lie below those that systems give to outgoing connections, which start
	// at 16384 on some. So none is taken while its node is down, however many agents dial.
	firstPort, lastPort = 10240, 16384
	portAttempts        = 1000
)

// LoopbackHosts gives each name free ports, and a data folder beside its plan's folder.
func LoopbackHosts(names ...string) ([]node.Host, error) {
	hosts := make([]node.Host, len(names))
	for i, name := range names {
		address, noAddress := freeAddress()
		monitor, noMonitor := freeAddress()
		if err := cmp.Or(noAddress, noMonitor); err != nil {
			return nil, err
		}
		// From config/NAME, so that the pool's folder can be moved.
		hosts[i] = node.Host{Name: name, Address: address, Monitor: monitor, Data: filepath.Join("..", "..", name)}
	}
	return hosts, nil
}

func freeAddress() (address string, err error) {
	defer holdForks()()
	for range portAttempts {
		address = fmt.Sprint("127.0.0.1:", firstPort+rand.N(lastPort-firstPort))
		if err = claim(address); err != nil {
			continue
		}
		var listener net.Listener
		if listener, err = net.Listen("tcp", address); err == nil {
			return address, listener.Close()
		}
	}
	return "", fmt.Errorf("found no free loopback port: %w", err)
}

// claims keeps the collector from closing them.
var claims sync.Map

// claim keeps other pools on this machine off an address until this process ends.
// A TCP port looks free before its node listens, and while it is down, so the
// UDP port of that number serves as its lock. Nothing is read from it.
func claim(address string) error {
	lock, err := net.ListenPacket("udp", address)
	if err == nil {
		claims.Store(address, lock)
	}
	return err
}
