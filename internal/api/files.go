package api

import (
	"errors"
	"net/http"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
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
	end, err := s.beginUpload(c)
	if err != nil {
		return blob, err
	}
	defer end()
	blob.Hash, blob.Size, err = s.filesFor(c).PutBlob(c.Context(), c.account.Name, http.MaxBytesReader(nil, c.Body, limit))
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		err = tooLarge
	}
	return blob, err
}

// filesFor returns the store for a caller's uploads. It looks for room as it goes, since
// a body need not state its length, and others may fill the quota meanwhile.
func (s *server) filesFor(c *call) files.Store {
	return files.Store{Node: s.node, Origin: c.origin(nil), CheckRoom: func(bytes uint64) error { return s.checkRoomForUpload(c, bytes) }}
}

// beginUpload refuses a body that the caller has no room for. Otherwise end must follow.
func (s *server) beginUpload(c *call) (end func(), err error) {
	if err := s.checkRoomForUpload(c, uint64(max(c.ContentLength, 0))); err != nil {
		return nil, err
	}
	return s.lines.uploads.join(c.Context(), c.account.Name)
}

func (s *server) checkRoomForUpload(c *call, bytes uint64) error {
	return s.check(func(l *ledger.Ledger) error {
		return s.checkStorage(l, c.account.Name, "the upload", bytes)
	})
}
