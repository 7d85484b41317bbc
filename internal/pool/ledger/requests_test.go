package ledger

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestARequestIsForgottenOnlyOnceItIsOldAndManyHaveFollowed(t *testing.T) {
	r := newPackRig(t)
	ask := func(key string, time int64) Outcome {
		return r.Apply(r.pool.Applied+1, &schema.Command{Time: time, Origin: &schema.Origin{Request: []byte(key)}, Op: &schema.Command_Note{}}, r)
	}
	ask("first", 0)
	ask("after a jump of the clock", 2*requestSeconds)
	for i := range leastRequests {
		ask(fmt.Sprint(i), requestSeconds)
	}
	r.sweep(1) // and load
	if !ask("first", requestSeconds).Repeated {
		t.Error("it was forgotten too soon")
	}
	ask("last", requestSeconds+1)
	if r.sweep(1); r.Request([]byte("first")) != nil {
		t.Error("it is kept for ever")
	}
}

func TestACommandIsRefusedIfItsTokenWasReplacedOnItsWayToTheLog(t *testing.T) {
	r, former, token := newPackRig(t), contract.HashOf([]byte("former")), contract.HashOf([]byte("token"))
	r.must("", &schema.Command{Op: &schema.Command_PutAccount{PutAccount: &schema.Account{Name: "olga", TokenHash: token[:]}}})
	got := r.apply("olga", &schema.Command{Origin: &schema.Origin{TokenHash: former[:]}, Op: &schema.Command_HeartbeatMs{HeartbeatMs: 50}})
	if !errors.Is(got.Err, ErrRevoked) || r.pool.HeartbeatMs != 0 {
		t.Errorf("got %v", got.Err)
	}
}
