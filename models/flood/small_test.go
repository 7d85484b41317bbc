package flood

import (
	"encoding/json"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func load(t *testing.T, site brook.Site, adjust func(*study.File)) *study.Study {
	t.Helper()
	s, err := study.Load(site.Write(t), adjust)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// outputsOfEveryMode runs the kernel in each of its three ways.
func outputsOfEveryMode(t *testing.T) (outputs []byte) {
	t.Helper()
	for _, mode := range []string{"fast", "full"} {
		s := load(t, brook.New(), func(f *study.File) { f.Mode, f.Years = mode, 40 })
		plan, err := Prepare(t.Context(), s, t.TempDir(), Local{})
		if err == nil {
			err = Local{}.Run(t.Context(), plan.Years[0])
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, job := range append(plan.Flows[0], plan.Years...) {
			text, err := json.Marshal(job.Result.Outputs)
			if err != nil {
				t.Fatal(err)
			}
			outputs = append(outputs, text...)
		}
	}
	return outputs
}
