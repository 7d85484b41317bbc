package pool

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

type memoryDraft struct{ memstore.Store }

func (d memoryDraft) Change(change func(ledger.Writer)) error { change(d.Store); return nil }

func newAuditedRig(t *testing.T) *setRig {
	r := newSetRig(t)
	r.onApply = func(command *schema.Command) { command.Actor = "analyst" }
	return r
}

func (r *setRig) backUp() func(visit func(key, value []byte)) {
	r.reload()
	store := maps.Clone(r.store)
	return func(visit func(key, value []byte)) {
		_ = store.Scan(nil, func(key, value []byte) error { visit(key, value); return nil })
	}
}

// loseRecords takes all of the kinds from first to last.
func (r *setRig) loseRecords(first, last byte, donors ...func(func(key, value []byte))) ledger.Harm {
	r.reload()
	gaps := keyvalue.Gaps{{From: []byte{first}, To: []byte{last + 1}}}
	maps.DeleteFunc(r.store, func(key string, _ []byte) bool { return gaps.Have([]byte(key)) })
	harm, err := ledger.Salvage(memoryDraft{r.store}, gaps, donors)
	r.does(err)
	r.load()
	r.checkBooks()
	return harm
}

func TestARestoreNamesTheLostJobsOfAStoppedSweep(t *testing.T) {
	r := newAuditedRig(t)
	r.open(&schema.Set{Kind: sweep})
	for place := range strings.FieldsSeq("low high") {
		r.compute(r.add(place, place, 8), 4, "right")
	}
	r.does(r.stopAll(4))
	made := r.ledger.Set(r.set).Current()
	harm := r.loseRecords('j', 'j')
	for _, j := range made {
		if j.StoppedFrom() == 0 || !slices.Contains(harm.Jobs, ledger.Loss{ID: j.ID(), Analyst: j.Order().Analyst}) {
			t.Errorf("job %d is not among %v", j.ID(), harm.Jobs)
		}
	}
}

func TestARestoreNamesAnEndedJobThoughTheAuditLogIsLostToo(t *testing.T) {
	r := newAuditedRig(t)
	job := r.mustComplete(r.add("", "a", 2), "")
	if harm := r.loseRecords('j', 'l'); len(harm.Jobs) != 1 || harm.Jobs[0].ID != job {
		t.Errorf("it names %v", harm.Jobs)
	}
}

func TestARestoreTakesNoDeletedJobBackFromAnEarlierSource(t *testing.T) {
	r := newAuditedRig(t)
	single, kept := r.mustComplete(r.add("", "a", 2), ""), r.mustComplete(r.add("", "b", 2), "")
	r.open(&schema.Set{Kind: study})
	member, running := r.mustComplete(r.add("flows", "c", 2), ""), r.add("depths", "d", 2)
	earlier := r.backUp()
	r.does(r.remove(single))
	r.does(r.cancel(r.set))
	r.does(r.remove(r.set))
	r.loseRecords('j', 'j', earlier)
	for _, id := range []uint64{single, kept, member, running} {
		if deleted := r.ledger.Job(id).Deleted(); deleted == (id == kept) {
			t.Errorf("job %d is deleted: %v", id, deleted)
		}
	}
}

func TestALostJobKeepsTheDisputeThatTheAuditLogHas(t *testing.T) {
	r := newAuditedRig(t)
	job := r.mustComplete(r.add("", "a", 2), "")
	earlier := r.backUp()
	for _, name := range []string{"ann", "bob", "cy"} {
		r.must(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(r.ids[name]), Banned: true}}})
	}
	honest := []string{"di", "ed", "flo", "gus", "hal"}
	for _, name := range honest {
		r.enrol(name, "", true)
	}
	r.compute(job, 2, "other", honest...)
	was := r.ledger.Job(job).Dispute()
	r.loseRecords('j', 'j', earlier)
	if now := r.ledger.Job(job).Dispute(); was == nil || now.GetJob() != job || now.Index != was.Index || now.Start != was.Start {
		t.Errorf("its dispute was %v, and is %v", was, now)
	}
}

