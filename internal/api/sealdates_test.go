package api_test

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestTheKeysPeriodCoversTheSealOfADeletedJob(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	job := p.analyst.finish(kernels.Job{Shards: 1})
	sealed := must(p.operator.NodeKeys(t.Context())).NewFrom
	p.analyst.run("job", "delete", job.ID)
	if from := must(p.operator.NodeKeys(t.Context())).NewFrom; !from.Equal(sealed) {
		t.Errorf("the key counts from %v, but sealed a job at %v", from, sealed)
	}
}
