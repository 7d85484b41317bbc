package wait

import (
	"io"
	"time"
)

// stretchBytes is how much an [Impatient] writer's reader must take within its patience.
const stretchBytes = 1 << 20

// Impatient gives up on a reader that takes under a MiB within its patience, so that none can
// hold for long what is being sent. Only the time spent in Write counts.
type Impatient struct {
	To          io.Writer
	SetDeadline func(time.Time) error
	Patience    time.Duration

	sent   int
	waited time.Duration
}

func (w *Impatient) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		began := time.Now()
		if err := w.SetDeadline(began.Add(w.Patience - w.waited)); err != nil {
			return written, err
		}
		var n int
		n, err = w.To.Write(data[written:min(len(data), written+stretchBytes-w.sent)])
		written, w.sent, w.waited = written+n, w.sent+n, w.waited+time.Since(began)
		if w.sent == stretchBytes {
			w.sent, w.waited = 0, 0
		}
	}
	return written, err
}
