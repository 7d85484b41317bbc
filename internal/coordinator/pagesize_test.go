package coordinator

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A chain is a job that is stopped and extended at random. Each link may get pages of another size.
type chain struct {
	*rig
	random *rand.Rand
	id     uint64
	held   map[uint64][]*wire.Lease
	seen   map[string]int
}

const chainSessions = 8

func TestJobsOfAnyPageSizeAreStoppedExtendedAndExported(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &chain{random: rand.New(rand.NewPCG(seed, 0)), id: testJob, held: map[uint64][]*wire.Lease{}, seen: seen}
			c.rig = newRig(t, 1, 1, func(rules *ledger.Rules) { rules.FewestPages, rules.TrustStreak = []uint64{1, 4, 16}[seed%3], 2 })
			if seed%2 == 0 {
				c.leadWithLargeBlocks()
			}
			c.do(&schema.Command{Op: &schema.Command_Cancel{Cancel: testJob}})
			c.contract.Outputs = append(c.contract.Outputs, contract.Output{Name: "terms", Type: contract.F64, Length: 1, Reduce: contract.Concat})
			for session := range uint64(chainSessions) {
				c.join(session + 1)
			}
			for base := uint64(0); c.contract.Shards < 300; base = c.id {
				c.order(base)
				c.runToSeal()
				c.checkExport()
			}
		})
	}
	for _, what := range []string{"export of version 1", "export of version 2", "larger pages than its base", "stop inside a page", "page of one block", "page of several blocks"} {
		if seen[what] == 0 {
			t.Errorf("no seed had a %s", what)
		}
	}
}

func (c *chain) leadWithLargeBlocks() {
	c.depose()
	c.term, c.core.config.Tuning.VotesPerSecond = c.term+1, 40
	c.core.Lead()
	c.commit()
	c.core.Receive(c.link, &wire.FromGateway{Term: c.term, Reported: true})
}

func (c *chain) current() *ledger.Job { return c.core.Ledger().Job(c.id) }

func (c *chain) order(base uint64) {
	c.id++
	c.contract.Shards += 1 + c.random.Uint64N(200)
	order := &schema.Order{Id: c.id, Analyst: "ana", Contract: c.contract.Encode(), SubmittedKernel: c.contract.Kernel[:], Extends: base}
	if c.random.IntN(3) == 0 {
		order.ShardSeconds = 3600 // which gives it the pages that every job once had
	}
	c.do(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: c.contract.Kernel[:]}}})
	c.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	if base != 0 && c.current().LeastLevel() > c.core.Ledger().Job(base).LeastLevel() {
		c.seen["larger pages than its base"]++
	}
}

// truth has sums that depend on the order of their additions, and rows that show a shard's place.
func (c *chain) truth(start, end uint64, skew float64) *reduce.Value {
	folder := reduce.NewFolder(c.contract, start)
	for shard := start; shard < end; shard++ {
		row, _ := binary.Append(nil, binary.LittleEndian, 1/float64(shard+3)+skew)
		if err := folder.AddShard([][]byte{row, row}); err != nil {
			c.Fatal(err)
		}
	}
	value, _ := folder.Value()
	return value
}

func (c *chain) runToSeal() {
	for step := 0; c.current().Running(); step++ {
		if step > 20_000 {
			c.Fatalf("the job has %d unsettled shards, and waits for: %s", c.current().Unsettled(), c.core.reign.dispatcher.Waiting(c.id))
		}
		session := 1 + c.random.Uint64N(chainSessions)
		if c.held[session] = append(c.held[session], c.inbox(session).Leases...); len(c.held[session]) > 0 {
			c.answerFirst(session)
		}
		if c.tick(); step%16 == 0 {
			c.checkProvisional()
		}
		if c.random.IntN(400) == 0 {
			c.stop()
		}
	}
}

