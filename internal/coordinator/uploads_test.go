package coordinator

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// mapColumns make a value that is too large for the log.
const mapColumns = 10_000

// A mapsRig is a rig whose job writes large values, with agents that send them in pieces.
type mapsRig struct {
	*rig
	shelf     map[objects.Name][]byte
	inventory *objects.Inventory
	health    *Health
	// diskBytes is the size of the one disk, which holds the shelf and otherBytes.
	diskBytes, otherBytes uint64
	failPuts              error
	peakBytes             uint64

	// inline has values come with their answers too.
	inline   bool
	sessions []uint64
	held     map[uint64]map[wire.BlockKey]*keptAnswer
	// lies reports whether a session gets a shard wrong, and delays whether it keeps a lease for later.
	lies   func(session, shard uint64) bool
	delays func(lease *wire.Lease) bool
	later  map[uint64][]*wire.Lease

	// askedAgoUs is what the gateway says of each piece.
	askedAgoUs uint64

	uploadedBytes, uploads, puts int
}

type keptAnswer struct {
	answer *wire.Answer
	packed []byte
}

func newMapsRig(t *testing.T, shards uint64, sessions ...uint64) *mapsRig {
	if shards > 1000 && testing.Short() {
		t.Skip("it folds hundreds of megabytes on one goroutine")
	}
	m := &mapsRig{
		rig: newRig(t, shards, mapColumns), shelf: map[objects.Name][]byte{}, inventory: objects.NewInventory(), diskBytes: 1 << 40,
		held: map[uint64]map[wire.BlockKey]*keptAnswer{}, later: map[uint64][]*wire.Lease{},
		lies: func(uint64, uint64) bool { return false }, delays: func(*wire.Lease) bool { return false },
	}
	m.core.config.Objects, m.core.config.Inventory = m, m.inventory
	m.core.config.OnHealth = func(health *Health) { m.health = health }
	m.add(sessions...)
	return m
}

func (m *mapsRig) add(sessions ...uint64) {
	for _, session := range sessions {
		m.sessions, m.held[session] = append(m.sessions, session), map[wire.BlockKey]*keptAnswer{}
	}
	m.join(sessions...)
}

func (m *mapsRig) PutSparing(name objects.Name, data []byte, _ string) (bool, error) {
	return false, m.Put(name, data)
}

func (m *mapsRig) Put(name objects.Name, data []byte) error {
	if m.failPuts == nil {
		m.shelf[name] = data
		m.puts++
		m.inventory.SetHeld(true, name)
		m.peakBytes = max(m.peakBytes, m.inventory.Counts().HeldBytes)
	}
	return m.failPuts
}

func (m *mapsRig) Get(name objects.Name) ([]byte, error) {
	if data, ok := m.shelf[name]; ok {
		return data, nil
	}
	return nil, objects.ErrNotFound
}

func (m *mapsRig) ReadParts(parts []objects.Part) [][]byte {
	found := make([][]byte, len(parts))
	for i, part := range parts {
		if data, ok := m.shelf[part.Name]; ok {
			found[i] = data[part.Range.Offset:][:part.Range.Length]
		}
	}
	return found
}

func (m *mapsRig) Reports() []objects.Report {
	used := min(m.diskBytes, m.otherBytes+m.inventory.Counts().HeldBytes)
	return []objects.Report{{Space: objects.Space{TotalBytes: m.diskBytes, FreeBytes: m.diskBytes - used}}}
}

// valueOf runs some shards, each of which writes noise, so that the order of the sums matters.
func (m *mapsRig) valueOf(session, start, end uint64) []byte {
	folder := reduce.NewFolder(m.contract, start)
	for shard := start; shard < end; shard++ {
		random, row := rand.New(rand.NewPCG(shard, 0)), make([]float64, mapColumns)
		for i := range len(row) / 2 {
			row[i] = random.Float64()
		}
		if session != 0 && m.lies(session, shard) {
			row[0]++
		}
		file, _ := binary.Append(nil, binary.LittleEndian, row)
		if err := folder.AddShard([][]byte{file}); err != nil {
			m.Fatal(err)
		}
	}
	value, err := folder.Value()
	if err != nil {
		m.Fatal(err)
	}
	return value.Encode()
}

