package ledger

import (
	"fmt"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// crowded returns a ledger with more of each kind of record than one digest takes.
func crowded(t testing.TB, workers int) *Ledger {
	l := New(DefaultRules())
	for i := range workers {
		name := fmt.Sprint(i)
		hash := contract.HashOf([]byte(name))
		id, owner := l.ownerNamed(name)
		l.indexWorker(&schema.Worker{PublicKey: hash[:], Owner: id, Streak: 10}, owner)
		if i < 3*digestRecords {
			l.indexInvitation(&schema.Invitation{Hash: hash[:]})
		}
	}
	for i := range uint64(2*digestOpenJobs + 1) {
		c := contract.Contract{Shards: 5, MemoryBytes: contract.PageBytes, Outputs: []contract.Output{{Name: "x", Type: contract.I64, Length: 1, Reduce: contract.Sum}}}
		if err := l.loadJob(nil, &schema.Job{Serial: i + 1, Order: &schema.Order{Id: i + 1, Contract: c.Encode()}}); err != nil {
			t.Fatal(err)
		}
	}
	return l
}

func TestRoundsInARowFindADifferenceInAnyRecord(t *testing.T) {
	const workers, rounds = 3*digestRecords + 7, 15
	sound, invitation := crowded(t, workers), contract.HashOf([]byte("77"))
	for name, change := range map[string]func(*Ledger){
		"the pool":      func(l *Ledger) { l.pool.HeartbeatMs++ },
		"a worker":      func(l *Ledger) { l.inMemory[workers-1].record.Streak++ },
		"an owner":      func(l *Ledger) { l.allOwners[1234].Catches++ },
		"an invitation": func(l *Ledger) { l.indexInvitation(&schema.Invitation{Hash: invitation[:], Uses: 1}) },
		"a job":         func(l *Ledger) { l.jobs[20].record.Accepted++ },
		"a page":        func(l *Ledger) { l.jobs[31].page(4).version++ },
		"a speed":       func(l *Ledger) { l.inMemory[0].record.LogSpeed += 1e-15 },
	} {
		changed, found := crowded(t, workers), false
		change(changed)
		for round := range uint64(rounds) {
			found = found || changed.Digest(1000+round) != sound.Digest(1000+round)
		}
		if want := name != "a speed"; found != want {
			t.Errorf("a difference in %s: found is %v", name, found)
		}
	}
}

func BenchmarkDigest(b *testing.B) {
	l := crowded(b, 400_000)
	for round := uint64(0); b.Loop(); round++ {
		l.Digest(round)
	}
}
