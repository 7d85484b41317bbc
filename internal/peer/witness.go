package peer

import (
	"context"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// Coordinators whose hosts go back in time cannot tell. So gateways and keepers keep the pool's receipt for its
// newest change, and show it to each leader, which halts if it lacks that change. Only the pool can sign
// a receipt, so a witness that is wrong or stolen halts no sound pool.

const (
	// WitnessPath is on coordinators. It takes a [Testimony], and answers with the newest receipt, or "" for none. Let only gateways and keepers in.
	WitnessPath = "/witness/1"
	// WitnessHold is the longest that a leader waits for a change before it answers.
	WitnessHold = 500 * time.Millisecond

	witnessPatience = 3 * time.Second
	// witnessPause bounds the calls of one witness to a busy pool.
	witnessPause = 20 * time.Millisecond
)

// A Testimony is what a witness has seen of its pool.
type Testimony struct {
	Receipts []string
	// Hold asks for the answer only once it is none of those.
	Hold bool
}

// Show returns once a new leader has halted, if it has lost a change that was seen here. One that does not
// answer is not refused for that: [Directory.Witness] tries again.
func (d *Directory) Show(ctx context.Context, client Client, leader string) {
	if receipts := d.seen(); len(receipts) > 0 {
		_, _ = testify(ctx, client, leader, Testimony{Receipts: receipts})
	}
}

// Witness keeps the newest receipt of the leader that is followed, until ctx ends. The next [Directory.HearLeader] stores it.
func (d *Directory) Witness(ctx context.Context, client Client, followed func() (address string, ok bool)) {
	defer client.CloseIdleConnections()
	for pause := witnessPause; wait.For(ctx, pause); {
		leader, ok := followed()
		if !ok {
			continue
		}
		newest, err := testify(ctx, client, leader, Testimony{Receipts: d.seen(), Hold: true})
		if pause = witnessPause; err != nil {
			pause = WitnessHold / 5
		} else if newest != "" {
			d.mu.Lock()
			d.receipts = []string{newest}
			d.mu.Unlock()
		}
	}
	d.saving.Lock()
	defer d.saving.Unlock()
	if len(d.saved) > 0 {
		d.saveTimeline()
	}
}

func (d *Directory) seen() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.receipts)
}

func testify(ctx context.Context, client Client, leader string, testimony Testimony) (newest string, err error) {
	ctx, stop := context.WithTimeout(ctx, witnessPatience)
	defer stop()
	err = client.Call(ctx, leader+WitnessPath, testimony, &newest)
	return newest, err
}
