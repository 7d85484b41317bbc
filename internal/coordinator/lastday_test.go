package coordinator

import (
	"testing"
	"time"
)

func TestInheritedShardsAreNoPartOfTheRate(t *testing.T) {
	before := shardCount{at: time.Unix(0, 0), accepted: 40_000}
	if rate := (shardCount{at: time.Unix(10, 0), accepted: 80_030, inherited: 40_010}).perSecondSince(before); rate != 2 {
		t.Errorf("got %g shards a second", rate)
	}
}

func TestADayIsThinnedAndKeepsItsMeanRate(t *testing.T) {
	now, twoDays := time.Unix(1e9, 0), []Sample{}
	for ago := range 2 * samplesLast / sampleEvery {
		twoDays = append(twoDays, Sample{Time: now.Add(-ago*sampleEvery - time.Second), ShardsPerSecond: float64(ago % 2 * 60)})
	}
	var day lastDay
	day.add(now, twoDays...)
	shown := day.thinned()
	if len(shown) != shownSamples || now.Sub(shown[0].Time) > samplesLast || shown[len(shown)-1].Time != twoDays[0].Time || shown[0].ShardsPerSecond != 30 {
		t.Errorf("%d samples, from %+v", len(shown), shown[0])
	}
}
