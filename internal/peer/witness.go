package peer

import (
	"context"
	"errors"
	"net/http"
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

// Show returns once a new leader has halted, if it has lost a change that was seen here, or has repeated the revocations
// that a restore has lost. It tries until ctx ends.
func (d *Directory) Show(ctx context.Context, client Client, leader string) {
	d.mu.Lock()
	hasSeen := len(d.receipts)+len(d.revocations) > 0
	d.mu.Unlock()
	defer d.refusals.Delete(leader)
	for unanswered := hasSeen; unanswered && ctx.Err() == nil; {
		err := ask(ctx, client, leader+WitnessPath, Testimony{Receipts: d.seen()}, new(string))
		if err == nil {
			_, err = d.compareRevocations(ctx, client, leader)
		}
		refusal, refused := errors.AsType[Refusal](err)
		if refused {
			d.refusals.Store(leader, refusal.Reason)
		}
		predatesWitnesses := refusal.Status == http.StatusNotFound
		unanswered = err != nil && !predatesWitnesses && wait.For(ctx, WitnessHold/5)
	}
}

// WhyUnshown returns the reason with which a leader is holding [Directory.Show] up, if any.
func (d *Directory) WhyUnshown(leader string) string {
	reason, _ := d.refusals.Load(leader)
	why, _ := reason.(string)
	return why
}

// Witness keeps the newest receipt and the revocations of the leader that is followed, until ctx ends. The next
// [Directory.HearLeader] stores the receipt. That for a revocation is stored before it is shown, since the leader then confirms it.
func (d *Directory) Witness(ctx context.Context, client Client, followed func() (address string, ok bool)) {
	defer client.CloseIdleConnections()
	for pause := witnessPause; wait.For(ctx, pause); {
		leader, ok := followed()
		if !ok {
			continue
		}
		var newest string
		var revoked bool
		err := ask(ctx, client, leader+WitnessPath, Testimony{Receipts: d.seen(), Hold: true}, &newest)
		if err == nil { // even with no new receipt, since a halted pool gives none
			revoked, err = d.compareRevocations(ctx, client, leader)
		}
		if newest != "" {
			d.mu.Lock()
			d.receipts = []string{newest}
			d.mu.Unlock()
		}
		if revoked {
			d.storeReceipt()
		}
		if pause = witnessPause; err != nil {
			pause = WitnessHold / 5
		}
	}
	d.storeReceipt()
}

func (d *Directory) storeReceipt() {
	d.saving.Lock()
	defer d.saving.Unlock()
	if d.Memory().Epoch != 0 && len(d.saved) > 0 {
		d.saveTimeline()
	}
}

func (d *Directory) seen() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.receipts)
}

func ask(ctx context.Context, client Client, target string, question, answer any) error {
	ctx, stop := context.WithTimeout(ctx, witnessPatience)
	defer stop()
	return client.Call(ctx, target, question, answer)
}
