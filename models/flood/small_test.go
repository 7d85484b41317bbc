package flood

import (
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