func (m *mapsRig) run(session uint64, lease *wire.Lease) {
	span := poolSpan(lease.Block)
	m.answerWith(session, lease, m.valueOf(session, span.Start, span.End()))
}

func (m *mapsRig) answerWith(session uint64, lease *wire.Lease, value []byte) {
	hash := contract.HashOf(value)
	held := &keptAnswer{&wire.Answer{Lease: lease, Hash: hash[:], ValueBytes: uint64(len(value))}, wire.Pack(value)}
	if m.held[session][lease.Block.Key()] = held; m.inline {
		held.answer.Value = value
	}
	m.reply(session, held.answer)
}

func (m *mapsRig) sendWindow(session uint64, ack *wire.Ack) {
	packed := m.held[session][ack.Block.Key()].packed
	data := packed[ack.Offset:min(ack.Offset+ack.Length, uint64(len(packed)))]
	if m.uploadedBytes += len(data); ack.Offset == 0 {
		m.uploads++
	}
	m.send(&wire.Event{Session: session, Pieces: []*wire.Piece{{Block: ack.Block, Size: uint64(len(packed)), Offset: ack.Offset, Data: data, AskedAgoUs: m.askedAgoUs}}})
}

// step has every session do what it was told, and checks that every value which the ledger counts on is there.
func (m *mapsRig) step() {
	m.Helper()
	for _, session := range m.sessions {
		frame := m.inbox(session)
		for _, ack := range frame.Acks {
			switch held := m.held[session][ack.Block.Key()]; {
			case held == nil:
			case ack.Outcome == wire.Ack_OUTCOME_SEND_VALUE:
				m.sendWindow(session, ack)
			case ack.Outcome == wire.Ack_OUTCOME_DONE:
				delete(m.held[session], ack.Block.Key())
			case ack.Outcome == wire.Ack_OUTCOME_RETRY:
				m.later[session] = append(m.later[session], held.answer.Lease)
			}
		}
		leases := slices.Concat(m.later[session], frame.Leases)
		m.later[session] = nil
		for _, lease := range leases {
			if m.delays(lease) {
				m.later[session] = append(m.later[session], lease)
			} else {
				m.run(session, lease)
			}
		}
	}
	m.tick()
	for _, name := range m.inventory.Dead() {
		delete(m.shelf, name)
		m.inventory.SetHeld(false, name)
	}
	if missing := m.inventory.Missing(1, true); len(missing) > 0 {
		m.Fatalf("the ledger counts on %v, which is not stored", missing)
	}
}

func (m *mapsRig) until(what string, holds func() bool) {
	m.Helper()
	for end := m.now + 10*time.Minute; !holds(); m.step() {
		if m.now > end {
			m.Fatalf("it never happened that %s: %d accepted, %d unsettled", what, m.job().Accepted(), m.job().Unsettled())
		}
	}
}

func (m *mapsRig) pass(duration time.Duration) {
	m.Helper()
	end := m.now + duration
	m.until("time passed", func() bool { return m.now >= end })
}

// reload checks that a coordinator which starts now holds the same objects.
func (m *mapsRig) reload() {
	m.Helper()
	m.core.Checkpoint(m.store)
	loaded, err := ledger.Load(ledger.DefaultRules(), m.store)
	if err = errors.Join(err, m.core.ledger.CheckBooks()); err != nil {
		m.Fatal(err)
	}
	held := func(l *ledger.Ledger) map[ledger.ObjectName]bool {
		names := map[ledger.ObjectName]bool{}
		for name := range l.Objects() {
			names[name] = true
		}
		return names
	}
	if err := loaded.CheckBooks(); err != nil || !maps.Equal(held(loaded), held(m.core.ledger)) {
		m.Fatalf("a loaded ledger holds %d objects, and not %d: %v", len(held(loaded)), len(held(m.core.ledger)), err)
	}
}

