package main

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A sample ends at whichever comes first, but has at least two shards, to compare.
const (
	sampleTime   = 3 * time.Second
	sampleShards = 200
)

// A sample is some shards that were drawn from the whole job, since the first may be unlike the rest.
type sample struct {
	shards int
	took   time.Duration
	// longest leaves out the first, which also warms the engine up.
	longest time.Duration
	// fewestRows is the least that any of them wrote to each output.
	fewestRows map[string]int
	// concatBytes is what all of them wrote to concat outputs, and fileBytes the size of their kept files as a pool packs them.
	concatBytes, fileBytes int
	// scratchBytes is the most memory that the files of any of them took, if that was more than a little.
	scratchBytes uint64
	// allSame says that they were several, and all wrote what the first did.
	allSame bool
	first   *reduce.Value
}

// takeSample runs two shards, and then more while goOn holds. It returns what it has so far with any error.
func takeSample(ctx context.Context, file *jobfile.Job, goOn func(sample) bool) (s sample, err error) {
	runner, err := compute.Load(sandbox.DefaultEngine, file.Contract, file.Admitted, file.Local.Set())
	if err != nil {
		return s, err
	}
	defer runner.Close()
	s.fewestRows = map[string]int{}
	program := filePacker{runner.Program, file.Contract, &s.fileBytes}
	began := time.Now()
	// The trips to the child do not count, since an agent makes one for many short shards.
	options := sandbox.RunOptions{Timeout: file.Timeout, InTransit: func(trip time.Duration) { began = began.Add(trip) }}
	options.Room = func(bytes uint64) error {
		s.scratchBytes = max(s.scratchBytes, bytes)
		return nil
	}
	shard, failures := rand.N(file.Contract.Shards), uint64(0)
	for ; s.shards < 2 || goOn(s) && s.shards < sampleShards; s.shards, s.took = s.shards+1, time.Since(began) {
		shard = (shard + 1 + rand.N(max(file.Contract.Shards-1, 1))) % file.Contract.Shards // never the one before
		before := s
		leaf, _, err := compute.ShardWithOptions(ctx, program, file.Contract, shard, options)
		if compute.IsAllowed(file.Contract, err) && failures < sampleShards {
			s, failures = before, failures+1
			s.shards-- // it does not count, but its time does
			continue
		} else if err != nil {
			return before, err
		}
		if s.shards == 0 {
			s.first = leaf
		} else {
			s.allSame = (s.shards == 1 || s.allSame) && file.Contract.Shards > 1 && bytes.Equal(leaf.Encode(), s.first.Encode())
			s.longest = max(s.longest, time.Since(began)-s.took)
		}
		for name, table := range leaf.Outputs() {
			if s.shards == 0 || table.Rows() < s.fewestRows[name] {
				s.fewestRows[name] = table.Rows()
			}
		}
		for _, o := range file.Contract.Outputs {
			if o.Reduce == contract.Concat {
				s.concatBytes += leaf.Outputs()[o.Name].Rows() * o.RowBytes()
			}
		}
	}
	return s, nil
}

// A filePacker adds up the sizes of shards' kept files, as a pool packs them.
type filePacker struct {
	sandbox.Runner
	contract *contract.Contract
	bytes    *int
}

func (p filePacker) Run(ctx context.Context, shard uint64, options sandbox.RunOptions) (sandbox.Result, error) {
	result, err := p.Runner.Run(ctx, shard, options)
	for i, data := range result.Outputs {
		if p.contract.Outputs[i].Reduce == contract.Files {
			*p.bytes += len(wire.Pack(data))
		}
	}
	return result, err
}

func within(patience time.Duration) func(sample) bool {
	return func(s sample) bool { return s.took < patience }
}

// request asks for the forecast of so many jobs like the sample's, with so many shards in all.
func (s sample) request(file *jobfile.Job, jobs, shards uint64) client.EstimateRequest {
	order := &schema.Order{ConcatBytes: s.meanConcatBytes(), FileBytes: s.meanFileBytes(), ShardSeconds: s.meanSeconds()}
	each := ledger.DefaultRules().LeastLevelFor(file.Contract, order).RoomFor(file.Contract, order.ConcatBytes)
	return client.EstimateRequest{
		Shards: shards, ShardSeconds: s.meanSeconds(), LongestSeconds: s.longest.Seconds(),
		Assurance: file.Assurance, Group: file.Group, ResultBytes: jobs*each + uint64(float64(shards)*order.FileBytes),
		MemoryBytes: s.memoryBytes(file.Contract),
	}
}

// memoryBytes is the least that a machine must offer. A job's limit on scratch space is only a bound, so this counts what was written.
func (s sample) memoryBytes(c *contract.Contract) uint64 {
	if s.scratchBytes <= agent.LoneOutBytes {
		return c.MemoryBytes
	}
	return c.MemoryBytes + s.scratchBytes
}

func (s sample) meanSeconds() float64 { return s.took.Seconds() / float64(max(s.shards, 1)) }

// meanConcatBytes is zero only if no shard has ended, so that it can be [client.SubmitOptions.ConcatBytes].
func (s sample) meanConcatBytes() float64 {
	if s.shards == 0 {
		return 0
	}
	return float64(max(s.concatBytes, 1)) / float64(s.shards)
}

func (s sample) meanFileBytes() float64 { return float64(s.fileBytes) / float64(max(s.shards, 1)) }

// checkConcats refuses a job that is all but certain to pass the limit of a concat output.
//
// If n shards drawn at random all wrote at least so many rows, then the share of all shards
// that do is at least risk^(1/n), but for that risk: 95% after 200 shards, and 40% after 10.
func (s sample) checkConcats(c *contract.Contract) error {
	const risk = 1e-4
	for _, o := range c.Outputs {
		each := uint64(s.fewestRows[o.Name] * o.RowBytes())
		if o.Reduce == contract.Concat && math.Pow(risk, 1/float64(s.shards))*float64(each*(c.Shards-min(c.MayFail, c.Shards))) > contract.MaxConcatBytes {
			return fmt.Errorf("output %s would pass its limit of %s: each of %d shards that were tried wrote at least %s, so at most %s shards fit. Use fewer shards or rows, or another reduce",
				o.Name, humanize.IBytes(contract.MaxConcatBytes), s.shards, humanize.IBytes(each), count(contract.MaxConcatBytes/each))
		}
	}
	return nil
}

// declareSizes runs a job that has a concat output or keeps files for a moment, to see whether those can fit, and what a shard writes to them.
// Any other fault is for the pool to find. The shards' time goes along as a hint, but would not be worth that wait by itself.
func declareSizes(ctx context.Context, file *jobfile.Job, options *client.SubmitOptions) error {
	const patience, hardLimit = time.Second / 2, 3 * time.Second
	if !slices.ContainsFunc(file.Contract.Outputs, func(o contract.Output) bool { return o.Reduce == contract.Concat || o.Reduce == contract.Files }) {
		return nil
	}
	ctx, stop := context.WithTimeout(ctx, hardLimit)
	defer stop()
	s, _ := takeSample(ctx, file, within(patience))
	options.ConcatBytes, options.FileBytes, options.ShardSeconds = s.meanConcatBytes(), s.meanFileBytes(), s.meanSeconds()
	return s.checkConcats(file.Contract)
}
