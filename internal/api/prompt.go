package api

import (
	"bufio"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
)

// A client takes 30 s of silence for a fault, and a download may be made slowly: from many small objects in
// a distant bucket, or from one that takes minutes to read. So its last bytes are held back, and sent singly meanwhile.
const (
	// downloadDelay is how long bytes wait in the buffers while more come, and longestSilence while none do.
	downloadDelay, longestSilence = 5 * time.Second, 20 * time.Second
	// spareBytes last for ten minutes. After those, the client is right to give up.
	spareBytes = 30
)

type promptWriter struct {
	mu       sync.Mutex
	buffer   *bufio.Writer
	response *http.ResponseController
	spare    []byte
	// since is when the download began, its first bytes came, or the last were flushed.
	since   time.Time
	silence *time.Timer
}

// writePromptly calls write, and leaves in the buffer what it has not sent by then.
func writePromptly(buffer *bufio.Writer, response *http.ResponseController, write func(io.Writer) error) (err error) {
	w := &promptWriter{buffer: buffer, response: response, since: time.Now()}
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.silence != nil {
			w.silence.Stop()
		}
		if err == nil {
			_, err = buffer.Write(w.spare)
		}
		w.spare = nil // for a timer that has just fired
	}()
	return write(w)
}

func (w *promptWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case len(p) == 0:
		return 0, nil
	case w.silence == nil:
		w.since, w.silence = time.Now(), time.AfterFunc(max(longestSilence-time.Since(w.since), downloadDelay), w.breakSilence)
	case time.Since(w.since) > downloadDelay:
		if err := w.flush(len(w.spare)); err != nil {
			return 0, err
		}
	}
	w.release(min(len(w.spare), max(0, len(w.spare)+len(p)-spareBytes)))
	early := max(0, len(p)-spareBytes)
	if n, err := w.buffer.Write(p[:early]); err != nil {
		return n, err
	}
	w.spare = append(w.spare, p[early:]...)
	return len(p), nil
}

func (w *promptWriter) breakSilence() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.spare) > 0 {
		_ = w.flush(1) // the next write fails too
	}
}

func (w *promptWriter) release(spares int) {
	_, _ = w.buffer.Write(w.spare[:spares]) // the buffer keeps its error
	w.spare = w.spare[spares:]
}

func (w *promptWriter) flush(spares int) error {
	w.release(spares)
	err := w.buffer.Flush()
	if err == nil {
		err = w.response.Flush()
	}
	w.since = time.Now()
	w.silence.Reset(longestSilence)
	return err
}

// resumedFromObjects is [resumed] for a download whose very first byte must be read. A slow bucket may need minutes
// for that, and ends a read that stands still by itself. A disk that hangs does not, so there silence must tell.
func (s *server) resumedFromObjects(c *call, file download) download {
	if s.node.Objects().Bucket != nil && c.Header.Get(client.ResumeHeader) == "" {
		file.write = livelyUntilItBegins(c, file.write)
	}
	return resumed(c, file)
}

func livelyUntilItBegins(c *call, write func(io.Writer) error) func(io.Writer) error {
	return func(w io.Writer) error {
		stop := sync.OnceFunc(c.showLifeEvery(longestSilence))
		defer stop()
		return write(announcedWriter{w, stop})
	}
}

type announcedWriter struct {
	io.Writer
	before func()
}

func (w announcedWriter) Write(p []byte) (int, error) {
	if len(p) > 0 {
		w.before()
	}
	return w.Writer.Write(p)
}
