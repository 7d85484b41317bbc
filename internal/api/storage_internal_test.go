package api

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
)

func TestDoctorNamesTheBucketsFolderAndSaysWhetherItIsComplete(t *testing.T) {
	for missing, want := range []client.Severity{client.Fine, client.Warning} {
		leader := objects.Report{Name: "c2", InBucket: true, BucketFolder: "floods/17/", Counts: objects.Counts{Missing: missing}}
		got := checkDisks(&coordinator.Health{}, []objects.Report{{Name: "c1", InBucket: true}, leader})
		if got.Severity != want || !strings.Contains(got.Message, "floods/17/") {
			t.Errorf("with %d objects missing: %+v", missing, got)
		}
	}
}
