package fleet

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
)

func TestLateRunsTakeOnlySoManyInstances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns kernelTurns
		var running atomic.Int64
		finish := make(chan struct{})
		for range 4 * mostOutOfTurn {
			go func() {
				defer turns.take(contract.Hash{}, time.Second)()
				running.Add(1)
				<-finish
			}()
		}
		if time.Sleep(time.Minute); running.Load() != 1+mostOutOfTurn {
			t.Errorf("%d run at once", running.Load())
		}
		close(finish)
	})
}
