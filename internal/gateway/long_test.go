package gateway_test

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestAnAgentThatHasAJobHearsThatItsShardsAreLong(t *testing.T) {
	r, _, l := withLeader(t)
	j, a := newJob(1, 4), r.join(l)
	l.grant(a, j, 0)
	j.IsLong = true
	l.send(&wire.ToGateway{Jobs: []*wire.Job{j.Job}})
	if told := a.next().Jobs; len(told) != 1 || !told[0].IsLong {
		t.Errorf("it was told %v", told)
	}
}
