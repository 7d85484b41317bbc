package api

import (
	"errors"
	"io"
	"net/http"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

const (
	// maxHeldBytes keeps one analyst from filling every coordinator's disk. It holds 16 of the largest jobs.
	maxHeldBytes = 16 * contract.MaxWholeInputBytes
)

func (s *server) putBlob(c *call) (any, error) {
	want, err := contract.ParseHash(c.PathValue("hash"))
	if err != nil {
		return nil, invalid("%v", err)
	}
	blob, err := s.upload(c, contract.MaxWholeInputBytes)
	if err == nil && blob.Hash != want {
		return nil, invalid("the file's hash is %v, not %v: did it change while it was sent?", blob.Hash, want)
	}
	return blob, err
}

// upload stores the request's body as one of the caller's files.
func (s *server) upload(c *call, limit int64) (blob client.Blob, err error) {
	tooLarge := refuse(http.StatusRequestEntityTooLarge, "the file is over the limit of %s", humanize.IBytes(uint64(limit)))
	if c.ContentLength > limit {
		return blob, tooLarge
	}
	if !s.limits.beginUpload(c.account.Name) {
		return blob, refuse(http.StatusTooManyRequests, "you have %d uploads under way: wait for one to end", maxUploads)
	}
	defer s.limits.endUpload(c.account.Name)
	held, err := read(s, func(l *ledger.Ledger, _ *dispatch.Dispatcher) (uint64, error) {
		return l.HeldBytes(c.account.Name), nil
	})
	if err != nil {
		return blob, err
	} else if held >= maxHeldBytes {
		return blob, refuse(http.StatusConflict, "your files take %s, which is over the limit: delete old jobs, and wait for their files to be cleared", humanize.IBytes(held))
	}
	blob.Hash, blob.Size, err = s.node.PutBlob(c.Context(), c.account.Name, http.MaxBytesReader(c.response, c.Body, limit))
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		err = tooLarge
	} else if errors.Is(err, io.ErrUnexpectedEOF) {
		err = invalid("the upload was cut short")
	}
	return blob, err
}
