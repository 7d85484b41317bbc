package proof

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestACataloguesExportVerifies(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := brook.Catalogued().Append("study.toml", "[economics]\ndiscount_rate = 0.03\nperiod = 50\n[[scenario]]\nname = 'raised'\nraise_floors = 1\ncost = 1e6\n")
	s := seal(t, site, 0)
	file, err := s.export()
	if err != nil {
		t.Fatal(err)
	}
	if results, err := verify(t, file, true); err != nil || results.Catalogue.Storms != 3 || results.Economics.Measures[0].Benefit.Value <= 0 {
		t.Fatalf("%+v: %v", results, err)
	}
	if err := os.WriteFile(filepath.Join(filepath.Dir(s.path), "front.csv"), []byte(strings.ReplaceAll(site["front.csv"], "400", "401")), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := s.export(); err == nil || !strings.Contains(err.Error(), "input storms of job baseline-storms") {
		t.Errorf("with another series for one storm: %v", err)
	}
}
