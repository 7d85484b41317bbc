package ledger

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestARequestIsForgottenOnlyOnceItIsOldAndManyHaveFollowed(t *testing.T) {
	r := newPackRig(t)
	ask := func(key string, time int64) Outcome {
		return r.Apply(r.pool.Applied+1, &schema.Command{Time: time, Origin: &schema.Origin{Request: []byte(key)}, Op: &schema.Command_Note{}}, r.records)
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

func TestAReportThatWasSentTwiceGoesWithItsJob(t *testing.T) {
	for _, order := range []string{"attach attach delete", "attach delete attach"} {
		r, report := newPackRig(t), contract.HashOf([]byte("r"))
		if err := r.submit("ann", 1); err != nil {
			t.Fatal(err)
		}
		for step := range strings.FieldsSeq(order) {
			if step == "delete" {
				r.must("ann", &schema.Command{Op: &schema.Command_Cancel{Cancel: 1}})
				r.must("ann", &schema.Command{Op: &schema.Command_Delete{Delete: 1}})
				continue
			}
			r.must("ann", &schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{
				Hash: report[:], Size: 1, Extents: []*schema.Extent{{Pack: r.add("ann", 7, "r"), Count: 1}},
			}}})
			r.must("ann", &schema.Command{Origin: &schema.Origin{Request: []byte("id")}, Op: &schema.Command_Configure{Configure: &schema.Configure{
				Job: 1, Fields: []string{"report"}, Settings: &schema.Settings{Report: report[:]},
			}}})
		}
		if r.Blob(report) != nil || r.StoredBytes()["ann"] > 0 {
			t.Errorf("after %s, %d bytes are left", order, r.StoredBytes()["ann"])
		}
	}
}
