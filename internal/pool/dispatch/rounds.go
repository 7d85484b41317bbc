package dispatch

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
)

// A round is one pass over the blocks of a sealed job that are owed one kind of check. It logs each page that
// it has finished, so a new leader repeats only those that were open.

const (
	mostRounds = 64
	// The rounds keep checksPerSlot checks open, or leastChecks on a small fleet of short blocks.
	checksPerSlot, leastChecks = 4, 256
	// They draw, and look at, so many checks a second. That is a small part of the leader's time.
	checkDrawsPerSecond, checkVisitsPerSecond = 25_000, 100_000
	// A round logs what it has every roundPeriod seconds. A report may take reportPatience to be applied.
	roundPeriod, reportPatience = 0.5, 30
	// An open check is looked at as often, or checksPerShard times in a shard's time, and at least every longestVisitPeriod seconds.
	longestVisitPeriod = 5
	// A round lists no more blocks once it has had to leave mostSkipped.
	mostSkipped = 8
	// A job that still needs checks after a round rests for firstRoundRest seconds, doubled each time up to longestRoundRest.
	firstRoundRest, longestRoundRest = 2, 3600
	// Agents are timed only while mostlyIdle of the slots are idle. A draw that passes over the busy then at most doubles a colluder's odds.
	mostlyIdle = 0.5
	// While jobs run, checks wait until neither the fleet nor the leader has been busy for calmSeconds. Many agents idle
	// at the end of a large job of short shards, but that job still needs all of the leader's time.
	calmSeconds = 30
)

// checking is the dispatcher's part that has sealed jobs checked.
type checking struct {
	turns  checkTurns
	rounds []*round
	// purses are those of the rounds that may take busy slots.
	purses []*purse
	// The jobs before the serial unlisted may have been sealed under earlier leaders, and have yet to get their turns.
	unlisted uint64
	// clock counts the seconds in which most of the fleet was idle.
	clock float64
	// paused says that only firm checks should start. calmFrom is when that ends, even if jobs still run.
	paused   bool
	calmFrom float64
}

// A lane is the rounds that share room for open checks. Those that may take busy slots never wait for those that may not.
type lane struct {
	kind     schema.CheckKind
	asker    string
	pressing bool
}

type round struct {
	*turn
	job   *ledger.Job
	trust *trust.Job
	// purse is nil while it may use only idle machines.
	purse *purse
	heavy bool
	// crewSize is how many agents a heavy job has let in, and crewShards what they have checked since.
	crewSize, crewShards float64

	// edition is its job's [ledger.Job.SampleEdition] when it began, and since how far the log had come.
	edition uint32
	since   uint64
	cursor  ledger.CheckCursor
	// ahead are the blocks that have been listed, and have yet to be drawn for.
	ahead       []ledger.OwedBlock
	open        []*check
	nextToVisit int
	visitsDue   float64
	pages       map[int]*checkedPage
	skipped     int

	// report gathers what is yet to be logged. Only one is on its way at a time, so no page counts as done if a dissent in it was refused.
	report     *schema.Checked
	reportedAt float64
	reporting  bool
	ended      bool
}

func (r *round) lane() lane { return lane{r.kind, r.asker, r.purse != nil} }

// A checkedPage has so many blocks that have yet to be upheld, and so many shards to check in all.
type checkedPage struct {
	open   int
	shards uint64
	upheld []*schema.Upheld
}

func (d *Dispatcher) wantsChecks(j *ledger.Job, kind schema.CheckKind) bool {
	return j.NeedsChecks(kind) && !d.ledger.ReadsLostFiles(j)
}

// followChecks gives a job the turns that its state asks for, and ends the rounds that it no longer needs.
func (d *Dispatcher) followChecks(j *ledger.Job) {
	for _, kind := range ledger.CheckKinds {
		if j.NeedsChecks(kind) && d.ledger.ReadsLostFiles(j) {
			d.lackFiles[j.ID()] = true
		}
		if key := (turnKey{j.ID(), kind}); d.wantsChecks(j, kind) {
			d.weighTurn(d.checking.turns.want(key, j.Ended(), j.ChecksAskedBy()), j)
		} else if d.checking.turns.all[key] != nil {
			d.endRound(d.roundOf(key))
		}
	}
}

