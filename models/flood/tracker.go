package flood

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Outlook is what a study can tell before it has ended. No result depends on it.
type Outlook struct {
	// Years is how many the baseline's average annual Loss rests on so far, or zero. Margin is half of its 95% interval.
	Years        uint64
	Loss, Margin float64
	// Left is the whole study's time, or zero if that is not known yet. AtLeast says that it lacks work which cannot be foreseen.
	Left    time.Duration
	AtLeast bool
}

const (
	// fewestYears give every replicate two, and so a margin that means something.
	fewestYears = 32
	// furtherFlood is the cost of a flood in which a reach fails, beside that of its year's first.
	furtherFlood = 0.7
)

// A Tracker is a Runner that follows all the jobs of one study. The Progress of the runner within must call [Tracker.Note].
type Tracker struct {
	Runner Runner

	study *study.Study
	now   func() time.Time

	mu            sync.Mutex
	begun         map[*Job]bool
	done          map[*Job]float64 // shards
	floods, years workRate         // the second is of fast mode's, which take no floods
	pricing       workRate         // in years, of full mode's floods that are solved already
	foretold      workload
	floodsPerYear float64
	likelyYears   float64
	found         Outlook
}

// A workRate has how much work had been done at some times.
type workRate []workDone

type workDone struct {
	at   time.Time
	work float64
}

// NewTracker returns one that lacks only its Runner.
func NewTracker(s *study.Study) *Tracker {
	return &Tracker{
		study: s, now: time.Now, begun: map[*Job]bool{}, done: map[*Job]float64{},
		foretold: workloadOf(s), floodsPerYear: float64(2+len(s.Reaches)) / 2, likelyYears: float64(s.Years),
	}
}

// ExpectDraft makes it follow the study's draft instead. It must come before any job.
func (t *Tracker) ExpectDraft() {
	t.study = shortened(t.study)
	if t.likelyYears, t.foretold.before = float64(t.study.Years), 1; t.study.Mode == sim.Fast {
		t.foretold.before = float64(len(draftPeriods) * len(t.study.Scenarios))
	}
}

