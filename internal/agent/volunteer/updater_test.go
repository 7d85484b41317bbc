package volunteer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnUpdateWaitsWhileTheDaysTrafficIsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u updater
		u.trafficUsed.Store(true)
		began := time.Now()
		time.AfterFunc(time.Hour, func() { u.trafficUsed.Store(false) })
		if !u.awaitTraffic(t.Context()) || time.Since(began) < time.Hour || time.Since(began) > time.Hour+trafficPoll {
			t.Errorf("it went on after %v", time.Since(began))
		}
	})
}
