package node

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// logPatience is far below the silence that starts an election.
	logPatience = 50 * time.Millisecond
	// maxLogBacklogBytes is some thousands of lines.
	maxLogBacklogBytes = 1 << 20
)

// A logWriter keeps a reader that has stopped, such as a stuck journal, from stopping the node.
type logWriter struct {
	to io.Writer

	mu      sync.Mutex
	writing bool
	backlog []byte
	dropped int
}

// NewLogWriter passes lines of JSON on. It waits a moment for each, so that a crash loses none.
// While to does not keep up, it queues them instead, and then drops and counts them.
func NewLogWriter(to io.Writer) io.Writer { return &logWriter{to: to} }

func (w *logWriter) Write(line []byte) (int, error) {
	if w.queue(line) {
		done := make(chan struct{})
		go func() {
			defer close(done)
			for lines := w.take(); lines != nil; lines = w.take() {
				_, _ = w.to.Write(lines) // there is nowhere to report it
			}
		}()
		select {
		case <-done:
		case <-time.After(logPatience):
		}
	}
	return len(line), nil
}

// queue reports whether the caller is to start writing.
func (w *logWriter) queue(line []byte) (starts bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.backlog) < maxLogBacklogBytes {
		w.backlog = append(w.backlog, line...)
	} else {
		w.dropped++
	}
	starts, w.writing = !w.writing, true
	return starts
}

// take returns nil, and ends the writing, once nothing is left.
func (w *logWriter) take() (lines []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if lines = w.backlog; w.dropped > 0 {
		const report = `{"time":%q,"level":"WARN","msg":"the log was not read, so lines are missing here","lines":%d}` + "\n"
		lines = fmt.Appendf(lines, report, time.Now().Format(time.RFC3339Nano), w.dropped)
	}
	w.backlog, w.dropped, w.writing = nil, 0, lines != nil
	return lines
}