// Run implements Runner.
func (t *Tracker) Run(ctx context.Context, job *Job) error {
	if job.ofBaseline && job.floods == nil {
		job.interim = func(outputs reduce.Outputs, shards uint64) { t.read(job, outputs, shards) }
	}
	if job.firstYears != nil {
		job.interimFiles = func(read func(uint64) ([]byte, error)) { t.readFiles(job, read) }
	}
	t.mu.Lock()
	t.begun[job] = true
	t.mu.Unlock()
	if err := t.Runner.Run(ctx, job); err != nil {
		return err
	}
	if job.ofBaseline {
		t.read(job, job.Result.Outputs, job.File.Contract.Shards)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.done[job] = float64(job.File.Contract.Shards)
	return nil
}

// read takes the outputs of the first shards of one of the baseline's years jobs. They may be any machine's mistake.
func (t *Tracker) read(job *Job, outputs reduce.Outputs, shards uint64) {
	file, terms, brief := *job.File, *job.File.Contract, *t.study
	file.Contract, terms.Shards = &terms, shards
	part := &Job{File: &file, rungs: job.rungs, floods: job.floods}
	part.Result.Outputs, part.tabled = outputs, min(job.tabled, part.years())
	all := append(slices.Clone(job.follows), part)
	if brief.Years = all.years(); brief.Years < fewestYears || part.years() > job.years() || part.CheckRows() != nil {
		return
	}
	t.take(&brief, readYears(&brief, all), job.follows.years()+job.years())
}

// readFiles does the same for the first files of the baseline's floods.
func (t *Tracker) readFiles(job *Job, read func(shard uint64) ([]byte, error)) {
	first := job.firstYears
	years, brief := first.goOn(job.File.Contract.Shards, read), *t.study
	if years == nil || len(years.years) < fewestYears {
		return
	}
	if brief.Years = uint64(len(years.years)); !brief.Scenarios[0].Site.Draws.Any() {
		years.stratify()
	}
	value := func(year int) float64 { return years.years[year].value }
	found := Scenario{AverageAnnualLoss: years.mean(value), StandardError: years.standardError(value), FloodsSolved: uint64(len(years.floods))}
	t.take(&brief, found, first.follows.years()+job.years())
}

// take notes what a study's first years give, while so many are being run.
func (t *Tracker) take(brief *study.Study, found Scenario, running uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if brief.Years < t.found.Years {
		return
	}
	t.found = Outlook{Years: brief.Years, Loss: found.AverageAnnualLoss, Margin: z95 * found.StandardError}
	t.floodsPerYear = float64(found.FloodsSolved) / float64(brief.Years)
	if brief.Precision != 0 && found.AverageAnnualLoss > 0 {
		needed := (&rounds{study: brief}).needed(PreciseFigure{Value: t.found.Loss, Margin: t.found.Margin})
		t.likelyYears = max(needed, float64(running))
	}
}

// Note takes how many of a job's shards are done. What it first hears of a job was done before, and says nothing of the pace.
func (t *Tracker) Note(job *Job, shards uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	done := max(float64(shards), job.worked)
	before, rate := done, &t.floods
	if shards, known := t.done[job]; known {
		before = shards
	}
	switch job.task() {
	case sim.Fast:
		rate = &t.years
	case sim.Price:
		rate = &t.pricing
	}
	t.begun[job], t.done[job] = true, max(done, before)
	rate.add(t.now(), (max(done, before)-before)*t.shardWork(job))
}

// shardWork returns that of one of a job's shards: in floods, or in years that take no floods.
func (t *Tracker) shardWork(job *Job) float64 {
	switch job.task() {
	case sim.Fast, sim.Price:
		return float64(job.number(1))
	case sim.Solve:
		return float64(job.number(1)) * costOfYear(t.floodsPerYear)
	}
	return job.cost
}

// costOfYear returns that of a year with so many floods, in floods that share nothing.
func costOfYear(floods float64) float64 { return 1 + float64(furtherFlood*(floods-1)) }

// Outlook returns the study's.
func (t *Tracker) Outlook() Outlook {
	t.mu.Lock()
	defer t.mu.Unlock()
	foretold, others, years := t.foretold.before, 0.0, float64(t.likelyYears*float64(t.foretold.years))
	yearsBegun, solving := false, false
	for job := range t.begun {
		done := t.done[job]
		left := float64((float64(job.File.Contract.Shards) - done) * job.cost)
		switch job.task() {
		case sim.Fast, sim.Solve:
			years, yearsBegun = years-float64(done*float64(job.number(1))), true
			continue
		case sim.Flows, sim.Maps, sim.Split, sim.Probe:
			foretold -= float64(float64(job.File.Contract.Shards) * job.cost)
		}
		others, solving = others+left, solving || left > 0
	}
	if yearsBegun && !solving { // so the rest were not needed
		foretold = 0
	}
	outlook, floods, seconds := t.found, max(foretold, 0)+others, 0.0
	outlook.AtLeast = t.study.Precision != 0
	_, local := t.Runner.(Local)
	// The first shards of a job end together, so the years go by their latter half. The floods before them differ too much for that.
	share := 1.0
	switch pace := t.years.pace(t.now(), latterHalf); {
	case t.study.Mode == sim.Fast && pace > 0 && !solving: // or else floods hold up the years, which says nothing of their pace
		seconds = max(years, 0) / pace
	case t.study.Mode == sim.Full && (local || yearsBegun): // a few dozen floods do not show what a large pool can do
		floods += float64(max(years, 0) * costOfYear(t.floodsPerYear))
		share = latterHalf
	default:
		outlook.AtLeast = true
	}
	if pace := t.floods.pace(t.now(), share); pace > 0 {
		seconds += floods / pace
	}
	if t.study.Mode == sim.Full {
		pricing, isKnown := t.pricingSeconds()
		// On one machine, pricing is nothing beside solving. A large pool solves so quickly that it may be much.
		seconds, outlook.AtLeast = seconds+pricing, outlook.AtLeast || !isKnown && !local
	}
	const longest = 1e9 // seconds, which a Duration holds
	outlook.Left = time.Duration(min(seconds, longest) * float64(time.Second))
	return outlook
}

// pricingSeconds returns the time to price the rest of every scenario's years, which no flood's time foretells.
func (t *Tracker) pricingSeconds() (_ float64, isKnown bool) {
	pace := 0.0
	if last := len(t.pricing) - 1; last >= 0 { // the time since then may have gone to another scenario's floods
		pace = t.pricing.pace(t.pricing[last].at, latterHalf)
	}
	if pace == 0 {
		return 0, false
	}
	years := float64(t.likelyYears * float64(len(t.study.Scenarios)))
	for job, done := range t.done {
		if job.task() == sim.Price {
			years -= float64(done * t.shardWork(job))
		}
	}
	return max(years, 0) / pace, true
}

const latterHalf = 0.5

func (r *workRate) add(now time.Time, work float64) {
	if last := len(*r) - 1; last >= 0 {
		if work += (*r)[last].work; last > 0 && now.Sub((*r)[last-1].at) < time.Second {
			*r = (*r)[:last]
		}
	}
	*r = append(*r, workDone{now, work})
}

// pace returns the work of a second, over the latest share of what is done.
func (r workRate) pace(now time.Time, share float64) float64 {
	const leastWork = 3 // one flood's time is mostly that of starting
	if len(r) == 0 || r[len(r)-1].work < leastWork {
		return 0
	}
	done := r[len(r)-1].work
	from := r[max(slices.IndexFunc(r, func(w workDone) bool { return w.work > (1-share)*done })-1, 0)]
	return (done - from.work) / max(now.Sub(from.at), time.Second).Seconds()
}
