package dispatch

const (
	// minTimings is how many shards' times make a mean worth acting on. Half as many do if they are a third of the job.
	minTimings = 8
	// maxCostSurprise bounds how far one unconfirmed time can move what is expected of other shards.
	maxCostSurprise = 16
	// A job has at most maxRegions regions, of at least minRegionShards.
	maxRegions, minRegionShards = 32, 1024
	// A job that is too small for two has a few of about smallRegionShards all the same, whose scouts tell its time left.
	smallRegionShards, fewestRegions, mostSmallRegions = 32, 4, 16
)

// A mean is of the work in a shard, in seconds on a worker of speed 1, or of the bytes in a value.
// It forgets nothing, since the last times to come in are those of the longest shards.
type mean struct{ value, count float64 }

func (m *mean) add(sum, count float64) {
	if m.count >= minTimings {
		sum = min(sum, count*m.value*maxCostSurprise)
	}
	m.count += count
	m.value += (sum - count*m.value) / m.count
}

// A region is a run of a job's pages. Neighbouring shards often cost alike, as when each is a larger
// flood than the last. So a few blocks of each region, its scouts, are cut early. Only they
// count in its mean: while a region is being run, its cheap shards are the first to come in. That is not so
// if shards are shorter than the way to their agents. All count then, or one slow start would mark a region for good.
type region struct {
	mean
	scouts int
	// What its tasks still need: the shards that have no vote yet, the runs of unknown cost
	// that the others lack, and the work in those whose cost is measured.
	firstRuns, laterRuns int64
	measured             float64
}

// costs is what first votes have shown of the work in a job's shards.
type costs struct {
	all, valueBytes mean
	regions         []region
	trend           trend // of a job that is too small for several regions
	// hint is the work in a shard that was expected beforehand, or zero.
	hint float64
	// How many scouts have yet to be timed, and how many have been.
	scoutsOut, scoutsBack int
	// uneven says that the regions differ by more than chance. dearest is the dearest that has uncut shards.
	uneven  bool
	dearest int
}

func (w *work) regionOf(shard uint64) *region { return &w.costs.regions[w.uncut.regionOf(shard)] }

// shardSeconds returns the mean work in one of the job's shards, or zero if that is not known yet.
func (w *work) shardSeconds() float64 {
	if all := w.costs.all; all.count >= minTimings || all.count >= float64(min(w.contract.Shards, max(w.contract.Shards/3, minTimings/2))) {
		return all.value
	}
	return 0
}

func (w *work) hasShortShards() bool { return 0 < w.outlook.shardTime && w.outlook.shardTime < latency }

// shardSecondsIn returns the same for a region.
func (w *work) shardSecondsIn(r *region) float64 {
	if w.costs.uneven && r.count >= minTimings {
		return r.value
	}
	return w.shardSeconds()
}

// seconds returns the task's expected work, or zero if nothing is known.
func (t *task) seconds() float64 {
	if t.measured > 0 {
		return t.measured * t.slowdown()
	}
	return t.meanSeconds()
}

// meanSeconds returns the work in an ordinary block of the task's size and region.
func (t *task) meanSeconds() float64 {
	return float64(t.span.Size()) * t.work.shardSecondsIn(t.region) * t.slowdown()
}

// book adds the runs that the task needs to its region's totals, or with -1 takes them out.
func (t *task) book(sign int64) {
	switch shards := sign * int64(t.span.Size()); {
	case t.side || t.place < 0:
	case t.firstIndex == 0:
		t.region.firstRuns += shards
	case t.measured == 0:
		t.region.laterRuns += shards * int64(t.missing)
		t.work.unconfirmed += shards
	default:
		t.region.measured += float64(sign) * t.measured * float64(t.missing)
		t.work.unconfirmed += shards
	}
}

// secondsLeft returns the work that the job still needs. It counts runs in progress as whole.
func (d *Dispatcher) secondsLeft(w *work) float64 {
	runs, seconds := d.runsPerShard(w), float64(w.backlog.shards)*w.shardSeconds()
	for i := range w.costs.regions {
		r := &w.costs.regions[i]
		seconds += r.measured + float64((int64(w.uncut.inRegion[i])+r.firstRuns)*runs+r.laterRuns)*w.shardSecondsIn(r)
	}
	return max(seconds, 0)
}

const (
	scoutsPerRegion = 32
	// A region differs from another if it costs dearer times as much.
	dearer = 1.5
)

// placeToCut returns from which shard on the job's next block should come. Two blocks in three are the
// next in order, so that the job's finished first shards grow steadily. The rest are scouts,
// and then come from the dearest region, because a job that ends on its longest shards ends slowly.
// A job with large values keeps to the order, since a value takes room until its neighbours are done.
func (w *work) placeToCut(inOrder uint64) uint64 {
	c, u := &w.costs, &w.uncut
	switch scouted := w.cuts / 3 % len(c.regions); {
	case w.cuts%3 != 1 || w.job.Bulky() || w.job.Order().Abreast || w.runsTo() < w.contract.Shards || u.skipTo > 0:
	case c.regions[scouted].scouts < scoutsPerRegion && u.inRegion[scouted] > 0:
		return uint64(scouted) * u.regionShards
	case u.inRegion[c.dearest] > 0 && w.shardSecondsIn(&c.regions[c.dearest]) > dearer*w.shardSecondsIn(w.regionOf(inOrder)):
		return uint64(c.dearest) * u.regionShards
	}
	return inOrder
}

func (w *work) compareRegions() {
	c, sum, timed, odd := &w.costs, 0.0, 0, 0
	for i, r := range c.regions {
		if r.count >= minTimings {
			sum, timed = sum+r.value, timed+1
		}
		if w.uncut.inRegion[i] > 0 && (r.value > c.regions[c.dearest].value || w.uncut.inRegion[c.dearest] == 0) {
			c.dearest = i
		}
	}
	for _, r := range c.regions {
		if ratio := r.value * float64(timed) / sum; r.count >= minTimings && max(ratio, 1/ratio) > dearer {
			odd++
		}
	}
	c.uneven = 4*odd > timed
}
