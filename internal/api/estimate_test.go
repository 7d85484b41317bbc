package api

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
)

func TestAnEstimateAdvisesOnLongAndUnevenShards(t *testing.T) {
	for _, c := range []struct {
		shard, longest, job float64
		want                string
	}{
		{60, 200, 1500, ""},
		{0.001, 0.02, 5, ""},
		{60, 900, 1500, "too uneven"},
		{7200, 0, 1e6, "too long: machines leave"},
		{900, 0, 2000, "too long for so many slots"},
	} {
		got := advise(client.Estimate{ShardSeconds: c.shard, Seconds: c.job}, c.longest)
		if !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%+v got the advice %q", c, got)
		}
	}
}
