package pool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

const (
	study, sweep        = schema.SetKind_SET_KIND_STUDY, schema.SetKind_SET_KIND_SWEEP
	screening, standard = schema.Assurance_ASSURANCE_SCREENING, schema.Assurance_ASSURANCE_STANDARD
)

// A setRig has three trusted workers who vote alike, and the set that it opened last.
type setRig struct {
	*rig
	set, lastID uint64
}

func newSetRig(t testing.TB) *setRig {
	r := &setRig{rig: newRig(t, ledger.DefaultRules()), lastID: 1000}
	for _, name := range []string{"ann", "bob", "cy"} {
		r.enrol(name, "", true)
	}
	return r
}

func (r *setRig) newID() uint64 { r.lastID++; return r.lastID }

func (r *setRig) open(wanted *schema.Set, jobs ...uint64) {
	wanted.Id, wanted.Analyst, wanted.Key = r.newID(), "analyst", "key"
	r.set = r.must(&schema.Command{Op: &schema.Command_OpenSet{OpenSet: &schema.OpenSet{Set: wanted, Jobs: jobs}}}).Job
}

// offer submits a job to the set. Its seed stands for all of its contract but the shards.
func (r *setRig) offer(place, seed string, shards uint64, changes ...func(*schema.Submit)) ledger.Outcome {
	c := contract.Contract{
		Kernel: testKernel, Seed: seed, Shards: shards, MemoryBytes: contract.PageBytes,
		Outputs: []contract.Output{{Name: "sum", Type: contract.I64, Length: 1, Reduce: contract.Sum}},
	}
	submit := &schema.Submit{Order: &schema.Order{Id: r.newID(), Analyst: "analyst", Contract: c.Encode(), SubmittedKernel: testKernel[:], Set: r.set, Place: place}}
	if s := r.ledger.Set(r.set); s != nil {
		submit.Order.Assurance = s.Record().Assurance
	}
	for _, change := range changes {
		change(submit)
	}
	return r.apply(&schema.Command{Op: &schema.Command_Submit{Submit: submit}})
}

func (r *setRig) add(place, seed string, shards uint64, changes ...func(*schema.Submit)) uint64 {
	r.t.Helper()
	outcome := r.offer(place, seed, shards, changes...)
	if outcome.Err != nil {
		r.t.Fatal(outcome.Err)
	}
	return outcome.Job
}

func extending(base uint64) func(*schema.Submit) {
	return func(s *schema.Submit) { s.Order.Extends = base }
}

func reading(source uint64, root string) func(*schema.Submit) {
	return func(s *schema.Submit) {
		s.Order.RestsOn, s.Order.Readings = append(s.Order.RestsOn, source), append(s.Order.Readings, &schema.Reading{Job: source, Root: []byte(root)})
	}
}

// compute has a job's shards before end voted on until they are settled.
func (r *setRig) compute(job, end uint64, value string, voters ...string) {
	hash := answerOf(value).Hash
	if len(voters) == 0 {
		voters = []string{"ann", "bob", "cy"}
	}
	j := r.ledger.Job(job)
	for shard := range end {
		for _, name := range voters {
			if j.Sealed() || j.SettledPrefix() <= shard {
				r.count(&schema.Vote{Worker: uint32(r.ids[name]), Job: job, Start: shard, Hash: hash[:], Value: &schema.Tail{}, Drawn: r.ledger.Pool().Applied})
			}
		}
	}
}

// complete computes a job, and asks for it to end with a root.
func (r *setRig) complete(job uint64, root string) error {
	r.compute(job, r.ledger.Job(job).Contract().Shards, "right")
	r.job = job
	return r.finishWith([]byte(root))
}

func (r *setRig) mustComplete(job uint64, root string) uint64 {
	r.t.Helper()
	if err := r.complete(job, root); err != nil {
		r.t.Fatal(err)
	}
	return job
}

