package room

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

const mb = 1_000_000

// A pool plays the API, the ledger and the leader.
type pool struct {
	disk    uint64
	quotas  map[string]uint64
	totals  Totals
	tenants Tenants
	jobs    []*job // unfinished
	sealed  int
	stored  uint64
}

// A job stores its result evenly over its shards, and then its root.
type job struct {
	Tenant
	rows, done uint64
	charged    Charge
	entered    bool
}

func newPool(disk uint64, analysts ...string) *pool {
	p := &pool{disk: disk, quotas: map[string]uint64{}, totals: NewTotals()}
	for _, name := range analysts {
		p.quotas[name] = 256 << 30
	}
	p.review()
	return p
}

func (p *pool) standing() *Standing {
	s := &Standing{Disks: Disks{RoomBytes: less(p.disk, p.stored)}, Accounts: map[string]Account{}, Working: p.totals.Working()}
	for name, quota := range p.quotas {
		s.Accounts[name] = Account{p.totals.Of(name), quota}
	}
	return s
}

func (p *pool) review() { p.tenants.Review(p.standing()) }

func (p *pool) charge(j *job, now Charge) {
	p.totals.Change(j.Analyst, j.charged, now)
	p.stored, j.Stored, j.charged = p.stored-j.Stored+now.Stored, now.Stored, now
}

func needOf(fixed, rows uint64) Need {
	return Need{Result: fixed + keptCopies*rows, Rows: rows, Working: fixed/4 + passingCopies*rows}
}

func (p *pool) submit(analyst string, need Need, rows uint64) (*job, *Shortage) {
	standing := p.standing()
	for _, j := range p.jobs {
		if j.entered {
			standing.BookGrowth(j.Analyst, j.Need, j.Grown, j.Stored)
		}
	}
	if short := standing.Check(analyst, Request{Jobs: 1, Need: need}); short != nil {
		return nil, short
	}
	j := &job{Tenant: Tenant{Analyst: analyst, Need: need, Shards: 20, Report: Report{Rest: math.Inf(1)}}, rows: rows}
	p.charge(j, need.Unfinished(0))
	p.jobs = append(p.jobs, j)
	return j, nil
}

// step runs one shard of a job if it may, and reports whether it did.
func (p *pool) step(j *job) bool {
	if !j.entered {
		j.entered = true
		p.tenants.Enter(&j.Tenant)
	}
	if j.Waits != Nothing || j.Paused || !p.tenants.Write(&j.Tenant, j.rows/j.Shards, 1) {
		return false
	}
	j.done++
	stored := (j.Need.Result - keptCopies*j.Need.Rows + j.rows) / j.Shards * j.done
	p.charge(j, j.Need.Unfinished(stored))
	if j.done == j.Shards {
		p.charge(j, Charge{Use: Use{Stored: stored + j.rows}})
		p.tenants.Leave(&j.Tenant)
		p.jobs, p.sealed = slices.DeleteFunc(p.jobs, func(other *job) bool { return other == j }), p.sealed+1
	}
	return true
}

// run has all jobs go on together until none can.
func (p *pool) run() {
	for idle := 0; idle < 2; idle++ {
		p.review()
		for _, j := range slices.Clone(p.jobs) {
			if p.step(j) {
				idle = -1
			}
		}
	}
}

func TestNoQueueTakesAnotherAnalystsRoom(t *testing.T) {
	var analysts []string
	for i := range 60 {
		analysts = append(analysts, fmt.Sprint(i))
	}
	p := newPool(56<<30, analysts...)
	for _, greedy := range analysts[1:] {
		for _, bytes := range []uint64{19 * mb, mb, 1000} {
			for short := (*Shortage)(nil); short == nil; {
				_, short = p.submit(greedy, needOf(bytes, 0), 0)
			}
		}
	}
	for range 10 {
		if _, short := p.submit(analysts[0], needOf(19*mb, 0), 0); short != nil {
			t.Fatal(short)
		}
	}
	if _, short := p.submit(analysts[1], needOf(19*mb, 0), 0); short == nil || short.ForOthers == 0 {
		t.Errorf("the longest queue got %v", short)
	}
}

func TestOneJobMayUseMostOfAnEmptyDisk(t *testing.T) {
	p := newPool(1000*mb, "ann", "bob")
	if _, short := p.submit("ann", Need{Result: 900 * mb, Working: 90 * mb}, 0); short != nil {
		t.Fatal(short)
	}
	if p.run(); p.sealed != 1 {
		t.Error("it has not ended")
	}
}

func TestEveryJobThatKeepsToItsBoundEndsAndHasItsWorkingRoom(t *testing.T) {
	for seed := range uint64(100) {
		random, p := rand.New(rand.NewPCG(seed, 0)), newPool(1000*mb, "ann", "bob", "cy")
		for range 600 {
			if random.IntN(4) == 0 {
				rows := random.Uint64N(40 * mb)
				_, _ = p.submit([]string{"ann", "bob", "cy"}[random.IntN(3)], needOf(littleBytes+random.Uint64N(60*mb), rows), rows)
				p.review()
			}
			if len(p.jobs) > 0 {
				p.step(p.jobs[random.IntN(len(p.jobs))])
			}
			promised := p.stored
			for _, j := range p.jobs {
				if j.entered && j.Waits == Nothing {
					promised += j.booked() + j.Need.Working
				}
			}
			if promised > p.disk {
				t.Fatalf("seed %d: the running jobs count on %d bytes", seed, promised)
			}
		}
		if p.run(); len(p.jobs) > 0 || p.stored > p.disk {
			t.Fatalf("seed %d: %d jobs are left, and %d bytes stored", seed, len(p.jobs), p.stored)
		}
	}
}