func (m *mapsRig) wantSealedRight() {
	m.Helper()
	m.reload()
	m.until("the job ended", func() bool { return !m.job().Running() })
	want := contract.HashOf(m.valueOf(0, 0, m.contract.Shards))
	if !m.job().Sealed() || !bytes.Equal(m.job().Result().Root, want[:]) || m.damage != nil {
		m.Fatalf("the job is %v with result %v, want root %s; damage: %v", m.job().State(), m.job().Result(), want, m.damage)
	}
	m.reload()
	m.pass(2 * holderReview)
	if r := m.core.reign; len(r.held.copies)+len(r.fetching.waiting)+len(r.fetching.due)+len(r.fetching.arrived) > 0 || r.fetching.claimedBytes+r.fetching.storingBytes > 0 {
		m.Fatalf("the leader still counts on %d values, and has %+v", len(r.held.copies), r.fetching)
	}
}

func TestLargeValuesAreFetchedOnceAndOnlyKeptSubtreesStay(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	m := newMapsRig(t, 2000, 1, 2, 3, 4)
	m.wantSealedRight()
	blocks := 0
	for page := range m.job().Pages() {
		for range m.job().Page(page).Blocks() {
			blocks++
		}
	}
	if m.uploads != blocks {
		t.Errorf("%d values were uploaded for %d blocks", m.uploads, blocks)
	}
	for key, value := range m.store {
		if len(value) >= mapColumns && key[0] != m.job().RootKey()[0] {
			t.Errorf("%d bytes went through the log under %q", len(value), key)
		}
	}
	m.pass(2 * time.Second)
	if kept := len(reduce.Kept(m.contract)); len(m.shelf) != kept {
		t.Errorf("%d objects are left, for %d kept subtrees", len(m.shelf), kept)
	}
	m.do(&schema.Command{Op: &schema.Command_Delete{Delete: testJob}})
	if m.pass(2 * time.Second); len(m.shelf) > 0 {
		t.Errorf("a deleted job has left %d objects", len(m.shelf))
	}
}

func TestNoBlockIsAcceptedBeforeItsValueIsSafe(t *testing.T) {
	t.Parallel()
	m := newMapsRig(t, 8, 1, 2, 3)
	m.failPuts = objects.ErrFull
	m.pass(20 * time.Second)
	if why := m.health.Hindrances[testJob]; m.job().Accepted() > 0 || !strings.Contains(why, "disks") {
		t.Fatalf("%d shards are accepted, and the reason is %q", m.job().Accepted(), why)
	}
	m.failPuts = nil
	m.wantSealedRight()
}

// firstWindow returns the first request for a value, and the session that gets it.
func (m *mapsRig) firstWindow() (session uint64, ask *wire.Ack) {
	m.Helper()
	for range 100 {
		for _, session := range m.sessions {
			frame := m.inbox(session)
			for _, ack := range frame.Acks {
				if ack.Outcome == wire.Ack_OUTCOME_SEND_VALUE {
					return session, ack
				}
			}
			for _, lease := range frame.Leases {
				m.run(session, lease)
			}
		}
		m.tick()
	}
	m.Fatal("no value was asked for")
	return 0, nil
}

func TestAnUploadGoesOnFromWhereItsConnectionBroke(t *testing.T) {
	t.Parallel()
	m := newMapsRig(t, 1, 1, 2, 3)
	holder, ask := m.firstWindow()
	ask.Length = 1000
	m.sendWindow(holder, ask)
	m.send(&wire.Event{Session: holder, Detach: true})
	m.sessions = nil
	m.pass(time.Minute)

	held := m.held[holder][ask.Block.Key()]
	m.sessions, m.held[9] = []uint64{9}, m.held[holder]
	m.send(&wire.Event{Session: 9, Attach: hello(byte(holder), 1, held.answer.Lease)})
	m.reply(9, held.answer)
	if m.wantSealedRight(); m.uploadedBytes != len(held.packed) {
		t.Errorf("%d bytes were sent for a value of %d", m.uploadedBytes, len(held.packed))
	}
}

func TestAWindowFollowsTheAgentsLinkAndNotTheLeadersQueue(t *testing.T) {
	t.Parallel()
	const slowUs, fastUs, unsaid = 900_000, 1000, 0
	for askedAgoUs, grows := range map[uint64]bool{slowUs: false, fastUs: true, unsaid: false} {
		m := newMapsRig(t, 1, 1, 2, 3)
		holder, ask := m.firstWindow()
		m.sessions, m.askedAgoUs = nil, askedAgoUs
		for range 2 {
			m.pass(time.Second)
			m.sendWindow(holder, ask)
			ask = m.inbox(holder).Acks[0]
		}
		if ask.Length > leastWindow != grows {
			t.Errorf("after windows that took the agent %d µs, the next has %d bytes", askedAgoUs, ask.Length)
		}
	}
}