func (r *setRig) cancel(id uint64) error {
	return r.apply(&schema.Command{Op: &schema.Command_Cancel{Cancel: id}}).Err
}

func (r *setRig) seal(id uint64) error {
	return r.apply(&schema.Command{Op: &schema.Command_Seal{Seal: id}}).Err
}

func (r *setRig) remove(id uint64) error {
	return r.apply(&schema.Command{Op: &schema.Command_Delete{Delete: id}}).Err
}

func (r *setRig) removeAllRuns() error {
	return r.apply(&schema.Command{Op: &schema.Command_DeleteRuns{DeleteRuns: &schema.DeleteRuns{Set: r.set}}}).Err
}

func (r *setRig) pause(id uint64, paused bool) error {
	change := &schema.Configure{Job: id, Fields: []string{"paused"}, Settings: &schema.Settings{Paused: paused}}
	return r.apply(&schema.Command{Op: &schema.Command_Configure{Configure: change}}).Err
}

func (r *setRig) stopAll(shards uint64) error {
	return r.apply(&schema.Command{Op: &schema.Command_StopSet{StopSet: &schema.StopSet{Set: r.set, Seed: r.newID(), Shards: shards}}}).Err
}

// stands checks each current job's place, state, and settled shards of all, and that no other job is running.
func (r *setRig) stands(want string) {
	r.t.Helper()
	r.reload()
	r.checkBooks()
	var got []string
	s := r.ledger.Set(r.set)
	for _, j := range s.Jobs() {
		state := strings.ToLower(strings.TrimPrefix(j.State().String(), "STATE_"))
		if j.Settings().Paused {
			state = "paused"
		}
		if slices.Contains(s.Current(), j) {
			got = append(got, fmt.Sprintf("%s %s %d/%d", j.Order().Place, state, j.Done(), j.Contract().Shards))
		} else if j.Running() {
			got = append(got, "stray "+j.Order().Place)
		}
	}
	if slices.Sort(got); strings.Join(got, ", ") != want {
		r.t.Errorf("the set has %q, want %q", strings.Join(got, ", "), want)
	}
}

func (r *setRig) refuses(err error, want string) {
	r.t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		r.t.Errorf("got %v, want a refusal with %q", err, want)
	}
}

func (r *setRig) does(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *setRig) failed(job uint64, want string) {
	r.t.Helper()
	if j := r.ledger.Job(job); j.State() != schema.State_STATE_FAILED || j.Result() != nil || !strings.Contains(string(j.Failure().GetText()), want) {
		r.t.Errorf("job %d is %v with the failure %q, want %q", job, j.State(), j.Failure().GetText(), want)
	}
}

func TestOneCommandPausesCancelsAndDeletesAStudy(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study})
	r.mustComplete(r.add("flows", "a", 2), "")
	r.add("years", "b", 4)
	r.does(r.pause(r.set, true))
	r.add("maps", "c", 1)
	r.stands("flows sealed 2/2, maps paused 0/1, years paused 0/4")
	r.does(r.pause(r.set, false))
	r.stands("flows sealed 2/2, maps running 0/1, years running 0/4")
	r.refuses(r.remove(r.set), "cancel it first")
	r.does(r.cancel(r.set))
	r.stands("flows sealed 2/2, maps cancelled 0/1, years cancelled 0/4")
	r.refuses(r.offer("later", "d", 1).Err, "takes no more jobs")
	r.add("years", "b", 4)
	r.stands("flows sealed 2/2, maps cancelled 0/1, years cancelled 0/4")

	r.does(r.remove(r.set))
	r.reload()
	if r.ledger.Set(r.set) != nil || slices.ContainsFunc(r.ledger.Jobs(), func(j *ledger.Job) bool { return !j.Deleted() }) {
		t.Error("some of the study is left")
	}
}

