package pool

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

var update = flag.Bool("update", false, "rewrite the transcripts in testdata")

// TestTranscripts plays each file in testdata. Lines at the margin are steps or
// comments, and indented lines are what came of the step above. Each file is
// played twice: as it is, and with the ledger loaded afresh, and its sealed jobs evicted, wherever they can be.
//
// Workers and values are words. A span is a shard, or a range such as 4-7.
//
//	rule NAME N                   changes a number of the rules or the tuning
//	version N, recount            sets the version of the rules; goes on with a recount
//	trusted|novice NAME[@OWNER]…  enrols workers, whose class is what follows a dot in the name
//	submit SHARDS [strict|paired|screening|extends|rests-on|vouched]
//	vote WORKER SPAN VALUE [drawn|drawn-early] [spent=N] [stake=N] [budget=N] [owners=N] [on=ENGINE'S NUMBER] [awaited] [no-value] [arbiter-at-hand]
//	finish, seal, stop SHARDS, delete, resume TIMEOUT, ban|unban WORKER, leave WORKER…, vouch|unvouch WORKER, drop WORKER, job N, index N, show [WORKER…], classes, sample, pairs, dissenters
//
// A value of fails=N says that shard N fails. These steps go through a dispatcher:
//
//	lead                          a new leader takes over, and start lets it give out work
//	mixed                         makes each worker a class of its own
//	engines                       has workers say which they have, by their class: see rig.engines
//	attach|detach|pause WORKER…   forget WORKER loses its leases first
//	answer WORKER SPAN VALUE [twice]   a value of times-out abstains
//	work [WORKER=VALUE]…          all attached answer until there are no leases, rightly unless named; so may an ENGINE be, or WORKER/ENGINE
//	release WORKER SPAN, wait SECONDS, skip HOURS, why
func TestTranscripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			got := play(t, string(text), false)
			if *update {
				text = []byte(got)
				if err := os.WriteFile(path, text, 0o644); err != nil {
					t.Fatal(err)
				}
			}
			if got != string(text) {
				t.Errorf("the transcript has changed: run with -update, and review the diff\n%s", got)
			}
			if reloaded := play(t, string(text), true); reloaded != got {
				t.Errorf("a ledger loaded from its checkpoints went another way\n%s", reloaded)
			}
		})
	}
}

func play(t *testing.T, text string, reloads bool) string {
	rules := ledger.DefaultRules()
	rules.GambleLimit = 9 // or jobs this small would have no risk budget
	s := &script{rig: newRig(t, rules), said: map[string]string{}}
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, "\t") {
			continue
		}
		s.out.WriteString(line)
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			if reloads && s.dispatcher == nil {
				s.reload()
			}
			if reloads {
				s.evict()
			}
			s.step(words[0], words[1:])
			s.checkBooks()
			s.sayChanges()
		}
	}
	return s.out.String()
}

type script struct {
	*rig
	out strings.Builder
	// said is the last thing said of each job, block and worker.
	said map[string]string
}

func (s *script) say(format string, args ...any) { fmt.Fprintf(&s.out, "\t"+format+"\n", args...) }

func (s *script) step(verb string, args []string) {
	switch verb {
	case "rule":
		s.setRule(args[0], number(args[1]))
		s.reload()
	case "trusted", "novice":
		for _, arg := range args {
			name, owner, _ := strings.Cut(arg, "@")
			w := s.enrol(name, owner, verb == "trusted")
			s.said[name] = string(s.ledger.Standing(w))
		}
	case "submit":
		s.sayRefusal(s.submit(number(args[0]), args[1:]...))
	case "index":
		s.ledger.Apply(number(args[0]), &schema.Command{Op: &schema.Command_Note{}}, s.store)
	case "job":
		s.job = number(args[0])
	case "vote":
		s.vote(args[0], parseSpan(args[1]), args[2], args[3:])
	case "finish":
		s.sayRefusal(s.finish())
	case "seal":
		s.sayRefusal(s.apply(&schema.Command{Op: &schema.Command_Seal{Seal: s.job}}).Err)
	case "delete":
		s.sayRefusal(s.apply(&schema.Command{Op: &schema.Command_Delete{Delete: s.job}}).Err)
	case "stop":
		s.sayRefusal(s.stop(s.job, number(args[0])))
	case "recount":
		s.apply(&schema.Command{Op: &schema.Command_Recount{Recount: true}})
	case "version":
		s.setVersion(uint32(number(args[0])))
	case "suspend":
		pause := &schema.Configure{Job: s.job, Fields: []string{"paused"}, Settings: &schema.Settings{Paused: true}}
		s.sayRefusal(s.apply(&schema.Command{Op: &schema.Command_Configure{Configure: pause}}).Err)
	case "resume":
		resume := &schema.Configure{Job: s.job, Fields: []string{"paused"}, TimeoutMs: 1000 * number(args[0])}
		s.sayRefusal(s.apply(&schema.Command{Op: &schema.Command_Configure{Configure: resume}}).Err)
	case "ban":
		s.apply(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(s.ids[args[0]]), Banned: true}}})
	case "unban":
		s.setBanned(args[0], false)
	case "leave":
		for _, name := range args {
			s.apply(&schema.Command{Op: &schema.Command_Leave{Leave: &schema.Leave{Worker: uint32(s.ids[name]), UnixNanos: 1}}})
		}
	case "vouch", "unvouch":
		s.apply(&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: uint32(s.ids[args[0]]), Vouched: verb == "vouch"}}})
	case "drop":
		s.apply(&schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{DroppedBy: []uint32{uint32(s.ids[args[0]])}}}})
	case "classes":
		s.say("%d shards rest on one class", s.ledger.Job(s.job).OneClassShards())
	case "sample":
		confirmed, left := s.ledger.Job(s.job).SecondEngineShards()
		s.say("a second engine has confirmed %d shards, and %d are left", confirmed, left)
	case "dissenters":
		s.say("workers %v", s.ledger.Dissenters(s.ledger.Job(s.job)))
	case "pairs":
		s.say("%d shards rest on two votes", s.twoVoteShards(s.job))
	case "show":
		s.show(args)
	default:
		s.dispatch(verb, args)
		for _, line := range s.sent {
			s.say("%s", line)
		}
	}
	s.sent = nil
}

