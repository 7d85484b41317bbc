package node

import (
	"net/http"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

func TestALearnerTakesAKeepersObjectsButGivesItNone(t *testing.T) {
	learner := replica.Status{Role: replica.Learner, Behind: true}
	if put, get := servesKeeper(learner, http.MethodPut), servesKeeper(learner, http.MethodGet); put != nil || get == nil {
		t.Errorf("a put gets %v, and a read %v", put, get)
	}
}