func TestASetsReportOutlivesSweepsAndGoesWithTheNextOrItsLastJob(t *testing.T) {
	r, report := newSetRig(t), contract.HashOf([]byte("report"))
	attach := func(report contract.Hash) {
		r.must(&schema.Command{Actor: "analyst", Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: report[:]}}})
		r.must(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: r.set, Fields: []string{"report"}, Settings: &schema.Settings{Report: report[:]}}}})
	}
	for _, end := range []func(job uint64){
		func(uint64) {
			if r.open(&schema.Set{Kind: study}); r.ledger.Blob(report) == nil {
				t.Error("the report has gone before the next run has one")
			}
			attach(contract.HashOf([]byte("next")))
		},
		func(job uint64) { r.does(r.remove(job)) },
	} {
		r.open(&schema.Set{Kind: study, Places: 1})
		job := r.add("years", "a", 1)
		if r.ledger.Job(job).Running() {
			r.mustComplete(job, "")
		}
		attach(report)
		for range 20 {
			r.must(&schema.Command{Op: &schema.Command_Sweep{Sweep: true}})
		}
		kept := r.ledger.Blob(report) != nil
		if end(job); !kept || r.ledger.Blob(report) != nil {
			t.Errorf("the report was kept: %v, and is now %v", kept, r.ledger.Blob(report))
		}
	}
}

func TestALaterRunTakesUpAStudysSoundJobsAndReplacesTheRest(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study})
	flows, years, maps := r.mustComplete(r.add("flows", "a", 2), ""), r.add("years", "b", 4), r.add("maps", "c", 1)
	r.does(r.cancel(maps))
	r.open(&schema.Set{Kind: study})
	if r.add("flows", "a", 2) != flows || r.add("years", "changed", 4) == years || r.add("maps", "c", 1) == maps {
		t.Error("the second run did not keep only its unchanged, sound job")
	}
	r.stands("flows sealed 2/2, maps running 0/1, stray years, years running 0/4")
	r.open(&schema.Set{Kind: study})
	if r.add("years", "b", 4) != years || r.add("flows", "a", 2, func(s *schema.Submit) { s.Afresh = true }) == flows {
		t.Error("the third run did not go back to the first one's job, or kept one that it asked for afresh")
	}
	r.stands("flows running 0/2, stray maps, stray years, years running 0/4")
}

func TestAStudyThatGetsAGroupLeavesNoJobThatCouldRunOutsideIt(t *testing.T) {
	r := newSetRig(t)
	loose := r.add("", "of an earlier release", 1)
	r.open(&schema.Set{Kind: study, Assurance: screening})
	inGroup := func(name string) func(*schema.Submit) { return func(s *schema.Submit) { s.Order.Group = name } }
	screened, open, narrowed := r.mustComplete(r.add("flows", "a", 1), ""), r.add("years", "b", 1), r.add("maps", "c", 1, inGroup("insurer"))

	r.open(&schema.Set{Kind: study, Assurance: screening, Group: "insurer"}, loose)
	if r.ledger.Job(loose).Running() || r.ledger.Job(open).Running() || !r.ledger.Job(narrowed).Running() {
		t.Error("it did not cancel just the jobs outside the group")
	}
	r.ledger.Pool().Rules = 5
	r.refuses(r.seal(screened), "outside the group")
	r.ledger.Pool().Rules = schema.Version
	if r.does(r.seal(screened)); r.ledger.GroupOf(r.ledger.Job(screened)) != r.ledger.Set(r.set).Record().Group {
		t.Error("its seal would run outside the group")
	}
	r.refuses(r.offer("years", "b", 1, inGroup("other")).Err, "kept to the group")
	if j := r.ledger.Job(r.add("years", "b", 1)); j.Order().Group != "insurer" {
		t.Errorf("a new job has the group %q", j.Order().Group)
	}
}

func TestAnotherAnalystCanPutNoJobInASetAndTakeNoneIntoTheirs(t *testing.T) {
	r := newSetRig(t)
	asRival := func(s *schema.Submit) { s.Order.Analyst = "rival" }
	theirs := r.add("", "a", 1, asRival)
	r.open(&schema.Set{Kind: study, Group: "insurer"}, theirs)
	r.refuses(r.offer("years", "b", 1, asRival).Err, "no such set")
	if j := r.ledger.Job(theirs); !j.Running() || j.Order().Set != 0 {
		t.Error("the rival's job was taken")
	}
}