func TestAVoterThatVanishesWithItsValueCostsOnlyTime(t *testing.T) {
	t.Parallel()
	m := newMapsRig(t, 1, 1, 2, 3)
	holder, _ := m.firstWindow()
	m.send(&wire.Event{Session: holder, Detach: true})
	m.sessions = slices.DeleteFunc(m.sessions, func(session uint64) bool { return session == holder })
	m.wantSealedRight()
}

func TestAHolderThatTricklesAndRepeatsItselfCannotHoldItsBlockUp(t *testing.T) {
	t.Parallel()
	m := newMapsRig(t, 1, 1, 2, 3)
	holder, ask := m.firstWindow()
	m.sessions = slices.DeleteFunc(m.sessions, func(session uint64) bool { return session == holder })
	for ask.Length = 1; m.job().Running(); ask.Offset++ {
		if m.now > 4*promisePatience {
			t.Fatal("the job still waits")
		}
		m.sendWindow(holder, ask)
		m.reply(holder, m.held[holder][ask.Block.Key()].answer)
		m.pass(time.Second)
	}
	m.wantSealedRight()
}

func TestWrongBytesAreNeverStored(t *testing.T) {
	t.Parallel()
	right := newMapsRig(t, 1).valueOf(0, 0, 1)
	for name, sent := range map[string]struct{ voted, packed []byte }{
		"another value": {right, wire.Pack(make([]byte, len(right)))},
		"not packed":    {right, right},
		"malformed":     {right[1:], wire.Pack(right[1:])},
		"too large":     {make([]byte, 100*len(right)), wire.Pack(make([]byte, 100*len(right)))},
	} {
		m := newMapsRig(t, 1, 1, 2, 3)
		m.delays = func(*wire.Lease) bool { return true }
		m.until("a second passed", func() bool {
			for _, session := range m.sessions {
				for _, lease := range m.later[session] {
					m.answerWith(session, lease, sent.voted)
					m.held[session][lease.Block.Key()].packed = sent.packed
				}
				m.later[session] = nil
			}
			return m.now > time.Second
		})
		if m.uploads == 0 || m.puts > 0 || m.job().Accepted() > 0 {
			t.Errorf("%s: %d uploads, %d objects and %d shards accepted", name, m.uploads, m.puts, m.job().Accepted())
		}
	}
}

func holdBack(shard uint64) func(*wire.Lease) bool {
	return func(lease *wire.Lease) bool {
		return lease.Block.Start <= shard && shard < poolSpan(lease.Block).End()
	}
}

func TestABlockThatIsOverturnedAfterMergingIsMended(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const shards, wrong = 4096, 2049
	m := newMapsRig(t, shards, 1, 2, 3)
	m.lies = func(session, shard uint64) bool { return session <= 3 && shard == wrong }
	m.delays = holdBack(shards - 1)
	m.until("the wrong shard was merged", func() bool { return len(m.job().KeptPieces()) > m.job().PageOf(wrong).Number() })
	accepted := m.job().Accepted()

	m.add(4, 5, 6, 7)
	for worker := range uint32(3) {
		m.do(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: worker + 1, Banned: true}}})
	}
	m.until("it was overturned", func() bool { return m.job().Overturns() > 0 })
	if m.reload(); m.job().Accepted() < accepted {
		t.Errorf("progress fell from %d to %d", accepted, m.job().Accepted())
	}
	m.delays = holdBack(shards)
	m.wantSealedRight()
}

func TestLostValuesAreComputedAgainByTheSameThreeOwners(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	m := newMapsRig(t, 2048, 1, 2, 3)
	m.until("some were accepted", func() bool { return m.job().Accepted() > 300 })
	clear(m.shelf)
	m.wantSealedRight()
}