func (d *Dispatcher) roundOf(key turnKey) *round {
	if at := slices.IndexFunc(d.checking.rounds, func(r *round) bool { return r.turnKey == key }); at >= 0 {
		return d.checking.rounds[at]
	}
	return nil
}

// IsChecking reports whether agents may be running checks of a sealed job.
func (d *Dispatcher) IsChecking(job uint64) bool {
	return slices.ContainsFunc(d.checking.rounds, func(r *round) bool { return r.id == job })
}

// observeChecks comes before all else that follows from a command, so that no check is sent of a job that it has deleted.
func (d *Dispatcher) observeChecks(outcome ledger.Outcome) {
	d.checking.turns.noteDate(d.now, outcome.Date)
	for _, j := range slices.Concat(outcome.Changed, outcome.ToCheck) {
		d.followChecks(j)
	}
	if set := d.ledger.Set(outcome.Job); set != nil && outcome.OpenedSet { // its group may have changed
		for _, j := range set.Jobs() {
			d.followChecks(j)
		}
	}
	for d.ledger.Pool().ChecksOff && len(d.checking.rounds) > 0 {
		d.endRound(d.checking.rounds[0])
	}
	if report := outcome.Checked; report != nil {
		// The last report ends the round even if the job has lost a checker meanwhile.
		if r := d.roundOf(turnKey{report.Job, report.Kind}); r != nil && outcome.Err == nil && !report.Done && d.wantsChecks(r.job, r.kind) {
			r.reporting = false
			d.weighTurn(r.turn, r.job)
		} else {
			d.endRound(r)
		}
	}
}

// advanceChecks is the rounds' part of a tick. While the fleet or the leader is busy, only those go on that are overdue or asked for.
func (d *Dispatcher) advanceChecks(elapsed float64) {
	s := &d.checking
	isBusy := func() bool { return d.everyone.census.idleShare < idleEnough || d.pace.overloaded || d.pace.yields }
	if d.total.running > 0 && isBusy() {
		s.calmFrom = d.now + d.tuning.spedUp(calmSeconds)
	}
	if d.ledger.Pool().ChecksOff || d.ledger.Pool().Halted != "" {
		return
	}
	d.listOlderTurns()
	lines := s.turns.advance(d.now)
	for _, r := range slices.Clone(s.rounds) {
		d.reportRound(r)
	}
	d.sharePurses()
	if len(lines)+len(s.rounds) == 0 {
		return
	}
	if d.now >= d.everyone.census.takenAt+quietSeconds {
		d.takeCensus(d.everyone)
	}
	s.paused = isBusy() || d.total.running > 0 && d.now < s.calmFrom
	if d.everyone.census.idleShare >= mostlyIdle && !s.paused {
		s.clock += elapsed
	}
	var lanes []lane
	for _, r := range s.rounds {
		if r.purse != nil || !s.paused {
			d.visitChecks(r, elapsed, checkVisitsPerSecond*d.pace.stride/float64(len(s.rounds)))
			lanes = append(lanes, r.lane())
		}
	}
	for _, p := range s.purses {
		d.spendCredit(p)
	}
	for _, l := range lines {
		lanes = append(lanes, lane{l.kind, l.asker, true})
		if l.asker == "" && !s.paused {
			lanes = append(lanes, lane{kind: l.kind})
		}
	}
	slices.SortFunc(lanes, compareLanes)
	for _, l := range slices.Compact(lanes) {
		d.openChecks(l, 1/float64(max(len(s.purses)-1, 1)))
	}
}

// compareLanes puts the pressing ones first.
func compareLanes(a, b lane) int {
	switch {
	case a.pressing == b.pressing:
		return cmp.Or(cmp.Compare(b.kind, a.kind), cmp.Compare(a.asker, b.asker))
	case a.pressing:
		return -1
	}
	return 1
}

func (d *Dispatcher) roomForChecks(agents int) int {
	return max(leastChecks, int(checksPerSlot*d.everyone.census.meanSlots*float64(agents)))
}

