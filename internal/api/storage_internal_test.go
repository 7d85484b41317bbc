package api

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

func TestDoctorSaysThatAllIsInTheBucketOnlyIfItKnows(t *testing.T) {
	const all = "all bulk data is in the bucket's folder floods/17/"
	follower := objects.Report{Name: "c1", InBucket: true, Bucket: "s3/b/floods"}
	leader := objects.Report{Name: "c2", InBucket: true, Bucket: "s3/b/floods", BucketFolder: "floods/17/"}
	for _, c := range []struct {
		change   func(follower, leader *objects.Report)
		silent   []string
		severity client.Severity
		says     string
	}{
		{func(_, _ *objects.Report) {}, nil, client.Fine, all},
		{func(_, l *objects.Report) { l.Space = objects.Space{TotalBytes: 8 << 30} }, nil, client.Problem, all},
		{func(_, _ *objects.Report) {}, []string{"c3"}, client.Warning, "which bucket c3 has"},
		{func(f, _ *objects.Report) { f.Bucket += "s" }, nil, client.Problem, "c1 has s3/b/floodss"},
		{func(f, _ *objects.Report) { f.InBucket = false }, nil, client.Problem, "c1 has no bucket"},
		{func(_, l *objects.Report) { l.BucketFolder = "" }, nil, client.Warning, "could not be listed"},
		{func(_, l *objects.Report) { l.Missing = 1 }, nil, client.Warning, "floods/17/"},
		{func(_, l *objects.Report) { l.Lost = 1 }, nil, client.Problem, "lacks objects"},
		{func(_, l *objects.Report) { l.Forked = true }, nil, client.Warning, "new-epoch"},
	} {
		reports := []objects.Report{follower, leader}
		c.change(&reports[0], &reports[1])
		got := checkStores(&coordinator.Health{}, storeReports{reports: reports, silent: c.silent})
		if got.Severity != c.severity || !strings.Contains(got.Message, c.says) || strings.Contains(got.Message, all) != (c.says == all) {
			t.Errorf("want %v and %q, got %+v", c.severity, c.says, got)
		}
	}
}

func TestDoctorCountsADamagedStoreAsALostCopy(t *testing.T) {
	status := replica.Status{Members: []replica.Member{
		{Name: "c1", Voter: true, Reachable: true}, {Name: "c2", Voter: true, Reachable: true, Damage: "000012.blob is damaged"}, {Name: "c3", Voter: true, Reachable: true},
	}}
	if got := checkStores(&coordinator.Health{}, storeReports{members: status.Members}); got.Severity != client.Problem || !strings.Contains(got.Message, "000012.blob") {
		t.Errorf("%+v", got)
	}
	if got := checkCoordinators(viewCoordinators(status), status); !strings.Contains(got.Message, "c2 is catching up: stop no other") {
		t.Errorf("%+v", got)
	}
}
