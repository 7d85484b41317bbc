package sandboxbench

import (
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
)

func TestEveryWayGivesTheSameOutputs(t *testing.T) {
	long, _, err := builtIn()
	if err != nil {
		t.Fatal(err)
	}
	for _, w := range long {
		w.Contract.Args[1] = "3"
		if _, err := compare(t.Context(), w, 1); err != nil {
			t.Errorf("%s: %v", w.Name, err)
		}
	}
}

func TestAJobFileIsMeasured(t *testing.T) {
	path, err := kernels.Job{Name: "mine", Shards: 5, Input: []byte("terrain")}.Write(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	report, err := Run(t.Context(), Options{JobFile: path, Rounds: 1, Cores: 2, RateTime: time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	report.WriteText(&text)
	for _, want := range []string{"mine", "sandbox on wazero", "2 at once"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("the report lacks %q:\n%s", want, &text)
		}
	}
}
