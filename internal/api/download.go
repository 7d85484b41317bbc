package api

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"mime"
	"net/http"
	"strconv"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A download is an answer that is streamed.
type download struct {
	contentType string
	// filename, if not empty, makes a browser save the file and not show it.
	filename string
	write    func(io.Writer) error
}

// downloadBuffer is how much of a download can fail and still get a proper refusal.
const downloadBuffer = 64 << 10

// downloadPatience is how long a client may take over a MiB. Until it has all, it holds memory, or a backup's files.
const downloadPatience = time.Minute

func (s *server) writeDownload(c *call, file download) {
	w := c.response
	w.Header().Set("Content-Type", file.contentType)
	if file.filename != "" {
		w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": file.filename}))
	}
	sent := &startedWriter{Writer: &wait.Impatient{To: guardedWriter{w, c}, SetDeadline: http.NewResponseController(w).SetWriteDeadline, Patience: downloadPatience}}
	if !c.ProtoAtLeast(1, 1) {
		sent.refusal = client.ErrNeedsChunks
	}
	buffered := bufio.NewWriterSize(sent, downloadBuffer)
	var err error
	produce := file.write
	file.write = nil // or the outputs would stay in memory while a spool is sent
	if sent.refusal == nil {
		err = writePromptly(buffered, http.NewResponseController(w), func(w io.Writer) error {
			once := produce
			produce = nil
			return s.spools.write(c, w, once)
		})
	} else {
		err = produce(buffered)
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
		s.Logger.Warn("a download was cut short", "file", file.filename, "error", err)
		panic(http.ErrAbortHandler)
	} else if err != nil {
		w.Header().Del("Content-Disposition")
		s.writeError(w, err)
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

var errOtherStart = refuse(http.StatusPreconditionFailed, "the file does not start with the bytes that you have")

// resumed leaves out the start of a download, if the client says that it has that. An export ends
// with the hash of all its bytes, so the start must still be made, but it need not travel.
func resumed(c *call, file download) download {
	var had int64
	var digits string
	if _, err := fmt.Sscan(c.Header.Get(client.ResumeHeader), &had, &digits); err != nil || had <= 0 {
		return file
	}
	write := file.write
	c.response.Header().Set(client.ResumeHeader, fmt.Sprint(had))
	file.write = func(w io.Writer) error {
		rest := &skipper{to: w, left: had, sum: sha256.New(), want: digits, stop: c.showLife(), gone: c.Context().Err}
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