func (d *Dispatcher) visitChecks(r *round, elapsed, most float64) {
	period := max(roundPeriod, min(r.job.ShardSeconds()/checksPerShard, longestVisitPeriod))
	for r.visitsDue = min(r.visitsDue+float64(len(r.open))*elapsed/period, max(most, 1)); r.visitsDue >= 1 && len(r.open) > 0; r.visitsDue-- {
		r.nextToVisit = (r.nextToVisit + 1) % len(r.open)
		d.visitCheck(r.open[r.nextToVisit])
	}
}

// openChecks draws for as many blocks as there is room for. If the rounds under way have none to give, it begins another.
// A lane that an analyst has asked for gets only a part of the room and the draws, since there may be many such.
func (d *Dispatcher) openChecks(l lane, part float64) {
	if l.asker == "" {
		part = 1
	}
	rounds := slices.DeleteFunc(slices.Clone(d.checking.rounds), func(r *round) bool { return r.lane() != l })
	most := int(math.Ceil(part * float64(d.roomForChecks(d.everyone.Size()))))
	for _, r := range rounds {
		most -= len(r.open)
	}
	most = min(most, int(math.Ceil(part*checkDrawsPerSecond*d.pace.stride)))
	for _, r := range rounds {
		room := min(most, d.roomForChecks(r.trust.Roster().Size())-len(r.open))
		if room > 0 && len(r.ahead) == 0 && !r.cursor.Done {
			r.list(d.ledger.BlocksToCheck(r.job, r.kind, &r.cursor))
			if len(r.ahead) == 0 && !r.cursor.Done {
				return // to list takes time, even if it finds nothing
			}
		}
		for ; room > 0 && len(r.ahead) > 0; room, most = room-1, most-1 {
			c := &check{OwedBlock: r.ahead[0], round: r, place: len(r.open)}
			if r.ahead, r.open = r.ahead[1:], append(r.open, c); c.Met {
				r.finish(c)
			} else {
				d.drawChecker(c)
			}
		}
		if r.heavy && r.crewShards >= crewShards*r.crewSize {
			d.growCrew(r)
		}
	}
	if most > 0 && float64(len(rounds)) < part*mostRounds {
		d.beginRound(l)
	}
}

// listOlderTurns gives turns to some more of the jobs that were sealed under earlier leaders.
func (d *Dispatcher) listOlderTurns() {
	s := &d.checking
	if s.unlisted == 0 {
		return
	}
	jobs := d.ledger.JobsToCheck(s.unlisted, mostRounds)
	if s.unlisted = 0; len(jobs) == mostRounds {
		s.unlisted = jobs[mostRounds-1].Serial()
	}
	for _, j := range jobs {
		d.followChecks(j)
	}
}

func (d *Dispatcher) takeTurn(l lane) *turn {
	s := &d.checking.turns
	line := s.line(l.kind, l.asker)
	switch {
	case l.asker != "":
		return s.takeOldest(line, math.Inf(-1))
	case l.pressing:
		return s.takeOldest(line, min(d.tuning.spedUp(d.tuning.IdleCheckWait), d.catchUpAfter()))
	}
	return line.takeNewest()
}

func (d *Dispatcher) beginRound(l lane) {
	s := &d.checking
	for t := d.takeTurn(l); t != nil; t = d.takeTurn(l) {
		j := d.ledger.Job(t.id)
		if !d.wantsChecks(j, t.kind) {
			s.turns.drop(t)
			continue
		}
		r := &round{turn: t, job: j, edition: j.SampleEdition(), since: d.ledger.Pool().Applied, heavy: isHeavy(j.Contract()), pages: map[int]*checkedPage{}, report: &schema.Checked{}, reportedAt: d.now}
		if r.trust = d.referee.NewJob(j, r.heavy); r.heavy {
			d.growCrew(r)
		}
		s.rounds = append(s.rounds, r)
		return
	}
}

