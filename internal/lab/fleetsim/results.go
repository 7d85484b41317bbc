package fleetsim

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A value is a block's one sum. The right one is zero and every wrong one is more, so any of those shows in the result.
type value struct {
	encoded []byte
	hash    contract.Hash
}

func (j *Job) valueOf(t twist) value {
	if t == 0 && j.right.encoded != nil {
		return j.right
	}
	return j.leaf(t)
}

func (j *Job) leaf(t twist, more ...[]byte) value {
	leaf, err := reduce.Leaf(j.contract, 0, append([][]byte{binary.LittleEndian.AppendUint64(nil, uint64(t)&math.MaxInt64)}, more...))
	if err != nil {
		panic(err)
	}
	encoded := leaf.Encode()
	return value{encoded, contract.HashOf(encoded)}
}

func contractOf(shards uint64) *contract.Contract {
	return &contract.Contract{
		Kernel: kernel, Shards: shards, MemoryBytes: contract.PageBytes,
		Outputs: []contract.Output{{Name: "loss", Type: contract.I64, Length: 1, Reduce: contract.Sum}},
	}
}

func (l *leader) submit(j *Job) {
	j.contract = contractOf(j.Shards)
	if j.InputBytes > 0 {
		hash := contract.HashOf(fmt.Append(nil, "input ", j.inputID()))
		j.contract.Inputs = []contract.Input{{Name: "terrain", Hash: hash, Size: j.InputBytes}}
		l.sim.Do(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: hash[:]}}})
	}
	if l.shelf != nil {
		j.contract.Outputs, j.maps = append(j.contract.Outputs, mapOutputs...), map[mapKey]floodMap{}
	} else {
		j.right = j.valueOf(0)
	}
	j.contractHash = j.contract.Hash()
	order := &schema.Order{
		Id: j.ID, Analyst: j.Analyst, Contract: j.contract.Encode(), SubmittedKernel: kernel[:], Assurance: j.Assurance, MaxBlock: j.MaxBlock, Vouched: j.Vouched, Group: j.Group,
		Set: j.Sweep, Place: j.Variant, Abreast: j.Sweep != 0,
	}
	l.start(j, &schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
}

// Seal buys the votes that a screened job lacks.
func (s *Sim) Seal(j *Job) {
	j.Ended = 0
	s.leader.start(j, &schema.Command{Op: &schema.Command_Seal{Seal: j.ID}})
}

func (l *leader) start(j *Job, command *schema.Command) {
	l.request(command, func(outcome ledger.Outcome) {
		mustSucceed(outcome)
		l.running = append(l.running, j)
	})
}

// followJobs notes how far the running jobs have come, and panics if one has gone backward.
func (l *leader) followJobs() {
	var ended []*Job
	l.running = slices.DeleteFunc(l.running, func(j *Job) bool {
		record := l.core.Ledger().Job(j.ID)
		if record.Accepted() < j.Accepted || record.Screened() < j.screened || record.Screened() > j.Shards {
			panic(fmt.Sprintf("progress went from %d and %d to %d and %d", j.Accepted, j.screened, record.Accepted(), record.Screened()))
		}
		j.Accepted, j.screened, j.Runs = record.Accepted(), record.Screened(), record.Runs()
		if j.progress(l.sim.now, j.screened); !record.Running() {
			root, err := keeper.ReadValue(l.store, record.RootKey())
			j.Wrong, ended = err != nil || root[0] != 0, append(ended, j) // the first byte is zero only if the sum is
		}
		return !record.Running()
	})
	for _, j := range ended {
		j.end(l.sim.now)
	}
}

// FinishChecks lets time pass until a sealed job is disputed, or has nothing left to check or recheck. It reports false if the pool seems stuck.
func (s *Sim) FinishChecks(j *Job) bool {
	return s.RunUntil(s.deadline(j)-j.Submitted, func() bool {
		l := s.Ledger()
		sealed := l.Job(j.ID)
		return sealed.Dispute() != nil || sealed.Unsettled() == 0 && !l.Recounting() && !slices.ContainsFunc(ledger.CheckKinds[:], sealed.NeedsChecks)
	})
}
