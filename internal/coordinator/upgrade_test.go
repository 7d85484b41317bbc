package coordinator

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A mixedLog is a rig's log, with one more coordinator.
type mixedLog struct {
	*rig
	other uint32 // the version that it supports
}

func (l *mixedLog) Status() replica.Status {
	return replica.Status{Term: l.term, Members: []replica.Member{{ID: 2, Name: "c2", Version: l.other}}}
}

func TestTheRulesRiseOnlyOnceEveryCoordinatorSupportsThem(t *testing.T) {
	r := newRig(t, 1, 1)
	if got := r.core.Ledger().RulesVersion(); got != schema.Version {
		t.Fatalf("a new pool has version %d", got)
	}
	log := &mixedLog{r, schema.OldestVersion}
	r.core = NewCore(r.core.config)
	r.core.SetLog(log)
	r.core.Lead()
	propose := func(command *schema.Command) (err error) {
		r.core.Propose(command, func(outcome ledger.Outcome) { err = outcome.Err })
		r.tick()
		return err
	}
	old := &schema.Command{Op: &schema.Command_Note{Note: "of the last release"}}
	newer := &schema.Command{Op: &schema.Command_PutAccount{PutAccount: &schema.Account{Name: "ana", Role: 99}}} // which the last release lacks

	for _, log.other = range []uint32{schema.OldestVersion, 0} {
		for range 3 * memberTicks {
			r.tick()
		}
		if err := propose(newer); !errors.As(err, new(ledger.Refusal)) || r.core.Ledger().RulesVersion() != schema.OldestVersion || propose(old) != nil {
			t.Fatalf("beside version %d the rules are at %d, and a newer command gave %v", log.other, r.core.Ledger().RulesVersion(), err)
		}
	}

	log.other = schema.Version
	for range memberTicks {
		r.core.Tick()
	}
	if err := propose(old); !errors.Is(err, replica.ErrNotLeader) {
		t.Errorf("a command behind the raise gave %v", err)
	}
	if err := r.core.mayLog(encodeCommand(newer, time.Unix(1, 0))); err != nil || r.core.Ledger().RulesVersion() != schema.Version {
		t.Errorf("the rules are at %d, and a newer command gave %v", r.core.Ledger().RulesVersion(), err)
	}
}

func TestAContractIsLoggedOnlyOnceEveryCoordinatorReadsIt(t *testing.T) {
	r := newRig(t, 1, 1)
	log := &mixedLog{r, schema.OldestVersion}
	r.core = NewCore(r.core.config)
	r.core.SetLog(log)
	r.core.Lead()
	for _, release := range []struct {
		rules          uint32
		newestContract int
	}{{schema.OldestVersion, 4}, {schema.Version, math.MaxInt}} {
		log.other = release.rules
		for range 3 * memberTicks {
			r.tick()
		}
		if got := r.core.Ledger().RulesVersion(); got != release.rules {
			t.Fatalf("beside version %d the rules are at %d", release.rules, got)
		}
		for _, terms := range []contract.Contract{{}, {Inputs: []contract.Input{{Kind: contract.Folder}}}, {Table: &contract.Table{}}, {ScratchBytes: 1}, {RevisedSandbox: true}, {ShardClocks: true}} {
			submit := &schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: &schema.Order{Contract: terms.Encode()}}}}
			if err := r.core.mayLog(encodeCommand(submit, time.Unix(1, 0))); (err == nil) != (terms.Version() <= release.newestContract) {
				t.Errorf("under rules %d, a contract of version %d gave %v", release.rules, terms.Version(), err)
			}
		}
	}
}

func TestAnEntryWithAnythingUnknownIsNotApplied(t *testing.T) {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	vote := new(schema.Vote)
	vote.ProtoReflect().SetUnknown(unknownField)
	encode := func(command *schema.Command) []byte { return encodeCommand(command, time.Unix(1, 0)) }
	for want, entry := range map[string][]byte{
		"field 999 of Command": unknownField,
		"field 999 of Vote":    encode(&schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{Votes: []*schema.Vote{vote}}}}),
		"value 99 of Role":     encode(&schema.Command{Op: &schema.Command_PutAccount{PutAccount: &schema.Account{Name: "ana", Role: 99}}}),
		"starts version 99":    encode(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: 99}}),
		"holds no command":     encode(&schema.Command{}),
		"is no command":        {0xff},
	} {
		r := newRig(t, 1, 1)
		result, _ := r.core.Apply(r.index+1, entry, r.store).(replica.NotUnderstood)
		if result.Reason == nil || !strings.Contains(result.Reason.Error(), want) || r.core.Ledger().Pool().Applied != r.index {
			t.Errorf("got %v at index %d, want %q at %d", result.Reason, r.core.Ledger().Pool().Applied, want, r.index)
		}
	}
}

func FuzzEntry(f *testing.F) {
	f.Add(encodeCommand(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: 2}}, time.Unix(1, 0)))
	f.Add(encodeCommand(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: &schema.Order{Assurance: 1}}}}, time.Unix(1, 0)))
	f.Fuzz(func(t *testing.T, entry []byte) {
		if command, err := decodeCommand(entry); err == nil {
			if _, err := decodeCommand(encodeCommand(command, time.Unix(1, 0))); err != nil {
				t.Errorf("%v was understood only once: %v", command, err)
			}
		}
	})
}
