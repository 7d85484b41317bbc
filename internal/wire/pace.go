package wire

import "time"

// frameGap is about as long as a commit takes. A frame costs system calls and
// wake-ups at both ends, which is far more than one more answer in it does.
const frameGap = 2 * time.Millisecond

// A Pacer lets a busy sender's news gather into fewer frames. After a pause it holds nothing back.
type Pacer struct{ last time.Time }

// Wait returns when the next frame may be put together.
func (p *Pacer) Wait() {
	time.Sleep(frameGap - time.Since(p.last))
	p.last = time.Now()
}
