package dispatch

import "math"

// A trend is the straight line that best fits the logarithms of a job's costs to its shards' numbers. A job of
// few shards runs them in order, so only this can tell that its last ones are dearer, as when each is a larger flood.
type trend struct{ count, x, y, xx, xy, yy float64 }

func (t *trend) add(shard uint64, work float64) {
	if x, y := float64(shard), math.Log(work); work > 0 {
		*t = trend{t.count + 1, t.x + x, t.y + y, t.xx + x*x, t.xy + x*y, t.yy + y*y}
	}
}

// meanOf returns the mean work that the line gives some shards. It is zero unless the line rises by more than chance would make it.
func (t *trend) meanOf(shards gap) (work float64) {
	const leastTimings, standardErrors = 4, 2
	xx, xy, yy := t.xx-t.x*t.x/t.count, t.xy-t.x*t.y/t.count, t.yy-t.y*t.y/t.count
	if t.count < leastTimings || xx <= 0 {
		return 0
	}
	slope := xy / xx
	if slope <= standardErrors*math.Sqrt(max(yy-slope*xy, 0)/(t.count-2)/xx) {
		return 0
	}
	for shard := shards.start; shard < shards.end; shard++ {
		work += math.Exp(t.y/t.count+slope*(float64(shard)-t.x/t.count)) / float64(shards.end-shards.start)
	}
	return work
}
