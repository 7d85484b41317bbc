package race

import (
	"context"
	"net"
	"sync"
)

type wantedKey struct{}

// TakingTurns marks a request whose connection waits for its turn, if the transport dials [InTurn].
func TakingTurns(ctx context.Context) context.Context {
	return context.WithValue(ctx, wantedKey{}, ctx) // a transport passes on a request's values, but not its end
}

// InTurn opens only so many connections to an address at a time, and none for a request that has ended meanwhile.
//
// A transport goes on opening a connection after its request has been given up. So when a thousand calls lose their leader
// together, their handshakes can slow all answers past their time-outs. Each time-out costs a connection, and that never ends.
func InTurn(atOnce int, dial func(ctx context.Context, network, address string) (net.Conn, error)) func(context.Context, string, string) (net.Conn, error) {
	var turnsByAddress sync.Map
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if wanted, takesTurns := ctx.Value(wantedKey{}).(context.Context); takesTurns {
			stored, _ := turnsByAddress.LoadOrStore(address, make(chan struct{}, atOnce))
			turns := stored.(chan struct{})
			select {
			case turns <- struct{}{}:
				defer func() { <-turns }()
			case <-wanted.Done():
				return nil, context.Cause(wanted)
			}
		}
		return dial(ctx, network, address)
	}
}