// answerFirst has the first session lie now and then.
func (c *chain) answerFirst(session uint64) {
	lease := c.held[session][0]
	c.held[session] = c.held[session][1:]
	j, skew := c.core.Ledger().Job(lease.Block.Job), 0.0
	if j.StoppedAs() != 0 {
		return
	}
	if session == 1 && c.random.IntN(20) == 0 {
		skew = 1
	}
	value := c.truth(lease.Block.Start, lease.Block.Start+1<<lease.Block.Level, skew).Encode()
	hash := contract.HashOf(value)
	answer := c.keys[session].Sign(j.ContractHash(), &wire.Answer{Lease: lease, Hash: hash[:], Value: value})
	c.send(&wire.Event{Session: session, Answers: []*wire.Answer{answer}})
	if page := j.PageOf(lease.Block.Start).Span(); page.Level > uint8(lease.Block.Level) {
		c.seen["page of several blocks"]++
	} else if page.Level > 0 {
		c.seen["page of one block"]++
	}
}

func (c *chain) checkProvisional() {
	j := c.current()
	pieces := c.core.Ledger().FirstPieces(j)
	if len(pieces) == 0 && j.SettledPrefix() == 0 {
		return
	}
	value, shards, err := keeper.Keeper{Store: c.store}.FoldFirst(c.contract, pieces)
	if err != nil || shards < j.SettledPrefix() || !bytes.Equal(value.Encode(), c.truth(0, shards, 0).Encode()) {
		c.Fatalf("%d shards are settled, and the outputs of %d are shown wrongly (%v)", j.SettledPrefix(), shards, err)
	}
}

// stop names any number of shards, or none. Then it must keep every one of the first that are settled.
func (c *chain) stop() {
	j, least := c.current(), uint64(0)
	if base := c.core.Ledger().Job(j.Order().Extends); base != nil {
		least = base.Contract().Shards
	}
	settled, request := j.SettledPrefix(), &schema.Stop{Job: c.id, NewId: c.id + 1}
	if !j.Running() {
		return
	} else if settled <= least || c.random.IntN(2) == 0 {
		request.Shards = least + 1 + c.random.Uint64N(c.contract.Shards-least)
	}
	c.do(&schema.Command{Op: &schema.Command_Stop{Stop: request}})
	if j.StoppedAs() == 0 {
		return
	}
	c.id++
	if c.contract.Shards = c.current().Contract().Shards; request.Shards == 0 && c.current().SettledPrefix() < settled {
		c.Fatalf("the stop kept %d of %d settled shards", c.current().SettledPrefix(), settled)
	}
	if c.contract.Shards%(1<<j.LeastLevel()) != 0 {
		c.seen["stop inside a page"]++
	}
}

func (c *chain) checkExport() {
	j, archive := c.current(), new(bytes.Buffer)
	if !j.Sealed() {
		c.Fatalf("the job is %v", j.Snapshot())
	}
	err := bundle.Write(archive, bundle.Source{
		Signed: j.Result().Seal, Contract: c.contract,
		Blob: func(contract.Hash) (io.ReadCloser, error) { return io.NopCloser(new(bytes.Buffer)), nil },
		Subtree: func(index int, _ reduce.Block) (value []byte, err error) {
			err = keeper.Keeper{Store: c.store}.Read(j.KeptPieces()[index], func(encoded []byte) error { value = bytes.Clone(encoded); return nil })
			return value, err
		},
	})
	if err != nil {
		c.Fatal(err)
	}
	export, err := bundle.Read(bytes.NewReader(archive.Bytes()), int64(archive.Len()), nil)
	if err != nil || export.Seal.Result != reduce.ResultHash(c.contract, c.truth(0, c.contract.Shards, 0)) {
		c.Fatalf("the export has another result (%v)", err)
	}
	for _, subtree := range export.Subtrees {
		if subtree.Hash != contract.HashOf(c.truth(subtree.Start, subtree.End(), 0).Encode()) {
			c.Fatalf("the export has %v wrong", subtree.Block)
		}
	}
	c.seen[fmt.Sprint("export of version ", export.Seal.Version())]++
}
