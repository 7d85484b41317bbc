package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"regexp"
	"time"
)

// ErrChanged means that a download cannot go on from what was written before.
var ErrChanged = errors.New("the download broke off, and the pool now sends other bytes: start it again")

// A download is an answer that goes to a writer, which cannot take anything back.
type download struct {
	to io.Writer
	// sameEachTime lets a later attempt go on from where an earlier one broke off.
	sameEachTime bool
	// had, if not nil, is what an earlier download wrote.
	had io.Reader

	written  int64
	lastByte time.Time
	sum      hash.Hash // of what was written, if sameEachTime
}

func (c *Client) download(ctx context.Context, path string, d *download) (err error) {
	d.sum = sha256.New()
	if d.had != nil {
		if d.written, err = io.Copy(d.sum, d.had); err != nil {
			return err
		}
	}
	if d.sameEachTime {
		d.to = io.MultiWriter(d.to, d.sum)
	}
	err = c.do(ctx, request{method: http.MethodGet, path: path, download: d, bulk: true})
	if refused, ok := errors.AsType[*Error](err); ok && refused.Status == http.StatusPreconditionFailed {
		return ErrChanged
	}
	return err
}

// ResumeExport writes the rest of an export whose start is in had, or returns [ErrChanged] if that is not its start.
func (c *Client) ResumeExport(ctx context.Context, id string, evenIfDisputed bool, had io.Reader, w io.Writer) error {
	return c.download(ctx, jobPath(id)+"/export"+query("disputed", evenIfDisputed), &download{to: w, sameEachTime: true, had: had})
}

func (d *download) Write(p []byte) (int, error) {
	n, err := d.to.Write(p)
	d.written, d.lastByte = d.written+int64(n), time.Now()
	return n, err
}

// receive writes one attempt's answer, which must leave out what was written before.
func (d *download) receive(body *watchedReader, resumed bool) outcome {
	if d.written > 0 && !resumed {
		return outcome{err: ErrChanged, final: true}
	}
	_, err := io.Copy(d, body)
	switch {
	case !body.broken:
		return outcome{err: err, final: true}
	case d.written > 0 && !d.sameEachTime:
		return outcome{err: fmt.Errorf("%w: the download broke off: %w", ErrUnavailable, err), final: true}
	}
	return outcome{err: fmt.Errorf("the download broke off (%w): if that goes on, an operator finds the reason with `tidepool doctor`", err), uncertain: true}
}

// ErrLostObjects means that a backup was written to its end, but lacks objects, or records of a damaged store.
var ErrLostObjects = errors.New("the backup lacks files or records that the pool has lost")

// lostNote ends such a backup. A header would come too early, and proxies drop trailers.
var lostNote = regexp.MustCompile(`\nlacks (\d+) lost objects\.$`)

// NoteBackup tells the pool that a whole backup has been saved, for its metric of the last one's age.
func (c *Client) NoteBackup(ctx context.Context) error {
	_, err := call[struct{}](ctx, c, request{method: http.MethodPut, path: "/backup/saved"})
	return err
}

// Backup writes a consistent copy of all that the pool stores. After any error but [ErrLostObjects], what was written is of no use.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	var end tail
	if err := c.download(ctx, "/backup", &download{to: io.MultiWriter(w, &end)}); err != nil {
		return err
	}
	if note := lostNote.FindSubmatch(end); note != nil {
		return fmt.Errorf("%w (%s of them)", ErrLostObjects, note[1])
	}
	return nil
}

// A tail keeps the last bytes that are written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	const kept = 64
	*t = append(*t, p[max(0, len(p)-kept):]...)
	*t = (*t)[max(0, len(*t)-kept):]
	return len(p), nil
}
