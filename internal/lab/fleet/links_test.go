package fleet

import (
	"math"
	"testing"
)

func TestADownloadIsAsSlowAsItsBusiestLink(t *testing.T) {
	const gigabyte = 1e9
	for name, c := range map[string]struct {
		agents, office int
		caches         bool
		seconds, sent  float64
	}{
		"one agent":                  {1, 0, false, 160, 1},
		"the gateways":               {400, 0, false, 320, 400},
		"an office":                  {100, 1, false, 800, 100},
		"an office behind its cache": {100, 1, true, 160, 1},
	} {
		links := Terrain().Fleet.Links
		links.OfficeCaches = c.caches
		downloads, left, seconds := NewDownloads(links), c.agents, 0.0
		for number := range c.agents {
			downloads.Start(Seat{Number: number, Office: c.office}, 1, gigabyte, func() { left-- })
		}
		for ; left > 0; seconds++ {
			downloads.Pass(1)
		}
		if math.Abs(seconds-c.seconds) > 1 || math.Abs(downloads.Bytes/gigabyte-c.sent) > 0.01 {
			t.Errorf("%s: %v s and %.2f GB, want %v s and %v GB", name, seconds, downloads.Bytes/gigabyte, c.seconds, c.sent)
		}
	}
}
