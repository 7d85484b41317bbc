package agent

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/sandbox"
)

const keptBytes = 100 << 10

var keepingContract = &contract.Contract{
	Seed: "1", Shards: 64, MemoryBytes: contract.DefaultMemoryBytes, Outputs: []contract.Output{{Name: "n", Reduce: contract.Files, MaxBytes: keptBytes}},
}

func keptBy(shard uint64) (sandbox.Result, error) {
	file := make([]byte, keptBytes)
	_, err := rand.NewChaCha8([32]byte{byte(shard)}).Read(file)
	return sandbox.Result{Outputs: [][]byte{file}}, err
}

func (w *world) startKeeping(dir string, diskBytes uint64) *pipe {
	w.locked(func() { w.outcome = keptBy })
	w.start(func(c *Config) { c.Spool, c.Capacity.DiskBytes = &Spool{dir: dir}, diskBytes })
	p := w.welcome()
	p.tell(&wire.ToAgent{Jobs: []*wire.Job{{Id: testJob, Contract: keepingContract.Encode()}}})
	return p
}

func TestKeptFilesOutliveADeathAndGoWithTheirLease(t *testing.T) {
	inBubble(t, func(w *world) {
		dir, answered, begun := w.TempDir(), leaseOf(4, 2), leaseOf(8, 3)
		w.startKeeping(dir, 1<<30).lease(answered, begun)
		w.pass(6 * shardTime)
		dir = w.die(dir)
		p := w.startKeeping(dir, 1<<30)
		var want, got []byte
		for shard := range uint64(4) {
			result, _ := keptBy(4 + shard)
			want = wire.AppendFiles(want, keepingContract, result.Outputs)
		}
		want = wire.AppendItem(want, p.heard().Answers[0].Value)
		p.ack(answered, wire.Ack_OUTCOME_SEND_VALUE)
		for _, piece := range p.heard().Pieces {
			got = append(got, piece.Data...)
		}
		if !bytes.Equal(got, want) {
			w.Fatalf("it sent %d bytes that are not the %d of its cargo", len(got), len(want))
		}
		w.pass(2 * shardTime)
		p.ack(answered, wire.Ack_OUTCOME_DONE)
		p.tell(&wire.ToAgent{Cancelled: []*wire.Block{begun.Block}})
		if left, _ := os.ReadDir(dir); len(left) > 0 || w.agent.config.Spool.CargoBytes() > 0 {
			w.Fatalf("it left %v, and counts %d bytes", left, w.agent.config.Spool.CargoBytes())
		}
	})
}

func TestKeptFilesStayWithinTheCapOnTheDisk(t *testing.T) {
	inBubble(t, func(w *world) {
		p := w.startKeeping(w.TempDir(), 10*keptBytes)
		first, tooLarge := leaseOf(0, 1), leaseOf(8, 3)
		p.lease(first, leaseOf(2, 0), leaseOf(3, 0))
		w.pass(time.Minute)
		if answers := p.heard().Answers; len(answers) != 2 {
			w.Fatalf("it ran %d blocks before the pool took any files", len(answers))
		}
		p.ack(first, wire.Ack_OUTCOME_DONE)
		p.lease(tooLarge)
		w.pass(time.Minute)
		if heard := p.heard(); len(heard.Answers) != 1 || len(heard.Released) != 1 {
			w.Fatalf("it then said %v", heard)
		}
	})
}

func TestDamagedFilesAreNotSent(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"cut":     func(path string) error { return os.Truncate(path, keptBytes/2) },
		"gone":    os.Remove,
	} {
		inBubble(t, func(w *world) {
			dir, answered := w.TempDir(), leaseOf(4, 0)
			w.startKeeping(dir, 1<<30).lease(answered)
			w.pass(2 * shardTime)
			dir = w.die(dir)
			if err := damage((&Spool{dir: dir}).path(answered.Block.Key()) + cargoSuffix); err != nil {
				w.Fatal(err)
			}
			p := w.startKeeping(dir, 1<<30)
			p.ack(answered, wire.Ack_OUTCOME_SEND_VALUE)
			w.pass(time.Second)
			if heard := p.heard(); len(heard.Pieces) > 0 || len(heard.Released) != 1 {
				w.Errorf("%s: it sent %d pieces, and gave back %v", name, len(heard.Pieces), heard.Released)
			}
		})
	}
}

func TestABlockThatThePoolCannotCutKeepsItsFilesInMemory(t *testing.T) {
	inBubble(t, func(w *world) {
		p, voted := w.startKeeping(w.TempDir(), 10*keptBytes), leaseOf(8, 3)
		p.lease(voted)
		if w.pass(time.Minute); len(p.heard().Released) != 1 {
			w.Fatal("the pool had no chance to cut the block")
		}
		p.lease(voted, leaseOf(16, 3))
		if w.pass(time.Minute); len(p.heard().Answers) != 1 || w.agent.config.Spool.CargoBytes() > 0 {
			w.Fatal("it did not answer just one block, with no files on the disk")
		}
		p.ack(voted, wire.Ack_OUTCOME_SEND_VALUE)
		if pieces := p.heard().Pieces; len(pieces) == 0 || pieces[0].Size < 8*keptBytes {
			w.Fatal("it did not send the files")
		}
		p.ack(voted, wire.Ack_OUTCOME_DONE)
		if w.pass(time.Minute); len(p.heard().Answers) != 1 {
			w.Fatal("it did not go on to the next block")
		}
	})
}

func TestFilesAreSentInAPauseButNotPastTheCapOnTraffic(t *testing.T) {
	for _, used := range []bool{false, true} {
		inBubble(t, func(w *world) {
			p, answered := w.startKeeping(w.TempDir(), 1<<30), leaseOf(4, 0)
			p.lease(answered)
			w.pass(2 * shardTime)
			w.agent.SetCapacity(Capacity{DiskBytes: 1 << 30, TrafficUsed: used})
			p.ack(answered, wire.Ack_OUTCOME_SEND_VALUE)
			w.pass(time.Second)
			if heard := p.heard(); used != (len(heard.Pieces) == 0) || used != (len(heard.Released) == 1) {
				w.Errorf("traffic used %v: it sent %d pieces, and gave back %v", used, len(heard.Pieces), heard.Released)
			}
		})
	}
}