func TestASweepThatHasBookedTheWholeDiskAdvancesEvenly(t *testing.T) {
	p := newPool(1000*mb, "ann")
	for j, _ := p.submit("ann", needOf(20*mb, 0), 0); j != nil; j, _ = p.submit("ann", needOf(20*mb, 0), 0) {
		j.Sweep = Sweep{"ann", 1}
	}
	for len(p.jobs) > 0 {
		p.review()
		for i, j := range slices.Clone(p.jobs) {
			if !p.step(j) {
				t.Fatalf("variant %d waits at shard %d", i, j.done)
			}
		}
	}
}

func TestJobsThatPassTheirBoundEndInTurnAndLeaveOthersTheirRoom(t *testing.T) {
	for _, c := range []struct {
		quota  uint64
		lack   Lack
		sealed int
	}{{40 * mb, Quota, 2}, {1 << 40, Disk, 10}} {
		p := newPool(200*mb, "ann", "bob")
		p.quotas["ann"] = c.quota
		for range 16 {
			if _, short := p.submit("ann", needOf(0, 160), 8*mb); short != nil {
				t.Fatal(short)
			}
		}
		p.run()
		if p.sealed < c.sealed || p.stored > min(c.quota, p.disk) || slices.ContainsFunc(p.jobs, func(j *job) bool { return j.Waits != c.lack }) {
			t.Errorf("%d were sealed, and %d bytes stored, with a quota of %d", p.sealed, p.stored, c.quota)
		}
		other, short := p.submit("bob", needOf(mb/4, 0), 0)
		if p.run(); short != nil || other.done < other.Shards {
			t.Errorf("another analyst's job did not end: %v", short)
		}
		p.disk, p.quotas["ann"] = 1<<40, 1<<40
		if p.run(); len(p.jobs) > 0 {
			t.Errorf("%d still wait, with room enough", len(p.jobs))
		}
	}
}

func TestAJobThatCannotRunGivesItsWorkingRoomToTheNext(t *testing.T) {
	for name, stop := range map[string]func(*job){"paused": func(j *job) { j.Paused = true }, "stuck": func(j *job) { j.Stuck = true }} {
		p := newPool(100*mb, "ann")
		first, _ := p.submit("ann", Need{Result: 20 * mb, Working: 50 * mb}, 0)
		second, _ := p.submit("ann", Need{Result: 20 * mb, Working: 50 * mb}, 0)
		little, _ := p.submit("ann", needOf(mb, 0), 0)
		if !p.step(first) || p.step(second) || !p.step(little) || !p.tenants.InTheWay(&first.Tenant) {
			t.Fatal("only the second should wait, and for the first")
		}
		stop(first)
		if p.review(); !p.step(second) {
			t.Errorf("a job waits for one that is %s", name)
		}
	}
}

func TestAQueueLeavesRoomForWhatLingersInTheLog(t *testing.T) {
	p := newPool(200*mb, "ann")
	for short := (*Shortage)(nil); short == nil; {
		_, short = p.submit("ann", Need{Result: 10 * mb}, 0)
	}
	if booked := p.totals.Of("ann").Booked; booked > 110*mb || booked < 90*mb {
		t.Errorf("the queue has booked %d bytes", booked)
	}
}

func TestANewJobTakesNoRoomThatARunningOneHasBookedSince(t *testing.T) {
	p := newPool(1000*mb, "ann", "bob")
	growing, _ := p.submit("ann", needOf(0, 160), 150*mb)
	for range 4 {
		p.step(growing)
		p.review()
	}
	for j, _ := p.submit("bob", Need{Result: 10 * mb}, 0); j != nil; j, _ = p.submit("bob", Need{Result: 10 * mb}, 0) {
		j.Paused = true
	}
	if p.run(); growing.done < growing.Shards || len(p.jobs) < 10 {
		t.Errorf("beside %d later jobs, it has stopped at shard %d", len(p.jobs), growing.done)
	}
}

func TestAPausedJobHoldsNoneOfAnotherAnalystsBooking(t *testing.T) {
	checkQueueBehindAPausedJob(t, "bob")
}

func checkQueueBehindAPausedJob(t *testing.T, whose string) {
	p := newPool(100*mb, "ann", "bob")
	running, _ := p.submit("ann", needOf(5*mb, 0), 0)
	queued, _ := p.submit(whose, needOf(40*mb, 0), 0)
	for p.step(running); running.Pressure != Used && p.stored < p.disk; p.review() { // its values wait for one slow neighbour
		p.charge(running, running.Need.Unfinished(running.Stored+mb))
		running.OnDisks = running.Stored
	}
	running.Paused = true
	if p.run(); queued.done < queued.Shards || p.stored > p.disk {
		t.Errorf("the job that had booked its room did %d shards, and the disk would have to hold %d bytes", queued.done, p.stored)
	}
}

// A job with large pages books far less than its values take until they are merged.
func TestManyLittleJobsMergeBeforeTheyFillTheDisk(t *testing.T) {
	p := newPool(1000*mb, "ann")
	for range 200 {
		j, _ := p.submit("ann", needOf(mb, 0), 0)
		p.step(j)
	}
	untouched := p.jobs[0]
	for p.jobs[1].Pressure == Ample && p.stored < p.disk {
		for _, j := range p.jobs[1:] {
			p.charge(j, j.Need.Unfinished(j.Stored+mb/10))
			j.OnDisks = j.Stored
		}
		p.review()
	}
	if p.stored < p.disk/4 || p.stored > p.disk/2 {
		t.Errorf("they began to merge at %d of %d bytes", p.stored, p.disk)
	}
	if untouched.Pressure != Ample {
		t.Error("a job that keeps to its booking is slowed")
	}
}
