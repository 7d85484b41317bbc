package exchange

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"log/slog"
	"mime"
	"net/http"
	"strconv"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A Download is an answer that is streamed.
type Download struct {
	ContentType string
	// Filename, if not empty, makes a browser save the file and not show it.
	Filename string
	Write    func(io.Writer) error
}

// downloadBuffer is how much of a download can fail and still get a proper refusal.
const downloadBuffer = 64 << 10

// downloadPatience is how long a client may take over a MiB. Until it has all, it holds memory, or a backup's files.
const downloadPatience = time.Minute

// WriteDownload sends a file. If that fails once some of it has gone, it breaks the connection.
func (c *Exchange) WriteDownload(file Download, logger *slog.Logger) {
	w := c.Reply
	w.Header().Set("Content-Type", file.ContentType)
	if file.Filename != "" {
		w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": file.Filename}))
	}
	sent := &startedWriter{Writer: &wait.Impatient{To: guardedWriter{w, c}, SetDeadline: http.NewResponseController(w).SetWriteDeadline, Patience: downloadPatience}}
	if !c.ProtoAtLeast(1, 1) {
		sent.refusal = client.ErrNeedsChunks
	}
	buffered := bufio.NewWriterSize(sent, downloadBuffer)
	var err error
	if sent.refusal == nil {
		err = writePromptly(buffered, http.NewResponseController(w), file.Write)
	} else {
		err = file.Write(buffered)
	}
	if err == nil && !sent.started {
		w.Header().Set("Content-Length", strconv.Itoa(buffered.Buffered()))
		sent.refusal = nil
	}
	if err == nil {
		err = buffered.Flush()
	}
	if err != nil && sent.started {
		// Only a broken connection tells the client that the file is not whole.
		logger.Warn("a download was cut short", "file", file.Filename, "error", err)
		panic(http.ErrAbortHandler)
	} else if err != nil {
		w.Header().Del("Content-Disposition")
		WriteError(w, err, logger)
	}
}

type startedWriter struct {
	io.Writer
	started bool
	// refusal, if set, keeps it from starting.
	refusal error
}

func (w *startedWriter) Write(p []byte) (int, error) {
	if w.refusal != nil {
		return 0, w.refusal
	}
	w.started = true
	return w.Writer.Write(p)
}

var errOtherStart = refuse.With(http.StatusPreconditionFailed, "the file does not start with the bytes that you have")

// Resumed leaves out the start of a download, if the client says that it has that. An export ends
// with the hash of all its bytes, so the start must still be made, but it need not travel.
func (c *Exchange) Resumed(file Download) Download {
	var had int64
	var digits string
	if _, err := fmt.Sscan(c.Header.Get(client.ResumeHeader), &had, &digits); err != nil || had <= 0 {
		return file
	}
	write := file.Write
	c.Reply.Header().Set(client.ResumeHeader, fmt.Sprint(had))
	file.Write = func(w io.Writer) error {
		rest := &skipper{to: w, left: had, sum: sha256.New(), want: digits, stop: c.ShowLife(), gone: c.Context().Err}
		err := write(rest)
		if rest.left > 0 {
			if rest.stop(); err == nil {
				return errOtherStart
			}
		}
		return err
	}
	return file
}

// A skipper drops the first bytes that it is written, and fails unless they have the hash that it wants.
type skipper struct {
	to   io.Writer
	left int64
	sum  hash.Hash
	want string
	stop func() // called when the last is dropped
	gone func() error
}

func (s *skipper) Write(p []byte) (int, error) {
	skipped := min(s.left, int64(len(p)))
	if skipped > 0 {
		s.sum.Write(p[:skipped])
		if s.left -= skipped; s.left > 0 {
			return len(p), s.gone()
		}
		if s.stop(); contract.Hash(s.sum.Sum(nil)).String() != s.want {
			return 0, errOtherStart
		}
	}
	n, err := s.to.Write(p[skipped:])
	return int(skipped) + n, err
}

// Copying returns the Write of a download that is all of r.
func Copying(r io.Reader) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	}
}

// A guardedWriter sends nothing more once its call has lost its rights.
type guardedWriter struct {
	to       io.Writer
	exchange *Exchange
}

func (w guardedWriter) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if err := w.exchange.Revoked(); err != nil {
			return written, err
		}
		var n int
		n, err = w.to.Write(p[written:min(len(p), written+downloadBuffer)])
		written += n
	}
	return written, err
}
