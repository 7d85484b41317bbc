package poolsim

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A job is what an analyst asks for, and the truth about it.
type job struct {
	s         *sim
	contract  *contract.Contract
	kernel    []byte
	assurance schema.Assurance
	// large says that its values are objects.
	large bool
	want  contract.Hash
	bad   []uint64 // the shards that fail
	ids   []uint64 // one for each try at submitting it

	// runs counts the shards that agents have run, and confirmed those that two have.
	runs, confirmed uint64
	firstRunner     map[uint64]*agent
}

func newJob(s *sim, number int) job {
	j := job{
		s: s, kernel: fmt.Append(nil, "the kernel of job ", number), firstRunner: map[uint64]*agent{},
		assurance: pick(&s.world, schema.Assurance_ASSURANCE_STANDARD, schema.Assurance_ASSURANCE_STRICT, schema.Assurance_ASSURANCE_SCREENING),
	}
	j.contract = &contract.Contract{
		Kernel: contract.HashOf(j.kernel), Seed: "1", Shards: 1 + s.rand.Uint64N(pick[uint64](&s.world, 5, 40)), MemoryBytes: contract.PageBytes,
		Outputs: []contract.Output{
			{Name: "count", Type: contract.I64, Length: 1, Reduce: contract.Sum},
			{Name: "rounded", Type: contract.F64, Length: 1, Reduce: contract.Sum},
		},
	}
	const largeShare, largeColumns = 0.4, 8200
	const batchedShare, batchedColumns = 0.6, 40
	const wideShare = 0.001 // such a job costs as much as a hundred others
	if s.chance(wideShare) {
		s.count("job with values of several parts")
		j.contract.Shards = 1 + s.rand.Uint64N(2)
		j.contract.Outputs[1].Length = ledger.PartBytes/contract.ValueBytes + 1
	} else if j.large = s.chance(largeShare); j.large {
		s.count("job with large values")
		j.contract.Outputs[1].Length = largeColumns
		j.assurance = pick(&s.world, j.assurance, schema.Assurance_ASSURANCE_SCREENING)
		j.contract.Shards = pick(&s.world, j.contract.Shards, 48)
		// It stays empty, but so few subtrees of its size are kept that even a short job has some to merge.
		j.contract.Outputs = append(j.contract.Outputs, contract.Output{Name: "top", Type: contract.F64, Length: 64, Reduce: contract.Top, Keep: 1 << 15})
	} else if s.chance(batchedShare) {
		j.contract.Outputs[1].Length = batchedColumns
		j.contract.Outputs = append(j.contract.Outputs, contract.Output{Name: "top", Type: contract.F64, Length: 64, Reduce: contract.Top, Keep: pick[uint32](&s.world, 1, 1<<15)})
	}
	j.drawFiles()
	j.drawFailures()
	folder := reduce.NewFolder(j.contract, 0)
	j.want = reduce.ResultHash(j.contract, j.fold(folder, j.contract.Shards, 0))
	return j
}

// compute stands for the kernel. A shard that is missed, repeated or added out of order changes the sums.
func (j *job) compute(span reduce.Block, skew int64) *reduce.Value {
	return j.fold(reduce.NewFolder(j.contract, span.Start), span.End(), skew)
}

func (j *job) outputsOf(shard uint64, skew int64) [][]byte {
	outputs := make([][]byte, len(j.contract.Outputs))
	outputs[0] = binary.LittleEndian.AppendUint64(nil, 1<<shard+uint64(skew))
	outputs[1] = bytes.Repeat(binary.LittleEndian.AppendUint64(nil, math.Float64bits(1/float64(shard+3))), int(j.contract.Outputs[1].Length))
	if j.contract.KeepsFiles() {
		outputs[len(outputs)-1] = j.fileOf(shard, skew)
	}
	return outputs
}

func (j *job) fold(folder *reduce.Folder, end uint64, skew int64) *reduce.Value {
	for shard := folder.Next(); shard < end; shard++ {
		add := folder.AddFailure
		if !j.fails(shard, skew) {
			add = func() error { return folder.AddShard(j.outputsOf(shard, skew)) }
		}
		if err := add(); err != nil {
			panic(err)
		}
	}
	value, err := folder.Value()
	if err != nil {
		panic(err)
	}
	return value
}

func (j *job) noteRun(by *agent, span reduce.Block) {
	j.runs += span.Size()
	for shard := span.Start; shard < span.End(); shard++ {
		if first, run := j.firstRunner[shard]; !run {
			j.firstRunner[shard] = by
		} else if first != nil && first != by {
			j.firstRunner[shard] = nil
			j.confirmed++
		}
	}
}

func (f *fullPool) analystOf(job uint64) *analyst {
	return f.analysts[slices.IndexFunc(f.analysts, func(a *analyst) bool { return slices.Contains(a.ids, job) })]
}

// ownShelf reads only the process's own disk.
type ownShelf struct{ *shelf }

func (h ownShelf) Get(name objects.Name) ([]byte, error) { return h.read(name) }

// checkStored requires all that an export of the job needs.
func (a *analyst) checkStored(p *process) {
	l, store := p.core().Ledger(), p.node.Store()
	j, blob := l.Job(a.id), l.Blob(a.contract.Kernel)
	if a.mustFail() {
		a.checkFailure(l, j)
		return
	}
	if j == nil || j.Running() || blob == nil {
		a.s.violate("promise 2: %s has lost %s's sealed job or its kernel", p.name, a.name)
	}
	first, _ := store.Get(ledger.ChunkKey(blob.Upload, 0))
	second, _ := store.Get(ledger.ChunkKey(blob.Upload, uint64(len(first))))
	if !bytes.Equal(append(first, second...), a.kernel) {
		a.s.violate("promise 2: %s has lost the bytes of %s's kernel", p.name, a.name)
	}
	var pages [][]byte
	for _, piece := range j.KeptPieces() {
		err := keeper.Keeper{Store: store, Objects: ownShelf{p.shelf}}.Read(piece, func(value []byte) error {
			pages = append(pages, bytes.Clone(value))
			return nil
		})
		if err != nil {
			a.s.violate("promise 2: %s has lost a kept subtree of %s's job: %v", p.name, a.name, err)
		}
	}
	a.checkSeal(j, pages)
	a.checkFiles(p, j)
}

// checkSeal requires a seal to be signed, and to be that of the pages that it is stored with.
func (a *analyst) checkSeal(j *ledger.Job, pages [][]byte) {
	if j.SealedLeastLevel() > 0 {
		a.s.count("seal of large pages")
	}
	want, err := bundle.SealAt(j.SealedLeastLevel(), a.contract, a.contract.Kernel, pages)
	if err != nil || want.Result != a.want {
		a.s.violate("promise 1: the subtrees of %s's job do not add up to its hash", a.name)
	}
	seal, err := bundle.Verify(j.Result().Seal)
	if err != nil || !bytes.Equal(seal.PoolKey, signingKey().Public().(ed25519.PublicKey)) || seal.Result != want.Result || seal.Subtrees != want.Subtrees || seal.Contract != want.Contract || seal.LeastLevel != want.LeastLevel {
		a.s.violate("promise 1: the seal of %s's job is not that of its result: %v", a.name, err)
	}
}
