package pool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// votesForShortShards runs a job of a million shards of 10 µs, and returns how many votes it took.
// Eight agents answer every 10 ms, and the first run of each takes firstRun.
func votesForShortShards(t *testing.T, trusted bool, firstRun time.Duration) (votes int) {
	const shardSeconds, roundTrip = 10e-6, 10 * time.Millisecond
	r := newRig(t, ledger.DefaultRules())
	r.lead()
	var agents []ledger.WorkerID
	for i := range 8 {
		agents = append(agents, r.enrol(fmt.Sprint("agent", i), "", trusted).ID())
		r.connection("attach", agents[i])
	}
	r.dispatcher.Start(r.now)
	c := contract.Contract{Kernel: testKernel, Shards: 1 << 20, MemoryBytes: contract.PageBytes, Outputs: []contract.Output{{Name: "x", Type: contract.I64, Length: 1, Reduce: contract.Sum}}}
	order := &schema.Order{Id: 1, Analyst: "analyst", Contract: c.Encode(), SubmittedKernel: testKernel[:]}
	r.must(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})

	for r.now += firstRun; r.ledger.Job(order.Id).Unsettled() > 0; firstRun = 0 {
		r.now += roundTrip
		var ballot []*schema.Vote
		for _, id := range agents {
			for i, lease := range slices.Clone(r.holds[id]) {
				answer := answerOf("right")
				if answer.Lease, answer.Seconds = lease, float64(lease.Span.Size())*shardSeconds; i == 0 {
					answer.Seconds += firstRun.Seconds()
				}
				r.letGo(id, lease.Job, lease.Span)
				ballot = append(ballot, r.dispatcher.Answer(r.now, id, answer))
				ballot[len(ballot)-1].Value = &schema.Tail{}
			}
		}
		r.count(ballot...)
		r.dispatcher.Tick(r.now)
		votes += len(ballot)
	}
	return votes
}

func TestShortShardsSoonGoInLargeBlocks(t *testing.T) {
	t.Parallel()
	usual := votesForShortShards(t, true, 0)
	if votes := votesForShortShards(t, false, 20*time.Millisecond); votes > usual*5/4 {
		t.Errorf("a new pool took %d votes, and a trusted one %d", votes, usual)
	}
	if votes := votesForShortShards(t, true, 200*time.Millisecond); votes > usual*5/4 {
		t.Errorf("after slow first runs the job took %d votes, and otherwise %d", votes, usual)
	}
}