// growCrew starts with the agents that the job itself started with, and doubles them as they earn their downloads.
func (d *Dispatcher) growCrew(r *round) {
	r.crewSize, r.crewShards = max(float64(int(minCrew)<<min(r.rests, 16)), 2*r.crewSize), 0
	rank := r.crewSize / float64(len(d.referee.Connected(r.trust.Group())))
	for range r.trust.Recruit(rank, rank) {
		continue
	}
}

func (r *round) list(blocks []ledger.OwedBlock) {
	r.ahead = blocks
	for _, b := range blocks {
		if r.pages[b.Page] == nil {
			r.pages[b.Page] = &checkedPage{}
		}
		r.pages[b.Page].open++
		r.pages[b.Page].shards += b.Shards
	}
}

func (r *round) uphold(c *check, index uint64) {
	// On a busy pool even a small page may take hours. It is cheap to log block by block, so a new leader need not repeat it.
	if page, upheld := r.pages[c.Page], c.Upheld(c.agent.ID(), index); r.job.HasEnlargedPages() {
		r.report.Upheld = append(r.report.Upheld, upheld)
	} else {
		page.upheld = append(page.upheld, upheld)
	}
	r.report.Runs += c.Span.Size()
	r.crewShards += float64(c.Span.Size())
	r.finish(c)
}

func (r *round) finish(c *check) {
	r.close(c)
	page := r.pages[c.Page]
	if page.open--; page.open == 0 {
		delete(r.pages, c.Page)
		r.report.Upheld = append(r.report.Upheld, page.upheld...)
		r.report.Pages, r.report.Shards = append(r.report.Pages, uint32(c.Page)), append(r.report.Shards, page.shards)
	}
}

// skip leaves a block that nobody can check now, and so its page, to a later round.
func (r *round) skip(c *check) {
	r.close(c)
	if r.skipped++; r.skipped >= mostSkipped {
		r.ahead, r.cursor.Done = nil, true
	}
}

func (r *round) close(c *check) {
	last := r.open[len(r.open)-1]
	r.open[c.place], last.place = last, c.place
	r.open[len(r.open)-1] = nil
	r.open = r.open[:len(r.open)-1]
}

// reportRound logs what a round has found, and ends it once there is no more.
func (d *Dispatcher) reportRound(r *round) {
	report, isOver := r.report, r.cursor.Done && len(r.ahead)+len(r.open) == 0
	report.Done = isOver && r.skipped == 0
	switch hasNews := report.Done || report.Runs > 0 || len(report.Pages)+len(report.Dissents) > 0; {
	case r.reporting && d.now > r.reportedAt+reportPatience, !r.reporting && isOver && !hasNews:
		d.endRound(r)
	case !r.reporting && hasNews && (isOver || len(report.Dissents) > 0 || d.now >= r.reportedAt+roundPeriod):
		report.Job, report.Kind, report.AvoidedEngines = r.id, r.kind, r.edition
		report.Since = r.since
		slices.SortFunc(report.Upheld, func(a, b *schema.Upheld) int { return cmp.Compare(a.Span, b.Span) })
		r.report, r.reporting, r.reportedAt = &schema.Checked{}, true, d.now
		d.out.Propose(&schema.Command{Op: &schema.Command_Checked{Checked: report}})
	}
}

// endRound takes nil for none. A large round has too many checks to cancel at once, so its agents' lines shed them later.
func (d *Dispatcher) endRound(r *round) {
	if r == nil {
		return
	}
	s := &d.checking
	s.rounds, r.ended = slices.DeleteFunc(s.rounds, func(other *round) bool { return other == r }), true
	for _, c := range r.open[:min(len(r.open), leasesPerCall)] {
		d.cancelCheck(c)
		c.leaveAgent()
	}
	r.open, r.ahead, r.pages = nil, nil, nil
	if d.workByID[r.id] == nil && !d.IsChecking(r.id) {
		d.out.Retire(r.id)
	}
	if d.wantsChecks(r.job, r.kind) {
		s.turns.rest(r.turn, d.tuning.spedUp(min(firstRoundRest*math.Exp2(float64(r.rests)), longestRoundRest)))
	} else {
		s.turns.drop(r.turn)
	}
}