func TestOnlyAnOpenJobsValuesAreInterim(t *testing.T) {
	m := newMapsRig(t, 64, 1, 2, 3)
	count := func() (all, interim int) {
		return len(slices.Collect(m.core.ledger.Objects())), len(m.core.ledger.InterimObjects())
	}
	m.until("values are stored", func() bool { all, _ := count(); return all > 1 })
	if all, interim := count(); interim != all {
		t.Errorf("%d of a running job's %d objects are interim", interim, all)
	}
	m.until("the job has ended", func() bool { return !m.job().Open() })
	if all, interim := count(); all == 0 || interim > 0 {
		t.Errorf("%d of a sealed job's %d objects are interim", interim, all)
	}
}

func TestAJobCanAlwaysBeCutToItsFirstShards(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	m := newMapsRig(t, 8000, 1, 2, 3)
	for m.job().Running() {
		m.pass(200 * time.Millisecond)
		pieces := m.core.ledger.FirstPieces(m.job())
		for _, piece := range pieces {
			most := reduce.KeptLevel(m.contract, pieces[len(pieces)-1].Span.End())
			if piece.Span.Level > most && !m.job().Block(piece.Span).Exists() {
				t.Fatalf("%v are merged, but the first %d shards are exported at level %d", piece.Span, pieces[len(pieces)-1].Span.End(), most)
			}
		}
	}
}

func TestAJobThatHasUsedItsRoomWaitsAndFillsNoDisk(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	m := newMapsRig(t, 1500, 1, 2, 3)
	m.diskBytes, m.delays = 24<<20, holdBack(0)
	m.pass(time.Minute)
	room := m.diskBytes - m.Reports()[0].Reserve()
	if why := m.health.Hindrances[testJob]; m.peakBytes > room || !strings.Contains(why, "room") {
		t.Fatalf("it has stored %d bytes of %d, and the reason is %q", m.peakBytes, room, why)
	}
	m.diskBytes, m.delays = 1<<30, holdBack(1500)
	m.wantSealedRight()
}

// parkedShard waits for its sibling, in a job that is [shortOfRoom].
const parkedShard = 1025

func (m *mapsRig) newLeader() {
	m.depose()
	m.term++
	m.core.Lead()
}

// shortOfRoom returns a job that has just had a value parked, and now has room for its kept subtrees and little else.
func shortOfRoom(t *testing.T) *mapsRig {
	m := newMapsRig(t, 1600)
	m.add(1, 2, 3)
	m.job().Order().MaxBlock = 1
	m.delays = func(lease *wire.Lease) bool {
		return holdBack(parkedShard-1)(lease) || holdBack(parkedShard)(lease) && m.core.reign.sealerOf[testJob].groupLevels == 0
	}
	m.until("a value was parked", func() bool {
		if m.job().SettledPrefix() >= 768 { // a third as much as it stores is free, beside the reserve
			m.diskBytes = (m.inventory.Counts().HeldBytes + m.job().StoredBytes()/3) * 8 / 7
		}
		return len(m.core.reign.fetching.waiting) > 0 && m.job().Block(reduce.Block{Start: parkedShard}).Promised()
	})
	m.diskBytes = 56 << 20
	m.delays = holdBack(m.contract.Shards)
	return m
}

func TestParkedValuesCostNoRunsAndOutliveTheirLeader(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	m := shortOfRoom(t)
	m.newLeader()
	for _, session := range m.sessions {
		m.send(&wire.Event{Session: session, Attach: hello(byte(session), 1)})
		for _, held := range m.held[session] {
			m.reply(session, held.answer)
		}
	}
	m.delays = func(lease *wire.Lease) bool {
		if lease.Block.Start == parkedShard {
			t.Fatal("the parked block was leased again")
		}
		return false
	}
	m.wantSealedRight()
}

func TestAHolderThatLeavesOrKeepsSilentCostsOneRun(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, lose := range map[string]func(*mapsRig){
		"they leave": func(m *mapsRig) {
			for _, session := range m.sessions {
				m.send(&wire.Event{Session: session, Detach: true})
			}
			m.sessions = nil
			m.add(4, 5, 6)
		},
		"they keep silent": func(m *mapsRig) {
			for _, held := range m.held {
				clear(held)
			}
		},
		"they leave with the leader": func(m *mapsRig) {
			m.newLeader()
			m.sessions = nil
			m.add(4, 5, 6)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := shortOfRoom(t)
			lose(m)
			m.wantSealedRight()
		})
	}
}

