package poolsim

import (
	"bytes"
	"fmt"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

func (j *job) drawFiles() {
	const share = 0.25
	if j.s.forFiles != nil && j.s.forFiles.Float64() < share {
		j.s.count("job that keeps files")
		j.contract.Outputs = append(j.contract.Outputs, contract.Output{Name: "wet", Reduce: contract.Files, MaxBytes: 1 << 10})
	}
}

// fileOf is empty for some shards. A liar's others are wrong.
func (j *job) fileOf(shard uint64, skew int64) []byte {
	if j.fails(shard, skew) {
		return nil
	}
	return bytes.Repeat(fmt.Append(nil, "the cells of ", shard, skew), int(shard%7))
}

// packedOrCargo returns what an agent sends of an answer. Now and then a cargo has rotted on its disk.
func (j *job) packedOrCargo(answer *wire.Answer) (cargo []byte) {
	if !j.contract.KeepsFiles() {
		return wire.Pack(answer.Value)
	}
	var skew int64
	span := reduce.Block{Start: answer.Lease.Block.Start, Level: uint8(answer.Lease.Block.Level)}
	if !bytes.Equal(answer.Value, j.compute(span, 0).Encode()) {
		skew = 1
	}
	if !j.s.healed && j.s.chance(0.05) {
		j.s.count("voter sent other files")
		skew = 2
	}
	for shard := span.Start; shard < span.End(); shard++ {
		cargo = wire.AppendFiles(cargo, j.contract, j.outputsOf(shard, skew))
	}
	return wire.AppendItem(cargo, answer.Value)
}

// doCrate may flip a bit of the name that the keeper reports.
func (p *process) doCrate(k keeper.Keeper, task *keeper.Task) []keeper.Outcome {
	outcomes := k.Do(task)
	if object := outcomes[0].Object; object != nil {
		if p.s.count("crate put"); p.flips(inOutcome) {
			p.s.flip(object.Hash)
		}
	}
	return outcomes
}

// checkCrated requires that one crate lists each settled block. [sim.checkObjects] then requires it to be on most disks.
func (a *analyst) checkCrated(l *ledger.Ledger, j *ledger.Job, index uint64) {
	if !j.KeepsFiles() || !j.Open() {
		return
	}
	for number := range j.Pages() {
		for b := range j.Page(number).Blocks() {
			if runs := l.CratedRuns(j, b.Span().Start, b.Span().End()); b.Settled() && len(runs) != 1 {
				a.s.violate("promise 2: at entry %d, %d crates have the files of %v in %s's job", index, len(runs), b.Span(), a.name)
			}
		}
	}
}

// wholeObjects has a reader fall back on Get, and so on one disk.
type wholeObjects struct{ ownShelf }

func (wholeObjects) ReadParts(parts []objects.Part) [][]byte { return make([][]byte, len(parts)) }

// checkFiles requires a coordinator's own disk to have every file of a sealed job.
func (a *analyst) checkFiles(p *process, j *ledger.Job) {
	if !j.KeepsFiles() {
		return
	}
	k, right, shard := keeper.Keeper{Objects: wholeObjects{ownShelf{p.shelf}}}, uint64(0), uint64(0)
	files, err := k.ListFiles(a.contract, len(a.contract.Outputs)-1, p.core().Ledger().CratedRuns(j, 0, a.contract.Shards))
	if err == nil {
		err = k.ReadFiles(files, func(file []byte) error {
			if bytes.Equal(file, a.fileOf(shard, 0)) {
				right++
			}
			shard++
			return nil
		})
	}
	if right != a.contract.Shards {
		a.s.violate("promise 2: %s has the right files of %d of %d shards of %s's job: %v", p.name, right, a.contract.Shards, a.name, err)
	}
}
