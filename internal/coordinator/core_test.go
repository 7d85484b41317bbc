package coordinator

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

const (
	done  = wire.Ack_OUTCOME_DONE
	retry = wire.Ack_OUTCOME_RETRY
)

func TestSealsValuesOfEverySize(t *testing.T) {
	// Less than a part, exactly one, and several.
	for _, columns := range []uint32{1, ledger.PartBytes / 8, 600_000} {
		r := newRig(t, 5, columns)
		r.join(1, 2, 3)
		r.work(1.5, 1, 2, 3)

		encoded, err := keeper.ReadValue(r.store, r.job().RootKey())
		if err != nil {
			t.Fatal(err)
		}
		root, err := reduce.DecodeRoot(r.contract, encoded)
		if err != nil {
			t.Fatal(err)
		}
		if got := root.Outputs()["sums"].Float(0, int(columns)-1); got != 7.5 {
			t.Errorf("%d columns: the last sum is %v, want 7.5", columns, got)
		}
		seal, err := bundle.Verify(r.job().Result().Seal)
		if err != nil || seal.Result != reduce.ResultHash(r.contract, root) {
			t.Errorf("%d columns: the seal has result %v, error %v", columns, seal.Result, err)
		}
		for key := range r.store {
			if key[0] == 'v' {
				t.Fatalf("%d columns: a block's value outlived sealing", columns)
			}
		}
	}
}

func TestARootThatIsMissingOrDamagedIsAddedUpAgain(t *testing.T) {
	r := newRig(t, 5, 1)
	r.join(1, 2, 3)
	r.work(1.5, 1, 2, 3)
	key := string(ledger.PartKey(r.job().RootKey(), 0))
	for _, spoil := range []func(){func() { r.store[key][0]++ }, func() { delete(r.store, key) }} {
		spoil()
		root, err := rootReader(r.job())(keeper.Keeper{Store: r.store}, r.core.config.Logger)
		if err != nil || root.Outputs()["sums"].Float(0, 0) != 7.5 {
			t.Errorf("got %v, error %v", root, err)
		}
	}
}

func TestASmallValueCountsOnlyIfItComesWithItsAnswer(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1)
	answer := r.answer(r.inbox(1).Leases[0], 1)

	r.reply(1, &wire.Answer{Lease: answer.Lease, Hash: answer.Hash, ValueBytes: 1 << 20})
	r.tick()
	r.wantAcks(done)
	r.wantRuns(0)

	r.join(2, 3, 4)
	if r.work(1, 2, 3, 4); !r.job().Sealed() || r.job().Bulky() {
		t.Errorf("the job is %v", r.job().Snapshot())
	}
}

func TestAcknowledgesOnlyWhatIsCommitted(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1)
	answer := r.answer(r.inbox(1).Leases[0], 1)
	r.reply(1, answer)
	r.wantAcks()

	r.depose()
	r.wantAcks()
	r.reply(1, answer)
	if len(r.proposals) > 0 {
		t.Fatal("a deposed leader proposed a vote")
	}

	// The next leader never issued the lease, but counts its answer, once, and does not issue it again.
	r.term++
	r.core.Lead()
	r.core.Receive(r.link, &wire.FromGateway{Term: r.term, Reported: true, Events: []*wire.Event{
		{Session: 2, Attach: hello(2, 1)}, {Session: 1, Attach: hello(1, 1, answer.Lease)},
	}})
	r.commit()
	if leases := r.inbox(2).Leases; len(leases) > 0 {
		t.Fatalf("the shard was leased again: %v", leases)
	}
	for range 2 {
		r.reply(1, answer)
		r.tick()
	}
	r.wantAcks(done, done)
	r.wantRuns(1)
}

func TestHaltedPoolSendsAgentsAwayWithTheirAnswersAndTakesBans(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1)
	answer := r.answer(r.inbox(1).Leases[0], 1)
	// The halt overtakes the answer in the log.
	r.core.Propose(&schema.Command{Op: &schema.Command_Halt{Halt: "rolled back"}}, nil)
	r.reply(1, answer)
	r.commit()
	r.send(&wire.Event{Session: 2, Attach: hello(1, 1)})
	for _, session := range []uint64{1, 2} {
		if got := r.inbox(session); got.Refusal == nil || got.Refusal.Reason != wire.Refusal_REASON_BUSY || len(got.Acks)+len(got.Leases) > 0 {
			t.Errorf("session %d got %v", session, got)
		}
	}
	r.do(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: 1, Banned: true}}})
	r.wantRuns(0)
}

