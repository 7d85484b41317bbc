package poolsim

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A stage is a place between a value's arrival and the seal, at which a bit of a server's memory may flip.
type stage string

const (
	inPlan      stage = "bit flipped in a plan"
	afterCheck  stage = "bit flipped after a value's hash was checked"
	inPacking   stage = "bit flipped while a sum was packed"
	inOutcome   stage = "bit flipped in a keeper's outcome"
	inVote      stage = "bit flipped in a checked value on its way to the log"
	inBatch     stage = "bit flipped in a checked value on its way to a batch"
	inFold      stage = "bit flipped in an agreed fold"
	inResult    stage = "bit flipped in an agreed result"
	inSignature stage = "bit flipped in a signed seal"
)

var stages = []stage{inPlan, afterCheck, inPacking, inOutcome, inVote, inBatch, inFold, inResult, inSignature}

// weakenMemory has a bit flip the next time that the member is at each of a few stages.
func (s *sim) weakenMemory(m *member) bool {
	m.weakAt = append(m.weakAt, pick(&s.world, stages...), pick(&s.world, stages...))
	return true
}

// flips reports whether a bit is to flip now.
func (p *process) flips(at stage) bool {
	place := slices.Index(p.weakAt, at)
	if place < 0 {
		return false
	}
	p.weakAt, p.s.flipped = slices.Delete(p.weakAt, place, place+1), true
	p.s.count(string(at))
	p.s.note("%s: %s", p.name, at)
	return true
}

func (s *sim) flip(data []byte) { data[s.rand.IntN(len(data))] ^= 1 << s.rand.IntN(8) }

// doTask is the member's keeper, with its weak memory.
func (p *process) doTask(task *keeper.Task, receive func(uint64, [][]byte) error) []keeper.Outcome {
	s, k := p.s, keeper.Keeper{Store: p.node.Store(), Objects: p.shelf, Receive: receive}
	switch stored := task.Plans[0].Sent == nil; {
	case task.Product == keeper.Batch:
		if p.flips(inBatch) {
			task.Plans[0].Values[0] = slices.Clone(task.Plans[0].Values[0])
			s.flip(task.Plans[0].Values[0])
		}
		return k.Do(task)
	case task.Product == keeper.Crate:
		return p.doCrate(k, task)
	case task.Product != keeper.Intake && task.Product != keeper.Trial && p.flips(afterCheck):
		return p.addWrongValue(k, task)
	case stored && p.flips(inPlan):
		task = withOwnFirstPlan(task)
		s.flip(task.Plans[0].Pieces[0].Hash[:])
	}
	outcomes := k.Do(task)
	switch o := &outcomes[0]; {
	case o.Err() != nil || task.Product == keeper.Intake:
	case o.Object != nil && len(task.Plans[0].Pieces) > 1 && p.flips(inPacking):
		packed, _ := p.shelf.Get(objects.Name(ledger.NameOf(o.Object)))
		_ = wire.Unpack(packed, math.MaxInt, func(value []byte) error {
			s.flip(value)
			packed = wire.Pack(value)
			return nil
		})
		name := objects.NameOf(task.Stamp, packed)
		if _, err := p.shelf.PutSparing(name, packed, ""); err == nil {
			o.Object = &schema.Object{Stamp: name.Stamp, Hash: name.Hash[:], Size: name.Size}
		}
	case p.flips(inOutcome):
		fields := slices.DeleteFunc([][]byte{o.Hash[:], o.Word[:], o.Result[:], o.Value, o.SealText}, func(field []byte) bool { return len(field) == 0 })
		s.flip(pick(&s.world, fields...))
	}
	return outcomes
}

func withOwnFirstPlan(task *keeper.Task) *keeper.Task {
	own := *task
	own.Plans = slices.Clone(task.Plans)
	own.Plans[0].Pieces = slices.Clone(own.Plans[0].Pieces)
	return &own
}

// addWrongValue gives the outcomes of a keeper that has checked its first value, and then added another.
// It has the real one do a forged task, and gives its word as if that had been the true one.
func (p *process) addWrongValue(k keeper.Keeper, task *keeper.Task) []keeper.Outcome {
	forged := withOwnFirstPlan(task)
	plan := &forged.Plans[0]
	plan.Sent = slices.Clone(plan.Sent)
	for i, piece := range plan.Pieces {
		var value []byte
		if task.Plans[0].Sent != nil {
			value = p.s.work.(*fullPool).valueWith(piece.Hash)
		} else if k.Read(piece, func(read []byte) error { value = slices.Clone(read); return nil }) == nil {
			plan.Sent = append(plan.Sent, keeper.Sent{})
		}
		if value == nil {
			return k.Do(task)
		} else if i == 0 {
			// The first sum stays well formed. Each server has its own weak bit: two that make the very same mistake are believed.
			value[0] ^= 2 << (p.name[len(p.name)-1] % 6)
		}
		plan.Sent[i], plan.Pieces[i] = keeper.Whole(wire.Pack(value), len(value)), ledger.Piece{Span: piece.Span, Hash: contract.HashOf(value)}
	}
	outcomes := k.Do(forged)
	o := &outcomes[0]
	if o.Inputs = ledger.InputsHash(task.Contract.Hash(), task.Plans[0].Pieces); o.SealText != nil {
		o.Word = ledger.Word(o.Inputs, o.Hash[:], o.Result[:], task.Seal.Submitted[:], o.SealText)
	} else if o.Err() == nil {
		o.Word = ledger.Word(o.Inputs, o.Hash[:])
	}
	return outcomes
}

// valueWith returns a copy of a value that an agent still holds, or nil.
func (f *fullPool) valueWith(hash contract.Hash) []byte {
	for _, a := range f.agents {
		for _, answer := range a.answers {
			if contract.Hash(answer.Hash) == hash {
				return slices.Clone(answer.Value)
			}
		}
	}
	return nil
}

// A weakLog is the log as a leader with weak memory proposes to it.
type weakLog struct{ *watch }

func (l weakLog) Propose(entry []byte, done func(any, error)) {
	command := new(schema.Command)
	if len(l.p.weakAt) > 0 && command.UnmarshalVT(entry) == nil {
		if field := l.p.weakFieldOf(command); len(field) > 0 {
			l.p.s.flip(field)
			entry, _ = command.MarshalVT() // it cannot fail
		}
	}
	l.watch.Propose(entry, done)
}

func (p *process) weakFieldOf(command *schema.Command) []byte {
	w := &p.s.world
	switch op := command.Op.(type) {
	case *schema.Command_Votes:
		if votes := op.Votes.Votes; len(votes) > 0 && votes[0].Value != nil && p.flips(inVote) {
			return votes[0].Value.Data
		}
	case *schema.Command_Folds:
		if fold := op.Folds.Pages[0]; p.flips(inFold) {
			return pick(w, fold.Hash, fold.Value.Data)
		}
	case *schema.Command_Merges:
		if p.flips(inFold) {
			return op.Merges.Merges[0].Subtree.Hash
		}
	case *schema.Command_Finish:
		if result := op.Finish.Result; p.flips(inResult) {
			return pick(w, result.Root, result.Hash)
		} else if result.Seal != nil && p.flips(inSignature) {
			return result.Seal
		}
	}
	return nil
}

// checkBlame requires that no keeper is overruled without cause.
func (s *sim) checkBlame(l *ledger.Ledger) {
	for _, fault := range l.Pool().KeeperFaults {
		if s.count("keeper overruled"); !s.flipped {
			s.violate("%s was blamed, though no bit has flipped: %s", fault.Keeper, fault.What)
		}
	}
}