func (s *script) dispatch(verb string, args []string) {
	switch verb {
	case "lead":
		s.lead()
	case "mixed":
		s.mixed = true
	case "engines":
		s.engines = true
	case "start":
		s.dispatcher.Start(s.now)
	case "attach", "detach", "pause", "forget":
		for _, name := range args {
			s.connection(verb, s.ids[name])
		}
	case "answer":
		s.answer(s.ids[args[0]], parseSpan(args[1]), args[2], 1+len(args[3:]))
	case "release":
		s.release(s.ids[args[0]], parseSpan(args[1]))
	case "wait":
		s.wait(time.Duration(number(args[0])) * time.Second)
	case "skip":
		s.now += time.Duration(number(args[0])) * time.Hour
	case "work":
		s.work(args)
		s.sent = nil
	case "why":
		s.say("waiting: %q, searching: %v", s.dispatcher.Waiting(s.job), s.dispatcher.Searching(s.job))
	default:
		s.t.Fatalf("no step %q", verb)
	}
}

// setVersion goes back as no pool can, and forwards as they do.
func (s *script) setVersion(version uint32) {
	s.ledger.Pool().Rules = min(s.ledger.Pool().Rules, version)
	s.apply(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: version}})
}

// stop goes on with the shorter job.
func (r *rig) stop(job, shards uint64) error {
	request := &schema.Stop{Job: job, NewId: uint64(len(r.ledger.Jobs()) + 1), Shards: shards}
	if r.dispatcher != nil {
		request.Searched = r.dispatcher.SearchedThrough(job)
	}
	outcome := r.apply(&schema.Command{Op: &schema.Command_Stop{Stop: request}})
	if outcome.Err == nil {
		r.job = outcome.Job
	}
	return outcome.Err
}

func (s *script) setRule(name string, value uint64) {
	switch name {
	case "TrustStreak":
		s.rules.TrustStreak = int64(value)
	case "GambleLimit":
		s.rules.GambleLimit = int(value)
	case "SpotCheckEvery":
		s.rules.SpotCheckEvery = value
	case "ProbationShards":
		s.rules.ProbationShards = value
	case "RecheckBlocks":
		s.rules.RecheckBlocks = int(value)
	case "RecountBudget":
		s.rules.RecountBudget = int(value)
	case "SearchPercent":
		s.tuning.SearchShare = float64(value) / 100
	default:
		s.t.Fatalf("no rule %q", name)
	}
}

func (s *script) sayRefusal(err error) {
	if refusal, ok := errors.AsType[ledger.Refusal](err); ok {
		s.say("refused: %s", refusal)
	} else if err != nil {
		s.t.Fatal(err)
	}
}

func (s *script) vote(name string, span reduce.Block, value string, options []string) {
	said := answerOf(value)
	v := &schema.Vote{Worker: uint32(s.ids[name]), Job: s.job, Start: span.Start, Level: uint32(span.Level), Failure: said.Failure, Value: &schema.Tail{}}
	if v.Failure == nil {
		v.Hash = said.Hash[:]
	}
	for _, option := range options {
		switch option, count, _ := strings.Cut(option, "="); option {
		case "drawn":
			v.Drawn = s.ledger.Pool().Applied
		case "drawn-early":
			v.Drawn = s.ledger.Job(s.job).Serial()
		case "spent":
			v.Spent = uint32(number(count))
		case "owners":
			v.Owners = uint32(number(count))
		case "stake":
			v.Stake = uint32(number(count))
		case "budget":
			v.Budget = new(uint32(number(count)))
		case "on":
			v.Engine = uint32(number(count))
		case "awaited":
			v.Awaited = true
		case "arbiter-at-hand":
			v.ArbiterAtHand = true
		case "no-value":
			v.Value = nil
		default:
			s.t.Fatalf("no option %q", option)
		}
	}
	if outcome := s.count(v); len(outcome.NeedValue) > 0 {
		s.say("the value is needed")
	}
}