func TestAJobIsSealedOnlyAfterAScreenedSourceAndSharesItsDispute(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study, Assurance: screening})
	flows := r.mustComplete(r.add("flows", "a", 1), "depths")
	r.refuses(r.offer("years", "b", 1, reading(flows, "other depths")).Err, "other outputs")
	years := r.mustComplete(r.add("years", "b", 1, reading(flows, "depths")), "losses")
	r.does(r.seal(r.set))
	r.stands("flows running 0/1, years running 0/1")
	r.refuses(r.complete(years, "losses"), "changed")
	r.mustComplete(flows, "depths")
	r.mustComplete(years, "losses")
	if late := r.ledger.Job(r.add("late", "c", 1, func(s *schema.Submit) { s.Order.Assurance = screening })); late.Screening() {
		t.Error("a job that came after the study was sealed is only screened")
	}

	for _, name := range []string{"ann", "bob", "cy"} {
		r.must(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(r.ids[name]), Banned: true}}})
		r.enrol("new "+name, "", true)
	}
	r.compute(flows, 1, "truly right", "new ann", "new bob", "new cy")
	if r.ledger.Job(years).Dispute().GetJob() != flows {
		t.Errorf("the years have the dispute %v", r.ledger.Job(years).Dispute())
	}
}

func TestAJobFailsIfSealingChangesWhatItRead(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study, Assurance: screening})
	flows := r.mustComplete(r.add("flows", "a", 1), "wrong depths")
	years := r.mustComplete(r.add("years", "b", 1, reading(flows, "wrong depths")), "losses")
	sum := r.add("sum", "c", 1, reading(years, "losses"))
	r.does(r.seal(flows))
	r.reload()
	r.mustComplete(flows, "depths")
	r.failed(years, "outputs changed when it was sealed")
	r.failed(sum, "outputs changed when it was sealed")
	r.stands("flows sealed 1/1, sum failed 0/1, years failed 1/1")
}

func TestAJobDoesNotWaitForASealThatCannotCome(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study, Assurance: screening})
	flows := r.mustComplete(r.add("flows", "a", 1), "depths")
	screened := r.mustComplete(r.add("screened", "b", 1, reading(flows, "depths")), "")
	toSeal := func(s *schema.Submit) { s.Order.Assurance = standard }
	waiting, running := r.add("waiting", "c", 1, reading(flows, "depths"), toSeal), r.add("running", "d", 1, reading(flows, "depths"))
	r.refuses(r.remove(flows), "could never be sealed")
	r.does(r.seal(flows))
	r.must(&schema.Command{Op: &schema.Command_PutAccount{PutAccount: &schema.Account{Name: "boss", Role: schema.Role_ROLE_OPERATOR, TokenHash: testKernel[:]}}})
	r.must(&schema.Command{Actor: "boss", Op: &schema.Command_Cancel{Cancel: flows}})
	r.failed(waiting, "can no longer be sealed")
	r.refuses(r.seal(screened), "can no longer be sealed")
	r.refuses(r.seal(r.set), "can no longer be sealed")
	r.refuses(r.offer("later", "e", 1, reading(screened, ""), toSeal).Err, "rest")
	r.stands("flows cancelled 0/1, running running 0/1, screened screened 1/1, waiting failed 0/1")
	r.does(r.seal(running))
	r.failed(running, "can no longer be sealed")
}

// sealedSweep has two variants of four shards.
func sealedSweep(t *testing.T) (r *setRig, first, second uint64) {
	r = newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Places: 2})
	return r, r.mustComplete(r.add("1", "a", 4), ""), r.mustComplete(r.add("2", "b", 4), "")
}

