package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
)

// ErrLostObjects means that a backup was written to its end, and can be restored, but lacks objects.
var ErrLostObjects = errors.New("the backup lacks objects that the pool has lost")

// lostNote ends such a backup. A header would come too early, and proxies drop trailers.
var lostNote = regexp.MustCompile(`\nlacks (\d+) lost objects\.$`)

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
