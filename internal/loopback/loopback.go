// Package loopback finds ports on this machine for servers that another process will start.
//
// Listening on port 0 and closing again will not do, since the system may give that port to anyone meanwhile.
package loopback

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

const (
	// Ports lie below those that systems give to outgoing connections, which start
	// at 16384 on some. So none is taken while its node is down, however many agents dial.
	firstPort, lastPort = 10240, 16384
	portAttempts        = 1000
)

// FreeAddress returns an address at which nothing listens, and claims it.
func FreeAddress() (address string, err error) {
	defer holdForks()()
	for range portAttempts {
		address = fmt.Sprint("127.0.0.1:", firstPort+rand.N(lastPort-firstPort))
		if err = Claim(address); err != nil {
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

// Claim keeps other pools on this machine off an address until this process ends.
// A TCP port looks free before its node listens, and while it is down, so the
// UDP port of that number serves as its lock. Nothing is read from it.
func Claim(address string) error {
	lock, err := net.ListenPacket("udp", address)
	if err == nil {
		claims.Store(address, lock)
	}
	return err
}