func TestASweepIsSubmittedOnce(t *testing.T) {
	r, first, _ := sealedSweep(t)
	r.add("1", "a", 8, extending(first))
	r.open(&schema.Set{Kind: sweep, Places: 2, Group: "other"})
	if r.add("1", "a", 4) != first || r.ledger.Set(r.set).Record().MoreToCome {
		t.Error("a repeat was not the same sweep")
	}
	r.refuses(r.offer("2", "changed", 4).Err, "choose another id")
	r.stands("1 running 4/8, 2 sealed 4/4")
}

func TestAnUpgradeMakesASetOfEachStoredSweep(t *testing.T) {
	r := newSetRig(t)
	r.ledger.Pool().Rules = 4
	labelled := func(analyst string, labels ...string) func(*schema.Submit) {
		return func(s *schema.Submit) { s.Order.Analyst, s.Settings = analyst, &schema.Settings{Labels: labels} }
	}
	first := r.mustComplete(r.add("", "a", 4, labelled("analyst", "cap=1", "sweep:s", "variant:1/3")), "")
	r.add("", "b", 4, labelled("analyst", "cap=2", "sweep:s", "variant:2/3"))
	r.add("", "a", 8, labelled("analyst", "cap=1", "sweep:s", "variant:1/3"), extending(first))
	r.add("", "c", 4, labelled("rival", "sweep:s", "variant:1/1"))
	r.add("", "d", 4, labelled("analyst", "sweep:s"))
	r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: 5}})
	r.add("", "e", 4, labelled("analyst", "cap=3", "sweep:s", "variant:3/3")) // from a client that has yet to be upgraded

	r.set = r.ledger.Job(first).Order().Set
	r.stands("1 running 4/8, 2 running 0/4, 3 running 0/4")
	if sets, parameters := r.ledger.SetsByKey(sweep, "s"), r.ledger.Job(first).Order().Parameters; len(sets) != 2 || !slices.Equal(parameters, []string{"cap=1"}) {
		t.Errorf("there are %d sweeps, and the first variant has %q", len(sets), parameters)
	}
}

// Two ledgers take the same random commands, and one is loaded afresh after each.
func TestSetsAreTheSameAfterAnyRestartAndARefusalChangesNothing(t *testing.T) {
	for seed := range uint64(40) {
		steady, restarted := newSetRig(t), newSetRig(t)
		randoms := [2]*rand.Rand{rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 0))}
		for step := range 80 {
			for i, r := range []*setRig{steady, restarted} {
				before := r.everything()
				if err := r.randomStep(randoms[i], schema.SetKind(seed%2)); err != nil && r.everything() != before {
					t.Fatalf("seed %d, step %d: a refusal changed the ledger: %v", seed, step, err)
				}
				r.checkBooks()
				r.checkSealedAfterSources()
			}
			if restarted.reload(); steady.everything() != restarted.everything() {
				t.Fatalf("seed %d, step %d: a restart changed the ledger from\n%s\nto\n%s", seed, step, steady.everything(), restarted.everything())
			}
		}
	}
}

func (r *setRig) everything() string {
	var text strings.Builder
	for _, j := range r.ledger.Jobs() {
		encoded, _ := j.Snapshot().MarshalVT()
		fmt.Fprintf(&text, "%x\n", encoded)
	}
	if s := r.ledger.Set(r.set); s != nil {
		encoded, _ := s.Record().MarshalVT()
		fmt.Fprintf(&text, "%x %d %d", encoded, len(s.Jobs()), len(s.Current()))
	}
	return text.String()
}

func (r *setRig) checkSealedAfterSources() {
	for _, j := range r.ledger.Jobs() {
		for _, read := range j.Order().Readings {
			if result := r.ledger.Job(read.Job).Result(); j.Sealed() && (result.GetHash() == nil || len(read.Root) > 0 && string(result.Root) != string(read.Root)) {
				r.t.Fatalf("job %d is sealed on a reading of %q, but its source has %v", j.ID(), read.Root, result)
			}
		}
	}
}

