package race

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestConnectionsOpenInTurnAndOnlyWhileWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int32
		opened := make(chan struct{})
		dial := InTurn(2, func(context.Context, string, string) (net.Conn, error) {
			begun.Add(1)
			<-opened
			return nil, net.ErrClosed
		})
		ask := func(ctx context.Context, address string, times int) {
			for range times {
				go func() { _, _ = dial(context.WithoutCancel(ctx), "tcp", address) }() // as a transport does
			}
		}
		expect := func(want int32, when string) {
			t.Helper()
			if synctest.Wait(); begun.Load() != want {
				t.Errorf("%s, %d connections were begun, want %d", when, begun.Load(), want)
			}
		}

		impatient, giveUp := context.WithCancel(t.Context())
		ask(TakingTurns(impatient), "a", 100)
		expect(2, "for a crowd")
		ask(TakingTurns(t.Context()), "a", 3)
		ask(TakingTurns(t.Context()), "b", 1)
		ask(t.Context(), "a", 1)
		expect(4, "with another address, and a request that takes no turn")
		giveUp()
		synctest.Wait()
		close(opened)
		expect(7, "after the crowd had given up")
	})
}
