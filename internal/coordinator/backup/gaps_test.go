package backup

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

type memoryDraft struct{ memstore.Store }

func (d memoryDraft) Change(change func(ledger.Writer)) error { change(d.Store); return nil }

// fourJobs returns a store with a sealed, a failed, a screened and a running job. The last three keep files.
func fourJobs(t *testing.T) memstore.Store {
	backup, err := openSource(replica.Config{}, "../../node/testdata/0.6.0.backup")
	if err != nil {
		t.Fatal(err)
	}
	defer backup.close()
	whole := memstore.Store{}
	backup.EachSoundRecord(whole.Set)
	return whole
}

func TestAFailedJobKeepsCratesThatSeemLost(t *testing.T) {
	l, err := ledger.Load(ledger.DefaultRules(), fourJobs(t))
	if err != nil {
		t.Fatal(err)
	}
	losses := l.JobsLackingCrates(func(*schema.Object) bool { return true })
	if len(losses) != 2 || slices.ContainsFunc(losses, func(loss *schema.LoseCrates) bool { return l.Job(loss.Job).FirstShardsKept() }) {
		t.Errorf("the leader would give up %v", losses)
	}
}

func TestALostRecordCostsAtMostItsOwnJob(t *testing.T) {
	whole, harmed := fourJobs(t), map[byte]int{}
	donor := func(visit func(key, value []byte)) {
		_ = whole.Scan(nil, func(key, value []byte) error { visit(key, value); return nil })
	}
	for _, key := range slices.Sorted(maps.Keys(whole)) {
		salvage := func(donors ...func(func(key, value []byte))) (memstore.Store, ledger.Harm, error) {
			store := maps.Clone(whole)
			delete(store, key)
			harm, err := ledger.Salvage(memoryDraft{store}, keyvalue.Gaps{{From: []byte(key), To: keyvalue.After([]byte(key))}}, donors)
			return store, harm, err
		}
		store, harm, err := salvage()
		if isVital := key == "m"; isVital != (err != nil) {
			t.Fatalf("without %q: %v", key, err)
		} else if !strings.ContainsAny(key[:1], "CXklprv") {
			continue
		}
		l, err := ledger.Load(ledger.DefaultRules(), store)
		if err != nil || len(l.Jobs()) != 4 || len(harm.Spoilt)+len(harm.Unvoted) > 1 || (key[0] == 'p') != (len(harm.Unvoted) == 1) {
			t.Fatalf("without %q: %+v, %v", key, harm, err)
		}
		for _, loss := range harm.Unvoted {
			if j := l.Job(loss.ID); !j.VotesDropped() || j.Open() {
				t.Errorf("without %q, its job still counts on its votes", key)
			}
		}
		if key[0] == 'X' && !bytes.Equal(store[key], whole[key]) {
			t.Errorf("the index has not got %q back", key)
		}
		if harmed[key[0]] += len(harm.Spoilt); len(harm.Spoilt) > 0 {
			if store, harm, _ := salvage(donor); !harm.IsNone() || !bytes.Equal(store[key], whole[key]) {
				t.Errorf("it has not taken %q from another source: %+v", key, harm)
			}
		}
	}
	if harmed['k'] == 0 {
		t.Errorf("lost values have spoilt too few jobs: %v", harmed)
	}
}

func TestAJobSurvivesAnyRunOfLostRecordsOrIsNamed(t *testing.T) {
	whole := fourJobs(t)
	before, _ := ledger.Load(ledger.DefaultRules(), whole)
	donor := func(visit func(key, value []byte)) {
		_ = whole.Scan(nil, func(key, value []byte) error { visit(key, value); return nil })
	}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(whole)), func(key string) bool { return key < "a" })
	for from := range keys {
		for _, count := range []int{1, 3, 12} {
			lost := keys[from:min(from+count, len(keys))]
			gaps := keyvalue.Gaps{{From: []byte(lost[0]), To: keyvalue.After([]byte(lost[len(lost)-1]))}}
			if gaps.Touch([]byte("m")) {
				continue
			}
			for _, donors := range [][]func(func(key, value []byte)){nil, {donor}} {
				after, harm := salvaged(t, whole, gaps, donors)
				incomplete := append(after.JobsNeeding(nil, harm.Spoilt), harm.Jobs...)
				for _, was := range before.Jobs() {
					isIt := func(loss ledger.Loss) bool { return loss.ID == was.ID() }
					same := slices.Equal(partsOf(before, was.ID()), partsOf(after, was.ID()))
					named := slices.ContainsFunc(incomplete, isIt) || was.Result() == nil && slices.ContainsFunc(harm.Unvoted, isIt)
					nothingTells := after.Job(was.ID()) == nil && harm.Audit
					if !same && !named && !nothingTells || donors != nil && was.Result() != nil && (!same || named) {
						t.Errorf("without %q, and with %d donors, job %x is the same: %v, and is named: %v", lost, len(donors), was.ID(), same, named)
					}
				}
			}
		}
	}
}

