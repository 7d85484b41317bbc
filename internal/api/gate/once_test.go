package gate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestCopiesOfADeedTakeTurnsAndLeaveNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d deeds
		ctx, giveUp := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer giveUp()
		done := make(chan string, 5)
		for _, key := range []string{"drain", "drain", "drain", "drain", "add"} {
			go func() {
				if end, err := d.begin(ctx, key); err == nil {
					time.Sleep(time.Second)
					end()
					done <- key
				}
			}()
		}
		for second, want := range []int{2, 3, 4, 4} { // the last copy has given up by its turn
			time.Sleep(time.Second)
			if synctest.Wait(); len(done) != want {
				t.Errorf("%d are done after %d s, want %d", len(done), second+1, want)
			}
		}
		for key := range d.underWay.Range {
			t.Errorf("%q is still kept", key)
		}
	})
}
