package proof

import (
	"os"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestAStudyVerifiesWithItsTablesAndThenWithout(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := smallStudy()
	plain := site["study.toml"]
	s := seal(t, site.Append("study.toml", "\n[tables]\nby = 'occtype'\n"), 1000)
	for _, sets := range []int{3, 0} {
		file, err := s.export()
		if err != nil {
			t.Fatal(err)
		}
		if results, err := verify(t, file, false); err != nil || len(results.Scenarios[0].Summaries) != sets {
			t.Fatalf("%d sets of summaries give %v", sets, err)
		}
		if err := os.WriteFile(s.path, []byte(plain), 0o644); err != nil {
			t.Fatal(err)
		} else if sets > 0 {
			s.run(1000)
		}
	}
}
