package coordinator

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A filesRig has jobs that keep two files from each shard, and agents that send their cargoes.
type filesRig struct {
	*mapsRig
	lastID uint64
	// fileBytes bounds the larger file.
	fileBytes int
	// sums, if set, is each shard's row in place of zeros.
	sums []byte
	// lentBytes, if set, is each agent's disk. It gives back a block whose files might not fit.
	lentBytes uint64
	// cloggingBytes, if set, is the size of the cargoes that keep an agent from starting another block.
	cloggingBytes int
	// sends may replace a cargo, or return nil to send nothing.
	sends func(session uint64, cargo []byte) []byte
}

func newFilesRig(t *testing.T, columns uint32, sessions ...uint64) *filesRig {
	f := &filesRig{mapsRig: newMapsRig(t, 1), lastID: testJob, fileBytes: 300, sends: func(_ uint64, cargo []byte) []byte { return cargo }}
	f.do(&schema.Command{Op: &schema.Command_Cancel{Cancel: testJob}})
	f.contract.Outputs = []contract.Output{
		{Name: "cells", Reduce: contract.Files, MaxBytes: 1 << 20},
		{Name: "sums", Type: contract.F64, Length: columns, Reduce: contract.Sum},
		{Name: "tag", Reduce: contract.Files, MaxBytes: 8},
	}
	for _, session := range sessions {
		f.sessions, f.held[session] = append(f.sessions, session), map[wire.BlockKey]*keptAnswer{}
		f.attach(session)
	}
	return f
}

func (f *filesRig) attach(session uint64) {
	greeting := hello(byte(session), 1)
	greeting.Capacity.ContractVersion = wire.ContractVersion
	for _, held := range f.held[session] {
		greeting.Held = append(greeting.Held, held.answer.Lease)
	}
	f.send(&wire.Event{Session: session, Attach: greeting})
	f.commit()
	for _, held := range f.held[session] {
		f.vote(session, held.answer)
	}
}

func (f *filesRig) submit(shards uint64, order *schema.Order) *ledger.Job {
	terms := *f.contract
	terms.Shards, f.lastID = shards, f.lastID+1
	order.Id, order.Analyst, order.Contract, order.SubmittedKernel = f.lastID, "ana", terms.Encode(), terms.Kernel[:]
	f.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	return f.core.ledger.Job(f.lastID)
}

func (f *filesRig) outputsOf(shard uint64) [][]byte {
	random := rand.NewChaCha8([32]byte{byte(shard), byte(shard >> 8), byte(shard >> 16)})
	cells := make([]byte, random.Uint64()%uint64(f.fileBytes)*min(shard%5, 1))
	_, _ = random.Read(cells)
	sums := make([]byte, f.contract.Outputs[1].RowBytes())
	copy(sums, f.sums)
	return [][]byte{cells, sums, {byte(shard)}}
}

func (f *filesRig) run(session uint64, lease *wire.Lease) {
	span, terms := poolSpan(lease.Block), f.core.ledger.Job(lease.Block.Job).Contract()
	if terms == nil {
		delete(f.held[session], lease.Block.Key())
		return
	}
	if f.lentBytes > 0 && span.Size()*terms.FileBytes() > f.lentBytes/2 {
		f.send(&wire.Event{Session: session, Released: []*wire.Block{lease.Block}})
		return
	}
	var cargo []byte
	folder := reduce.NewFolder(terms, span.Start)
	for shard := span.Start; shard < span.End(); shard++ {
		outputs := f.outputsOf(shard)
		if f.lies(session, shard) {
			outputs[0] = []byte("dry land")
		}
		if cargo = wire.AppendFiles(cargo, terms, outputs); folder.AddShard(outputs) != nil {
			f.Fatal("a shard's outputs do not fit its contract")
		}
	}
	value, _ := folder.Encode()
	hash := contract.HashOf(value)
	answer := &wire.Answer{Lease: lease, Hash: hash[:], Value: value}
	if len(value) > wire.InlineValueBytes {
		answer.Value, answer.ValueBytes = nil, uint64(len(value))
	}
	f.held[session][lease.Block.Key()] = &keptAnswer{answer, wire.AppendItem(cargo, value)}
	f.vote(session, answer)
}

func (f *filesRig) vote(session uint64, answer *wire.Answer) {
	signed := f.keys[session].Sign(f.core.ledger.Job(answer.Lease.Block.Job).ContractHash(), answer)
	f.send(&wire.Event{Session: session, Answers: []*wire.Answer{signed}})
}