func TestFullDisksPauseWorkButNotCancelling(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	m := newMapsRig(t, 1000, 1, 2, 3)
	m.until("some were accepted", func() bool { return m.job().Accepted() > 10 })
	m.otherBytes = m.diskBytes
	m.pass(time.Second)
	runs := m.job().Runs()
	m.pass(time.Second)
	if why := m.health.Hindrances[testJob]; m.job().Runs() != runs || !strings.Contains(why, "full") {
		t.Fatalf("runs went from %d to %d, and the reason is %q", runs, m.job().Runs(), why)
	}
	m.do(&schema.Command{Op: &schema.Command_Cancel{Cancel: testJob}})
	if m.pass(2 * time.Second); len(m.shelf) > 0 {
		t.Errorf("a cancelled job has left %d objects", len(m.shelf))
	}
}

func TestALargeSumThatOverflowsFailsItsJob(t *testing.T) {
	t.Parallel()
	m := newMapsRig(t, 4096, 1, 2, 3)
	m.delays = func(*wire.Lease) bool { return true }
	huge, _ := binary.Append(nil, binary.LittleEndian, slices.Repeat([]float64{1.5e308}, mapColumns))
	m.until("the job ended", func() bool {
		for _, session := range m.sessions {
			for _, lease := range m.later[session] {
				m.answerWith(session, lease, huge)
			}
			m.later[session] = nil
		}
		return !m.job().Running()
	})
	if failure := m.job().Failure(); failure == nil || failure.Shard != nil {
		t.Fatalf("the job is %v: %v", m.job().State(), failure)
	}
}

func TestAPoolWithWorkAndNoProgressIsNoticed(t *testing.T) {
	t.Parallel()
	m := newMapsRig(t, 1000, 1, 2, 3)
	m.until("shards were timed", func() bool { return m.job().TimedShards() > 10 })
	m.delays = func(*wire.Lease) bool { return true }
	if m.pass(stallPatience / 2); m.health.Stall != "" {
		t.Fatalf("too soon: %s", m.health.Stall)
	}
	m.until("the stall was noticed", func() bool { return m.health.Stall != "" })
	m.delays = holdBack(1000)
	m.until("the stall was over", func() bool { return m.health.Stall == "" })

	m.core.Propose(&schema.Command{Op: &schema.Command_Note{Note: "never committed"}}, nil)
	for end := m.now + 2*logPatience; m.now < end; m.now += TickInterval {
		m.core.Tick()
	}
	if !strings.Contains(m.health.Stall, "log") {
		t.Errorf("a log that commits nothing gave %q", m.health.Stall)
	}
}

func TestAnUploadClaimsRoomForItsOwnSize(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.job().Contract().Outputs[0].Reduce = contract.Concat
	most := uint64(reduce.MaxEncodedBytes(r.job().Contract(), reduce.Block{}))
	for stated, want := range map[uint64]uint64{100_000: 100_000, 0: most, 1 << 63: most} {
		if got := mostBytesOf(r.job(), &wire.Answer{ValueBytes: stated}); got != want {
			t.Errorf("a concat that is said to have %d bytes claims %d", stated, got)
		}
	}
}

func TestAFenceIsPassedOnlyOnceEarlierPutsAreInTheLedger(t *testing.T) {
	t.Parallel()
	m := newMapsRig(t, 1, 1, 2, 3)
	holder, ask := m.firstWindow()
	ask.Length = mostWindow
	m.sendWindow(holder, ask)
	chore := m.core.Chores()[0]
	chore.Run(m.ask)
	fence, _ := m.core.Fence()
	passed := func() bool { return m.core.ledger.Pool().ObjectFloor >= fence }
	if m.pass(5 * floorInterval); passed() {
		t.Fatal("it was passed while a put was under way")
	}
	m.core.FinishChore(chore)
	if m.until("it was passed", passed); m.job().ObjectBytes() == 0 {
		t.Error("the ledger does not name the object")
	}
}

func TestNoJobIsSaidToLackRoomUnderRulesThatKnowNoObjects(t *testing.T) {
	r := newRig(t, 1, 1)
	var health *Health
	r.core.config.OnHealth, r.core.reign.watch.due = func(h *Health) { health = h }, 0
	if r.tick(); len(health.Hindrances) > 0 {
		t.Errorf("with no disk measured: %v", health.Hindrances)
	}
}