func (s *script) show(names []string) {
	for _, name := range names {
		w := s.ledger.Worker(s.ids[name])
		s.say("%s: streak %d of %d, %d verdicts, probation %d", name, w.CurrentStreak(), s.ledger.StreakNeeded(w), len(w.Verdicts()), w.Probation())
	}
	if len(names) == 0 {
		s.say("%d runs", s.ledger.Job(s.job).Runs())
	}
}

func (s *script) sayChanges() {
	note := func(subject, state string) {
		if s.said[subject] != state {
			s.said[subject] = state
			s.say("%s: %s", subject, state)
		}
	}
	for _, j := range s.ledger.Jobs() {
		for number := range j.Pages() {
			for b := range j.Page(number).Blocks() {
				note(fmt.Sprintf("job %d, %v", j.ID(), b.Span()), s.describeBlock(b))
			}
		}
		note(fmt.Sprintf("job %d", j.ID()), describeJob(j))
	}
	if s.ledger.Noisy() {
		note("the fleet", "noisy")
	}
	for _, w := range s.ledger.Workers() {
		note(w.Name(), string(s.ledger.Standing(w)))
		for _, o := range w.Objections() {
			note(fmt.Sprintf("%s, job %d", w.Name(), o.Job), fmt.Sprint("objected to at shard ", o.Start))
		}
	}
}

func (s *script) describeBlock(b ledger.Block) string {
	switch {
	case b.Inherited():
		return "inherited"
	case !b.Settled():
		return fmt.Sprintf("needs %d", s.ledger.Count(b, nil).Missing)
	case !b.HasValue():
		return fmt.Sprintf("settled: shard %d fails", b.Winner().Failure.GetShard())
	}
	return "settled on " + strings.TrimRight(string(b.Winner().Hash[:]), "\x00")
}

func describeJob(j *ledger.Job) string {
	text := fmt.Sprintf("%s, %d accepted", strings.ToLower(strings.TrimPrefix(j.State().String(), "STATE_")), j.Accepted())
	if j.Screened() != j.Accepted() {
		text += fmt.Sprintf(", %d screened", j.Screened())
	}
	if j.BudgetUsed() > 0 {
		text += fmt.Sprintf(", %d of its budget used", j.BudgetUsed())
	}
	if j.Failure() != nil {
		text += fmt.Sprintf(", at shard %d: %q", j.Failure().GetShard(), j.Failure().Text)
	}
	for _, e := range quorum.Engines() {
		if j.FaultyEngines().Has(e) {
			text += fmt.Sprint(", distrusts ", e)
		} else if j.AvoidedEngines().Has(e) {
			text += fmt.Sprint(", avoids ", e)
		}
	}
	if j.WorkKept() {
		text += ", work kept"
	}
	if j.Deleted() && j.Sealed() {
		text += ", votes kept"
	}
	if j.Dispute() != nil {
		text += fmt.Sprintf(", disputed at shard %d", j.Dispute().Start)
	}
	if j.Sealed() && j.VotesDropped() {
		text += ", votes dropped"
	}
	return text
}

// work has the attached workers answer every lease, a second apart, until no more come.
func (s *script) work(lies []string) {
	const quietSeconds, limit = 3, 200
	for quiet, rounds := 0, 0; quiet < quietSeconds; rounds++ {
		if quiet++; rounds == limit {
			s.t.Fatal("the work does not end")
		}
		s.wait(time.Second)
		for _, w := range s.ledger.Workers() {
			if leases := s.holds[w.ID()]; len(leases) > 0 && s.isAttached(w.ID()) {
				value := "right"
				engine := s.engineOf(w.ID(), leases[0]).String()
				for _, lie := range slices.Backward(lies) {
					if who, what, _ := strings.Cut(lie, "="); who == w.Name() || who == engine || who == w.Name()+"/"+engine {
						value = what
					}
				}
				s.answerLease(w.ID(), leases[0], value, 1)
				quiet = 0
			}
		}
	}
}

func answerOf(value string) (answer dispatch.Answer) {
	if shard, fails := strings.CutPrefix(value, "fails="); fails {
		answer.Failure = &schema.Failure{Shard: new(number(shard)), Text: []byte("it trapped")}
	}
	answer.Hash = contract.Hash(append([]byte(value), make([]byte, len(answer.Hash))...))
	return answer
}

func parseSpan(text string) reduce.Block {
	first, last, isRange := strings.Cut(text, "-")
	if !isRange {
		last = first
	}
	return reduce.Largest(number(first), number(last)+1, 30)
}

func number(text string) uint64 {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		panic(err)
	}
	return n
}