func TestALostJobKeepsTheSealThatAnySourceHas(t *testing.T) {
	r := newAuditedRig(t)
	job := r.mustComplete(r.add("", "a", 2, func(s *schema.Submit) { s.Order.Assurance = screening }), "")
	screened := r.backUp()
	r.does(r.seal(job))
	r.mustComplete(job, "")
	if r.loseRecords('j', 'j', screened, r.backUp()); !r.ledger.Job(job).Sealed() {
		t.Errorf("it is %v", r.ledger.Job(job).State())
	}
}

func TestARestoreNamesASetThatHasLostItsRecordOrItsReports(t *testing.T) {
	for _, kind := range []byte("tb") {
		r := newAuditedRig(t)
		r.open(&schema.Set{Kind: study})
		r.mustComplete(r.add("flows", "a", 2), "")
		r.must(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: testKernel[:]}}})
		change := &schema.Configure{Job: r.set, Fields: []string{"report"}, Settings: &schema.Settings{Report: testKernel[:]}}
		r.must(&schema.Command{Op: &schema.Command_Configure{Configure: change}})
		harm := r.loseRecords(kind, kind)
		if named := append(r.ledger.JobsNeeding(nil, harm.Spoilt), harm.Jobs...); !slices.Contains(named, ledger.Loss{ID: r.set, Analyst: "analyst"}) {
			t.Errorf("without the records of kind %c it names %v", kind, named)
		}
	}
}

func TestALostOwnerCostsItsMachinesAndNoJob(t *testing.T) {
	r := newAuditedRig(t)
	job := r.mustComplete(r.add("", "a", 2), "")
	r.must(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(r.ids["ann"]), Banned: true}}})
	banned, honest := r.ledger.Worker(r.ids["ann"]).PublicKey(), r.ledger.Worker(r.ids["bob"]).PublicKey()
	if harm := r.loseRecords('o', 'o'); !slices.Contains(harm.Records, "machines") || len(harm.Jobs)+len(harm.Spoilt) > 0 || !r.ledger.Job(job).Sealed() {
		t.Errorf("the job is %v, and the harm %+v", r.ledger.Job(job).State(), harm)
	}
	if slices.ContainsFunc(r.ledger.Workers(), (*ledger.Worker).MayVote) {
		t.Error("a machine could confirm the votes of another of its owner's")
	}
	if !r.ledger.KeyBanned(banned) || r.ledger.KeyBanned(honest) || r.ledger.WorkerByKey(honest) != nil {
		t.Error("the banned machine can join again, or an honest one cannot")
	}
	for _, name := range []string{"di", "ed", "flo"} {
		r.enrol(name, "", true)
	}
	later := r.add("", "b", 2)
	if r.compute(later, 2, "right", "di", "ed", "flo"); r.ledger.Job(later).Accepted() != 2 {
		t.Error("new machines cannot work")
	}
}

// The shorter job has its pages under the stopped one's serial.
func TestARecordFromBeforeAStopCostsTheShorterJobNoPage(t *testing.T) {
	r := newAuditedRig(t)
	job, hash := r.add("", "a", 8), answerOf("right").Hash
	for shard := range uint64(4) {
		r.count(&schema.Vote{Worker: uint32(r.ids["ann"]), Job: job, Start: shard, Hash: hash[:], Value: &schema.Tail{Data: hash[:]}})
	}
	r.compute(job, 4, "right")
	before := r.backUp()
	r.does(r.stopOne(job, 4))
	shorter := r.mustComplete(r.ledger.Job(job).StoppedAs(), "")
	sealed := r.backUp()
	lose := func(key []byte, donor func(func(key, value []byte))) {
		delete(r.store, string(key))
		_, err := ledger.Salvage(memoryDraft{r.store}, keyvalue.Gaps{{From: key, To: keyvalue.After(key)}}, donors{donor})
		r.does(err)
		r.load()
		for _, piece := range r.ledger.Job(shorter).KeptPieces() {
			if !slices.Equal(r.store[string(ledger.PartKey(piece.Key, 0))], hash[:]) {
				t.Fatalf("without %q, the value of %v is lost", key, piece.Span)
			}
		}
	}
	lose(ledger.PartKey(r.ledger.Job(shorter).KeptKey(1), 0), sealed)
	lose(binary.BigEndian.AppendUint64([]byte{jobKind}, r.ledger.Job(job).Serial()), before)
}

type donors = []func(visit func(key, value []byte))
