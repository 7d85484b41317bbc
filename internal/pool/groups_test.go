package pool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

var someGroups = []string{"", "north", "south"}

// A groupRig has five machines in each of someGroups, and a leader that hands out their work.
type groupRig struct {
	*setRig
	leases int
}

func newGroupRig(t *testing.T, version uint32) *groupRig {
	r := &groupRig{setRig: &setRig{rig: newRigAt(t, ledger.DefaultRules(), version), lastID: 1000}}
	r.mixed = true
	for i := range 15 {
		r.enrolIn(someGroups[i%3], fmt.Sprint("machine", i))
	}
	r.changeLeader()
	return r
}

func (r *rig) enrolIn(group, name string) {
	hash := contract.HashOf([]byte(name))
	r.must(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: hash[:], Owner: name, Group: group, MaxUses: 1}}})
	r.ids[name] = r.must(&schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: []byte(name), InvitationHash: hash[:], Name: name}}}).Worker
}

func (r *groupRig) changeLeader() {
	r.reload()
	r.lead()
	for _, w := range r.ledger.Workers() {
		if r.holds[w.ID()] = nil; !w.Banned() {
			r.connection("attach", w.ID())
		}
	}
	r.dispatcher.Start(r.now)
}

// work has every machine answer what it holds, and ends the jobs that this settles.
func (r *groupRig) work() {
	r.wait(time.Second)
	for _, w := range r.ledger.Workers() {
		for _, lease := range slices.Clone(r.holds[w.ID()]) {
			if !w.Banned() {
				r.answerLease(w.ID(), lease, "right", 1)
			}
		}
	}
	for _, j := range r.ledger.Jobs() {
		if r.job = j.ID(); j.Running() && j.Unsettled() == 0 {
			_ = r.finishWith(fmt.Append(nil, j.ID())) // it may wait for a source
		}
	}
}

// leak returns a lease since the last call that went to a machine which may not see its job, or nothing.
func (r *groupRig) leak() (found string) {
	for id, leases := range r.issued {
		for _, lease := range leases {
			submittedIn, keptTo := r.groupsBehind(lease.Job)
			if len(submittedIn) > 0 {
				keptTo = submittedIn
			}
			own := r.ledger.Worker(id).Group()
			if r.leases++; slices.ContainsFunc(keptTo, func(group string) bool { return group != own }) {
				found = fmt.Sprintf("job %d has the data of %q, and was leased to a machine of %q", lease.Job, keptTo, own)
			}
		}
	}
	clear(r.issued)
	return found
}

// groupsBehind returns the groups of a job and of all its sources, and those of their sets.
func (r *groupRig) groupsBehind(id uint64) (ofJobs, ofSets []string) {
	if id == 0 {
		return nil, nil
	}
	order := r.ledger.Job(id).Order()
	if order.Group != "" {
		ofJobs = append(ofJobs, order.Group)
	}
	if s := r.ledger.Set(order.Set); s != nil && s.Record().Group != "" {
		ofSets = append(ofSets, s.Record().Group)
	}
	for _, source := range append([]uint64{order.Extends}, order.RestsOn...) {
		jobs, sets := r.groupsBehind(source)
		ofJobs, ofSets = append(ofJobs, jobs...), append(ofSets, sets...)
	}
	return ofJobs, ofSets
}

// request sends one of any kind. Many are refused.
func (r *groupRig) request(random *rand.Rand) {
	r.must(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: testKernel[:]}}})
	group, name := someGroups[random.IntN(3)*random.IntN(2)], fmt.Sprint(r.newID())
	terms := func(s *schema.Submit) {
		s.Order.Group, s.Order.Assurance = group, []schema.Assurance{standard, standard, screening}[random.IntN(3)]
		s.Order.Set *= random.Uint64N(2)
	}
	jobs := slices.DeleteFunc(slices.Clone(r.ledger.Jobs()), (*ledger.Job).Deleted)
	if len(jobs) == 0 {
		r.offer(name, name, 3, terms)
		return
	}
	switch j := jobs[random.IntN(len(jobs))]; random.IntN(12) {
	case 0, 1:
		r.offer(name, name, 3, terms)
	case 2, 3, 4:
		r.offer(name, name, 3, terms, func(s *schema.Submit) { s.Order.RestsOn = []uint64{j.ID()} })
	case 5:
		r.offer(j.Order().Place, j.Contract().Seed, j.Contract().Shards+2, extending(j.ID()), func(s *schema.Submit) { s.Order.Set, s.Order.Group = j.Order().Set, j.Order().Group })
	case 6:
		_ = r.seal(j.ID())
	case 7:
		_ = r.stopOne(j.ID(), 2)
	case 8:
		_ = r.remove(j.ID())
	case 9:
		r.setBanned(fmt.Sprint("machine", random.IntN(6)), true)
	default:
		if r.ledger.RulesVersion() >= 5 {
			r.open(&schema.Set{Kind: study, Group: group})
		}
	}
}

