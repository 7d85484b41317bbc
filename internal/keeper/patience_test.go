package keeper

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

const distantRead = 200 * time.Millisecond

// A distantBucket has the same value in every object.
type distantBucket struct{ Objects }

func (distantBucket) Get(objects.Name) ([]byte, error) {
	time.Sleep(distantRead)
	return wire.Pack(encoded(1)), nil
}

func TestAKeeperHasTimeToReadEveryPageFromADistantBucket(t *testing.T) {
	task := sumOf(Root, slices.Repeat([]float64{1}, reduce.MaxKept)...)
	plan := &task.Plans[0]
	for i := range plan.Pieces {
		plan.Pieces[i].Object = &schema.Object{Size: math.MaxUint8}
	}
	plan.Sent = nil
	synctest.Test(t, func(t *testing.T) {
		began, last, longest := time.Now(), time.Now(), time.Duration(0)
		hear := func(peer.News) { last, longest = time.Now(), max(longest, time.Since(last)) }
		made := ForTask(peer.Listening(t.Context(), hear), nil, distantBucket{}, nil).Do(task)[0]
		if hear(peer.Moved); made.Err() != nil || longest > task.Patience() {
			t.Errorf("it gave no news for %v of %v, and gave %v", longest, task.Patience(), made.Err())
		}
		if took := time.Since(began); took > reduce.MaxKept*distantRead {
			t.Errorf("it took %v, which is more than one read for each page", took)
		}
	})
}

func TestAKeeperThatHangsIsNoticedSoonHoweverLargeItsTask(t *testing.T) {
	task := sumOf(Page, make([]float64, 4096)...)
	for i := range task.Plans[0].Pieces {
		task.Plans[0].Pieces[i].Object = &schema.Object{}
	}
	if patience := task.Patience(); patience > 5*time.Minute {
		t.Errorf("a keeper that hangs at once holds its job for %v", patience)
	}
}
