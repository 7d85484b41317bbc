package race

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"time"
)

// addressHeadStart leaves a command time for several silent addresses.
const addressHeadStart = 500 * time.Millisecond

// DialTLS connects to any one of a name's addresses, which may be those of several gateways.
// They race to the end of the handshake, since a frozen process still accepts connections.
// Their order is random, so that a caller who tries again gets past one that has no leader.
func DialTLS(ctx context.Context, dial func(ctx context.Context, network, address string) (net.Conn, error), config *tls.Config, address string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts, err := net.DefaultResolver.LookupHost(ctx, name)
	if err != nil {
		return nil, err
	}
	var attempts []Attempt
	for _, i := range rand.Perm(len(hosts)) {
		attempts = append(attempts, func(ctx context.Context) (net.Conn, error) {
			conn, err := dial(ctx, "tcp", net.JoinHostPort(hosts[i], port))
			if err != nil {
				return nil, err
			}
			return Secure(ctx, conn, config, address)
		})
	}
	return First(ctx, addressHeadStart, attempts)
}

// Secure shakes hands with the server at address, or closes conn.
func Secure(ctx context.Context, conn net.Conn, config *tls.Config, address string) (net.Conn, error) {
	config = config.Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return secured, nil
}
