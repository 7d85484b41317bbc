package fleet

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// leanJobs are shared by all the leans of a process, so each contract is read once.
type leanJobs struct{ byID sync.Map }

type leanJob struct {
	encoded []byte
	terms   *contract.Contract
	hash    contract.Hash
	kernel  *kernels.Native
	// large has the honest *leanValue of each block whose value is not inline, so that only its first voter computes a map.
	large sync.Map
}

// A leanValue has inline or largeBytes.
type leanValue struct {
	hash       contract.Hash
	inline     []byte
	largeBytes uint64
}

func (all *leanJobs) find(id uint64) *leanJob {
	stored, _ := all.byID.Load(id)
	job, _ := stored.(*leanJob)
	return job
}

func (all *leanJobs) learn(frame *wire.Job) (err error) {
	if known := all.find(frame.Id); known != nil && bytes.Equal(known.encoded, frame.Contract) {
		return nil
	}
	job := &leanJob{encoded: frame.Contract, hash: contract.HashOf(frame.Contract)}
	if job.terms, err = contract.Decode(frame.Contract); err == nil {
		job.kernel, err = kernels.NativeFor(job.terms)
	}
	if err != nil {
		return fmt.Errorf("lean stand-ins cannot run job %016x: %w", frame.Id, err)
	}
	all.byID.Store(frame.Id, job)
	return nil
}

func (j *leanJob) valueOf(block reduce.Block, twists map[uint64]twist) *leanValue {
	if stored, known := j.large.Load(block); known && twists == nil {
		return stored.(*leanValue)
	}
	encoded := j.encode(block, twists)
	value := &leanValue{hash: contract.HashOf(encoded), inline: encoded}
	if len(encoded) > wire.InlineValueBytes {
		if value.inline, value.largeBytes = nil, uint64(len(encoded)); twists == nil {
			j.large.Store(block, value)
		}
	}
	return value
}

// pack computes a large value again, since few voters are asked for theirs. Only [lean.tend] calls it.
func (l *leanLease) pack(block reduce.Block) []byte {
	if l.packed == nil {
		l.packed = wire.Pack(l.job.encode(block, l.twists))
	}
	return l.packed
}

var spareOutputs = sync.Pool{New: func() any { return new([][]byte) }}

func (j *leanJob) encode(block reduce.Block, twists map[uint64]twist) []byte {
	folder, outputs := reduce.NewFolder(j.terms, block.Start), spareOutputs.Get().(*[][]byte)
	defer folder.Reset(0)
	defer spareOutputs.Put(outputs)
	for shard := block.Start; shard < block.End(); shard++ {
		if *outputs = j.kernel.Run(shard, *outputs); twists[shard] != 0 {
			(*outputs)[0] = falsify(j.terms.Outputs[0], (*outputs)[0], twists[shard])
		}
		if err := folder.AddShard(*outputs); err != nil {
			panic(err) // these kernels' shards neither fail nor overflow
		}
	}
	encoded, err := folder.Encode()
	if err != nil {
		panic(err)
	}
	return encoded
}
