package api

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestLargeReadsTakeTurnsAndOneAnalystCannotTakeAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room, ended := newReadingRoom(), make(chan struct{})
		read := func(analyst string, times int) (entered *atomic.Int64) {
			entered = new(atomic.Int64)
			for range times {
				go func() {
					leave, _ := room.enter(t.Context(), analyst, readingBytes/4)
					entered.Add(1)
					<-ended
					leave()
				}()
			}
			synctest.Wait()
			return entered
		}
		ana, bo, cy := read("ana", 8), read("bo", 2), read("cy", 1)
		if ana.Load() != 2 || bo.Load() != 2 || cy.Load() != 0 {
			t.Errorf("%d, %d and %d are reading", ana.Load(), bo.Load(), cy.Load())
		}
		// The bubble fails if this waits.
		leave, _ := room.enter(t.Context(), "di", modestBytes)
		leave()
		close(ended)
		if synctest.Wait(); ana.Load() != 8 || cy.Load() != 1 {
			t.Errorf("in the end %d and %d have read", ana.Load(), cy.Load())
		}
	})
}