// salvaged returns the ledger that a store gives once it has lost the records in some gaps.
func salvaged(t *testing.T, whole memstore.Store, gaps keyvalue.Gaps, donors []func(func(key, value []byte))) (*ledger.Ledger, ledger.Harm) {
	store := maps.Clone(whole)
	maps.DeleteFunc(store, func(key string, _ []byte) bool { return gaps.Have([]byte(key)) })
	harm, err := ledger.Salvage(memoryDraft{store}, gaps, donors)
	after, unloaded := ledger.Load(ledger.DefaultRules(), store)
	if err = errors.Join(err, unloaded); err != nil {
		t.Fatalf("without %q: %v", gaps, err)
	} else if err := after.CheckBooks(); err != nil {
		t.Fatalf("without %q: %v", gaps, err)
	}
	return after, harm
}

// partsOf lists the records that a job's export is made from.
func partsOf(l *ledger.Ledger, id uint64) []string {
	j := l.Job(id)
	if j == nil {
		return nil
	}
	parts := []string{fmt.Sprint(j.State(), j.Result(), l.Blob(j.Contract().Kernel))}
	for _, input := range j.Contract().Inputs {
		parts = append(parts, fmt.Sprint(l.Blob(input.Hash)))
	}
	for name := range l.Objects() {
		if slices.ContainsFunc(l.JobsNeeding(map[ledger.ObjectName]bool{name: true}, nil), func(loss ledger.Loss) bool { return loss.ID == id }) {
			parts = append(parts, fmt.Sprint(name))
		}
	}
	return slices.Sorted(slices.Values(parts))
}

func TestAJobThatOnlyTheLogHasMadeOrEndedIsNamedIfALostRecordUndoesThat(t *testing.T) {
	whole := fourJobs(t)
	before, _ := ledger.Load(ledger.DefaultRules(), whole)
	running := before.Jobs()[slices.IndexFunc(before.Jobs(), (*ledger.Job).Running)]
	order := running.Order().CloneVT()
	order.Id, order.Key = 77, ""
	var entries [][]byte
	for _, command := range []*schema.Command{
		{Actor: order.Analyst, Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}},
		{Actor: order.Analyst, Op: &schema.Command_Stop{Stop: &schema.Stop{Job: running.ID(), NewId: 78, Shards: 1}}},
	} {
		entry, _ := command.MarshalVT()
		entries = append(entries, entry)
	}
	named := func(gaps ...keyvalue.Gap) string {
		store := maps.Clone(whole)
		maps.DeleteFunc(store, func(key string, _ []byte) bool { return keyvalue.Gaps(gaps).Have([]byte(key)) })
		harm, err := ledger.Salvage(memoryDraft{store}, gaps, nil)
		l, unapplied := applyLog(replica.Draft{Reader: store, Applied: before.Pool().Applied, Entries: entries}, &harm)
		if err = errors.Join(err, unapplied); err != nil {
			t.Fatal(err)
		}
		var r restoration
		r.nameLostRecords(l, harm)
		return strings.Join(r.Losses, " ")
	}
	if said := named(); said != "" {
		t.Errorf("with nothing lost: %s", said)
	}
	said := named(keyvalue.Gap{From: []byte("a"), To: []byte("c")})
	for _, want := range []string{ledger.JobName(77), ledger.JobName(78), "undone for these jobs: " + ledger.JobName(running.ID())} {
		if !strings.Contains(said, want) {
			t.Errorf("%q is not in: %s", want, said)
		}
	}
}

// The store has lost the first machine's invitation. The log has both joinings, a ban of the first, and a job.
func TestALostRecordGivesNoMachineAnothersBan(t *testing.T) {
	store := fourJobs(t)
	l, _ := ledger.Load(ledger.DefaultRules(), store)
	liar, honest := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	invite := func(key []byte) *schema.Command {
		return &schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: key, Owner: string(key), MaxUses: 1}}}
	}
	l.Apply(l.Pool().Applied+1, invite(liar), store)
	l.Checkpoint(store)
	var entries [][]byte
	for _, command := range []*schema.Command{
		{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: liar, InvitationHash: liar}}},
		invite(honest),
		{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: honest, InvitationHash: honest}}},
		{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(l.WorkerCount() + 1), Banned: true}}},
		{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: &schema.Order{Id: 7, Analyst: "ann"}, Settings: &schema.Settings{}}}},
	} {
		entry, _ := command.MarshalVT()
		entries = append(entries, entry)
	}
	gaps := keyvalue.Gaps{{From: []byte("i"), To: []byte("j")}}
	maps.DeleteFunc(store, func(key string, _ []byte) bool { return gaps.Have([]byte(key)) })
	harm, err := ledger.Salvage(memoryDraft{store}, gaps, nil)
	draft := replica.Draft{Reader: store, Applied: l.Pool().Applied, Entries: entries}
	_, unapplied := applyLog(draft, &harm)
	served, _, unserved := coordinator.LedgerAfter(store, draft.Applied, entries) // as the restored pool will have them
	if err := errors.Join(err, unapplied, unserved); err != nil {
		t.Fatal(err)
	}
	if w := served.WorkerByKey(honest); w != nil && w.Banned() {
		t.Error("the ban has hit the machine that joined next")
	}
	if harm.LastEntries != len(entries) || !slices.Contains(harm.Jobs, ledger.Loss{ID: 7, Analyst: "ann"}) {
		t.Errorf("the loss is not named: %+v", harm)
	}
}
