package keeper

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A distantBucket has the same value in every object.
type distantBucket struct{ Objects }

func (distantBucket) Get(objects.Name) ([]byte, error) {
	time.Sleep(200 * time.Millisecond)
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
		began := time.Now()
		made := Keeper{Objects: distantBucket{}}.Do(task)[0]
		if took := time.Since(began); made.Err() != nil || took > task.Patience() {
			t.Errorf("it took %v of %v, and gave %v", took, task.Patience(), made.Err())
		}
	})
}