// randomStep returns the refusal of a step that is one command.
func (r *setRig) randomStep(random *rand.Rand, kind schema.SetKind) error {
	r.must(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: testKernel[:]}}})
	s := r.ledger.Set(r.set)
	if s == nil || random.IntN(20) == 0 {
		r.open(&schema.Set{Kind: kind, Assurance: []schema.Assurance{screening, standard}[random.IntN(2)], Group: []string{"", "", "insurer"}[random.IntN(3)]})
		return nil
	}
	place := fmt.Sprint(random.IntN(4))
	if len(s.Jobs()) == 0 {
		return r.offer(place, place, 6).Err
	}
	j, target := s.Jobs()[random.IntN(len(s.Jobs()))], r.set
	if random.IntN(2) == 0 {
		target = j.ID()
	}
	switch random.IntN(14) {
	case 0, 1:
		return r.offer(place, place, 6).Err
	case 2, 3:
		return r.offer(place, place, 6, reading(j.ID(), string(j.Result().GetRoot()))).Err
	case 4:
		return r.offer(j.Order().Place, j.Contract().Seed, j.Contract().Shards+3, extending(j.ID())).Err
	case 5:
		return r.seal(target)
	case 6:
		return r.stopAll(random.Uint64N(7))
	case 7:
		return r.pause(target, random.IntN(2) == 0)
	case 8:
		return []func(uint64) error{r.cancel, r.remove}[random.IntN(2)](target)
	case 9:
		if j.Running() {
			r.compute(j.ID(), random.Uint64N(j.Contract().Shards), "right")
		}
	default:
		if j.Running() {
			_ = r.complete(j.ID(), []string{"a", "a", "b"}[random.IntN(3)])
		}
	}
	return nil
}

// BenchmarkStoppingASweep is one log entry, during which nobody reads the ledger.
func BenchmarkStoppingASweep(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		r := newSetRig(b)
		r.open(&schema.Set{Kind: sweep})
		for variant := range 500 {
			r.compute(r.add(fmt.Sprint(variant), fmt.Sprint(variant), 2_000_000), 200, "right")
		}
		r.ledger.Checkpoint(discard{})
		stop := &schema.Command{Op: &schema.Command_StopSet{StopSet: &schema.StopSet{Set: r.set, Seed: 1}}}
		b.StartTimer()
		r.does(r.ledger.Apply(r.ledger.Pool().Applied+1, stop, discard{}).Err)
	}
}

func TestAJobBeyondASweepsPlacesMakesUpForNoOther(t *testing.T) {
	r, _, _ := sealedSweep(t)
	r.add("3", "c", 2)
	wider := r.ledger.Set(r.set).Record().Places
	r.add("4", "d", 2, func(s *schema.Submit) { s.Settings = &schema.Settings{Labels: []string{"variant:4/6"}} })
	if widest := r.ledger.Set(r.set).Record().Places; wider != 3 || widest != 6 {
		t.Errorf("it had %d places with its third job, and %d with the fourth of six", wider, widest)
	}
}

func TestAScreenedJobIsNotDeletedWhileItsReaderCouldBeSealed(t *testing.T) {
	r := newSetRig(t)
	screens := func(s *schema.Submit) { s.Order.Assurance = screening }
	source := r.screen(r.add("", "source", 2, screens), "root")
	reader := r.screen(r.add("", "reader", 2, screens, reading(source, "root")), "other")
	r.refuses(r.remove(source), ledger.JobName(reader))
	r.does(r.seal(source))
	r.refuses(r.cancel(source), ledger.JobName(reader))
	r.does(r.remove(reader))
	r.does(r.cancel(source))

	source = r.screen(r.add("", "second", 2, screens), "root")
	reader = r.add("", "failing", 4, screens, reading(source, "root"))
	r.compute(reader, 2, "right")
	r.failAt(reader, 2)
	r.refuses(r.remove(source), ledger.JobName(reader))
}
