package api

import (
	"testing"
	"time"
)

func TestInheritedShardsAreNoPartOfTheRate(t *testing.T) {
	var s samples
	s.add(sample{Time: time.Unix(0, 0), accepted: 40_000})
	s.add(sample{Time: time.Unix(10, 0), accepted: 80_030, inherited: 40_010})
	if rate := s.kept[1].ShardsPerSecond; rate != 2 {
		t.Errorf("got %g shards a second", rate)
	}
}