func (f *filesRig) obey(session uint64, ack *wire.Ack) {
	switch held := f.held[session][ack.Block.Key()]; {
	case held == nil:
	case ack.Outcome == wire.Ack_OUTCOME_DONE:
		delete(f.held[session], ack.Block.Key())
	case ack.Outcome == wire.Ack_OUTCOME_RETRY:
		f.later[session] = append(f.later[session], held.answer.Lease)
	default:
		cargo := held.packed
		if held.packed = f.sends(session, bytes.Clone(cargo)); held.packed != nil {
			f.sendWindow(session, ack)
		}
		held.packed = cargo
	}
}

func (f *filesRig) isClogged(session uint64) bool {
	if f.cloggingBytes == 0 {
		return false
	}
	size := 0
	for _, held := range f.held[session] {
		size += len(held.packed)
	}
	return size >= f.cloggingBytes
}

func (f *filesRig) step() {
	for _, session := range f.sessions {
		frame := f.inbox(session)
		for _, ack := range frame.Acks {
			f.obey(session, ack)
		}
		leases := slices.Concat(f.later[session], frame.Leases)
		f.later[session] = nil
		for _, lease := range leases {
			if f.delays(lease) || f.isClogged(session) && f.held[session][lease.Block.Key()] == nil {
				f.later[session] = append(f.later[session], lease)
			} else {
				f.run(session, lease)
			}
		}
	}
	f.tick()
	for _, name := range f.inventory.Dead() {
		delete(f.shelf, name)
		f.inventory.SetHeld(false, name)
	}
}

func (f *filesRig) until(what string, holds func() bool) {
	f.Helper()
	for end := f.now + 5*time.Minute; !holds(); f.step() {
		if f.now > end {
			for _, j := range slices.DeleteFunc(slices.Clone(f.core.ledger.Jobs()), (*ledger.Job).Deleted) {
				f.Logf("job %x, which extends %x and mends %x, is %v: %d shards, %d unsettled, %d crated",
					j.ID(), j.Order().Extends, j.Order().Mends, j.State(), j.Contract().Shards, j.Unsettled(), j.Snapshot().CratedShards)
			}
			f.Fatalf("it never happened that %s: %v", what, f.health.Hindrances)
		}
	}
}

func (f *filesRig) pass(duration time.Duration) {
	end := f.now + duration
	f.until("time passed", func() bool { return f.now >= end })
}

// wrongFiles returns how many of a job's files before a shard are missing, or are not what an honest run gives.
func (f *filesRig) wrongFiles(j *ledger.Job, end uint64) (wrong uint64) {
	k := keeper.Keeper{Objects: f.mapsRig}
	for _, output := range []int{0, 2} {
		wrong += end
		files, _ := k.ListFiles(j.Contract(), output, f.core.ledger.CratedRuns(j, 0, end))
		var shard uint64
		_ = k.ReadFiles(files, func(file []byte) error {
			if bytes.Equal(file, f.outputsOf(shard)[output]) {
				wrong--
			}
			shard++
			return nil
		})
	}
	return wrong
}

func (f *filesRig) wantEndedWithItsFiles(j *ledger.Job) {
	f.Helper()
	f.reload()
	f.until("the job ended", func() bool { return !j.Running() })
	if wrong := f.wrongFiles(j, j.Contract().Shards); j.Result() == nil || wrong > 0 {
		f.Fatalf("the job is %v, and %d of its files are wrong or missing", j.State(), wrong)
	} else if counted := j.Snapshot().CratedShards; counted != j.Contract().Shards {
		f.Fatalf("the job counts the files of %d shards, and has %d", counted, j.Contract().Shards)
	}
	f.reload()
}

func (f *filesRig) cratesOf(j *ledger.Job) []objects.Name {
	crates := map[objects.Name]bool{}
	for _, run := range f.core.ledger.CratedRuns(j, 0, j.Contract().Shards) {
		crates[nameOf(run.Crate)] = true
	}
	return slices.Collect(maps.Keys(crates))
}

// loseCrateOf has every disk lose the crate with one shard's files.
func (f *filesRig) loseCrateOf(j *ledger.Job, shard uint64) {
	name := nameOf(f.core.ledger.CratedRuns(j, shard, shard+1)[0].Crate)
	delete(f.shelf, name)
	f.inventory.SetHeld(false, name)
	f.inventory.SetLost(name)
}

func (f *filesRig) delete(j *ledger.Job) {
	f.do(&schema.Command{Op: &schema.Command_Delete{Delete: j.ID()}})
	f.pass(2 * time.Second)
}

func (f *filesRig) wantNothingKept() {
	f.Helper()
	f.pass(2 * time.Second)
	f.reload()
	cargoes := 0
	for _, session := range f.sessions {
		cargoes += len(f.held[session])
	}
	if len(f.shelf) > 0 || cargoes > 0 {
		f.Errorf("the pool keeps %d objects, and its agents %d cargoes", len(f.shelf), cargoes)
	}
}