func TestTicketIsGoodForOneWorkerAndBlock(t *testing.T) {
	r := newRig(t, 1000, 1)
	r.join(1, 2)
	lease := r.inbox(1).Leases[0]
	r.inbox(2)

	r.reply(2, r.answer(lease, 1))
	for _, block := range []*wire.Block{
		{Job: testJob, Start: 999}, {Job: testJob, Start: lease.Block.Start, Level: 256}, {Job: testJob + 1, Start: lease.Block.Start},
	} {
		r.reply(1, r.answer(&wire.Lease{Block: block, Ticket: lease.Ticket}, 1))
	}
	r.reply(1, &wire.Answer{})
	r.reply(1, &wire.Answer{Lease: lease, Hash: []byte("short"), Value: []byte{}})
	r.reply(1, &wire.Answer{Lease: lease, Kind: wire.Answer_KIND_SHARD_FAILED, Shard: 999})
	if len(r.proposals) > 0 {
		t.Fatalf("%d entries were proposed", len(r.proposals))
	}
}

func TestCloneIsTurnedAwayAndReconnectionIsNot(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1)
	lease := r.inbox(1).Leases[0]

	r.send(&wire.Event{Session: 2, Attach: hello(1, 2)})
	if refusal := r.inbox(2).Refusal; refusal.GetReason() != wire.Refusal_REASON_CLONE || !strings.Contains(refusal.Message, "join again") {
		t.Fatalf("the clone got %v", refusal)
	}
	if r.inbox(1).Refusal != nil {
		t.Fatal("the clone knocked the original off")
	}

	// The lease never reached it, so it comes again.
	r.send(&wire.Event{Session: 3, Attach: hello(1, 1)})
	if got := r.inbox(3); got.Welcome == nil || len(got.Leases) != 1 || got.Leases[0].Block.Key() != lease.Block.Key() {
		t.Fatalf("the new connection got %v", got)
	}
	if r.inbox(1).Refusal == nil {
		t.Fatal("the old connection stayed open")
	}
}

func TestAgentsWithTheFaultyEngineAreTurnedAway(t *testing.T) {
	for platform, refused := range map[string]bool{
		"darwin/arm64/wazero-1.12": true, "linux/amd64/wazero-1.12": true, "linux/amd64/wasmtime-48": false, "darwin/arm64/" + sandbox.Wazero.Version(): false,
	} {
		r := newRig(t, 1, 1)
		r.join(1)
		again := hello(1, 1)
		again.Platform = platform
		r.send(&wire.Event{Session: 2, Attach: again})
		if got := r.inbox(2); (got.Refusal.GetReason() == wire.Refusal_REASON_TOO_OLD) != refused || (got.Welcome == nil) != refused {
			t.Errorf("%s got %v", platform, got)
		}
	}
}

func TestRefusalsAtTheDoor(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1)
	r.do(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: 1, Banned: true}}})
	stranger, old := hello(3, 1), hello(4, 1)
	stranger.InvitationProof, old.Protocol = wire.ProveInvitation([]byte("guess"), stranger.PublicKey), wire.OldestProtocol-1
	for session, hello := range map[uint64]*wire.Hello{2: hello(1, 1), 3: stranger, 4: old} {
		r.send(&wire.Event{Session: session, Attach: hello})
	}
	for session, want := range map[uint64]wire.Refusal_Reason{
		1: wire.Refusal_REASON_BANNED, 2: wire.Refusal_REASON_BANNED, 3: wire.Refusal_REASON_NOT_INVITED, 4: wire.Refusal_REASON_TOO_OLD,
	} {
		if got := r.inbox(session).Refusal; got.GetReason() != want {
			t.Errorf("session %d got %v, want %v", session, got, want)
		}
	}
	if len(r.proposals) > 0 {
		t.Error("one who was refused reached the log")
	}
}

func TestOverflowFailsTheJobAndNamesNoShard(t *testing.T) {
	r := newRig(t, 2, 1)
	r.join(1, 2, 3)
	r.work(math.MaxFloat64, 1, 2, 3)
	if j := r.job(); j.State() != schema.State_STATE_FAILED || j.Failure().Shard != nil || j.Result() != nil {
		t.Fatalf("the job is %v", j.Snapshot())
	}
}

func TestADamagedValueIsRunAgainAndNeverSealed(t *testing.T) {
	r := newRig(t, 1, 1)
	r.join(1)
	answer := r.answer(r.inbox(1).Leases[0], 1)
	r.reply(1, answer)
	r.commit()
	r.store.Set(ledger.PartKey(r.job().KeptKey(0), 0), r.answer(answer.Lease, 2).Value)

	r.join(2, 3)
	r.work(1, 2, 3)
	if j := r.job(); !j.Sealed() || string(j.Result().Root) != string(answer.Hash) || j.Accepted() != 1 || r.damage == nil {
		t.Fatalf("the job is %v, and the damage is %v", j.Snapshot(), r.damage)
	}
}

func TestALeaderStartsWithoutAGatewaysReportOnAClockThatNeverStandsStill(t *testing.T) {
	r := newRig(t, 100, 1)
	r.core.config.Uptime = func() time.Duration {
		r.now += TickInterval
		return r.now
	}
	r.depose()
	r.term++
	r.core.Lead()
	for !r.core.reign.started {
		r.tick()
	}
	r.core.Receive(r.link, &wire.FromGateway{Term: r.term, Reported: true})
	if r.join(1); len(r.inbox(1).Leases) == 0 {
		t.Error("it gave out no work")
	}
}