// The pool starts under the rules of 0.5.0, which store a reader of a group's job with no group, and is upgraded twice.
func TestNoLeaseLeavesTheGroupOfItsJobOrItsSources(t *testing.T) {
	for seed := range uint64(30) {
		r, random := newGroupRig(t, 4), rand.New(rand.NewPCG(seed, 3))
		for step := range 120 {
			if step == 30 || step == 70 {
				r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: r.ledger.RulesVersion() + 1}})
				r.changeLeader()
			}
			for _, act := range []func(){r.work, func() { r.request(random) }} {
				act()
				if leak := r.leak(); leak != "" {
					t.Fatalf("seed %d, step %d: %s", seed, step, leak)
				}
			}
			r.checkBooks()
		}
		if r.leases < 50 {
			t.Errorf("seed %d had only %d leases", seed, r.leases)
		}
	}
}

func TestAStoredReaderOfAnotherGroupSaysWhyNobodyRunsIt(t *testing.T) {
	r := newGroupRig(t, 4)
	source := r.add("", "a", 2, func(s *schema.Submit) { s.Order.Group = "north" })
	for range 8 {
		r.work()
	}
	reader := r.add("", "b", 2, func(s *schema.Submit) { s.Order.Group, s.Order.RestsOn = "south", []uint64{source} })
	if r.work(); !strings.Contains(r.dispatcher.Waiting(reader), "different groups") {
		t.Errorf("it waits because %q", r.dispatcher.Waiting(reader))
	}
}

func TestAStudyIsGivenAGroupWithoutANewRunAndMovesNoJobToAnother(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study, Group: "north"})
	sealed := r.mustComplete(r.add("flows", "a", 2), "")
	r.add("years", "b", 2)
	r.must(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: r.set, Group: "south"}}})
	r.refuses(r.offer("flows", "a", 4, extending(sealed), func(s *schema.Submit) { s.Order.Group = "north" }).Err, `cannot have the group "north"`)
	r.stands("flows sealed 2/2, years cancelled 0/2")
}

func TestDeletingAStudyThatGotAGroupStrandsNoReaderInAnother(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study, Places: 1})
	source := r.mustComplete(r.add("flows", "a", 2), "")
	reader := r.add("", "b", 2, func(s *schema.Submit) { s.Order.Set, s.Order.Group, s.Order.RestsOn = 0, "south", []uint64{source} })
	r.must(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: r.set, Group: "north"}}})
	r.does(r.remove(r.set))
	for id, want := range map[uint64]string{source: "north", reader: "south"} {
		if got := r.ledger.GroupOf(r.ledger.Job(id)); got != want {
			t.Errorf("job %d runs in %q, want %q", id, got, want)
		}
	}
}

func TestNoStopOfASweepMovesAJobToAnotherGroup(t *testing.T) {
	for _, first := range someGroups {
		for _, later := range someGroups[1:] {
			r := newGroupRig(t, schema.Version)
			r.open(&schema.Set{Kind: sweep, Places: 1, Group: first})
			r.add("1", "a", 3)
			for range 8 {
				r.work()
			}
			clear(r.issued)
			r.must(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: r.set, Group: later}}})
			if refused := r.stopAll(2) != nil; refused != (first != "" && first != later) {
				t.Errorf("a sweep moved from %q to %q, and its stop is refused: %v", first, later, refused)
			} else if !refused {
				r.work()
				if leak := r.leak(); leak != "" || r.leases == 0 {
					t.Errorf("of %d leases: %s", r.leases, leak)
				}
			}
		}
	}
}

func TestLostFilesAreMadeAgainInTheGroupThatMadeThem(t *testing.T) {
	for _, version := range []uint32{5, schema.Version} {
		for first, want := range map[string]string{"north": "north", "": "south"} {
			l := &life{setRig: newGroupRig(t, version).setRig, random: rand.New(rand.NewPCG(1, 2))}
			l.open(&schema.Set{Kind: study, Group: first})
			l.must(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: testKernel[:]}}})
			terms := contract.Contract{Kernel: testKernel, Shards: 2, MemoryBytes: contract.PageBytes, Outputs: []contract.Output{{Name: "f", Reduce: contract.Files, MaxBytes: 100}}}
			j := l.ledger.Job(l.add("maps", "", 2, func(s *schema.Submit) { s.Order.Contract = terms.Encode() }))
			l.runToItsEnd(j)
			l.open(&schema.Set{Kind: study, Group: "south"})
			loss := l.ledger.JobsLackingCrates(func(*schema.Object) bool { return true })[0]
			loss.NewId = l.newID()
			l.must(&schema.Command{Op: &schema.Command_LoseCrates{LoseCrates: loss}})
			if got := l.ledger.GroupOf(l.ledger.MenderOf(j)); got != want {
				t.Errorf("under rules %d, the files of %q are made again in %q", version, first, got)
			}
		}
	}
}
