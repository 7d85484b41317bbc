package wire

import (
	"context"
	"time"
)

// FrameGap is the least time between a busy sender's frames. A frame costs system
// calls and wake-ups at both ends, which is far more than one more answer in it does.
const FrameGap = 2 * time.Millisecond

// LinkGap takes its place between a gateway and a cell. A gateway has a link for each cell, and together those should not send many more frames than one does.
func LinkGap(cells int) time.Duration { return max(FrameGap, time.Duration(cells)*FrameGap/2) }

// A Pacer lets a busy sender's news gather into fewer frames. After a pause it holds nothing back.
type Pacer struct{ last time.Time }

// Wait returns when the next frame may be put together, which is a gap after the last, or when ctx ends.
func (p *Pacer) Wait(ctx context.Context, gap time.Duration) {
	if rest := gap - time.Since(p.last); rest > 0 {
		select {
		case <-time.After(rest):
		case <-ctx.Done():
		}
	}
	p.last = time.Now()
}
