// Package uploads takes analysts' files, and decides whether the pool has room for them and for new jobs.
//
// An analyst uploads a job's files first, and then submits the job by their hashes. Between the two a file may be swept, or moved
// to another pack. So whoever makes a job calls [Server.FindFiles] and commits it within [Server.WithFiles], which tries again then.
package uploads

import (
	"errors"
	"log/slog"
	"net/http"

	"github.com/dustin/go-humanize"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/limit"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
)

// A Server is safe for concurrent use.
type Server struct {
	node       *coordinator.Coordinator
	gate       *gate.Gate
	logger     *slog.Logger
	files      files.Store
	turns      limit.Turns
	admissions *admissions
	arrivals   arrivals
	submitters submitters
}

// New returns the server of one coordinator.
func New(node *coordinator.Coordinator, g *gate.Gate, logger *slog.Logger) *Server {
	s := &Server{node: node, gate: g, logger: logger, files: files.Store{Node: node}}
	s.admissions = newAdmissions(s.files)
	s.arrivals.requests = map[*room.Request]string{}
	s.submitters.underWay = map[string]int{}
	return s
}

// maxUploads bounds one analyst's uploads under way, each of which holds buffers.
const maxUploads = 8

// takeTurn takes one of the analyst's, until end is called.
func (s *Server) takeTurn(analyst string) (end func(), err error) {
	own := s.turns.Of(analyst, maxUploads)
	if !own.TryAcquire(1) {
		return nil, refuse.With(http.StatusTooManyRequests, "you have %d uploads under way: wait for one to end", maxUploads)
	}
	return func() { own.Release(1) }, nil
}

// PutBlob answers PUT /blobs/{hash}.
func (s *Server) PutBlob(c *gate.Call) (any, error) {
	want, err := contract.ParseHash(c.PathValue("hash"))
	if err != nil {
		return nil, refuse.Invalid("%v", err)
	}
	blob, err := s.Upload(c, contract.MaxWholeInputBytes)
	if err == nil && blob.Hash != want {
		return nil, refuse.Invalid("the file's hash is %v, not %v: did it change while it was sent?", blob.Hash, want)
	}
	return blob, err
}

// Upload stores the request's body as one of the caller's files.
func (s *Server) Upload(c *gate.Call, limit int64) (blob client.Blob, err error) {
	tooLarge := refuse.With(http.StatusRequestEntityTooLarge, "the file is over the limit of %s", humanize.IBytes(uint64(limit)))
	if c.ContentLength > limit {
		return blob, tooLarge
	}
	end, err := s.beginUpload(c)
	if err != nil {
		return blob, err
	}
	defer end()
	blob.Hash, blob.Size, err = s.filesFor(c).PutBlob(c.Context(), c.Account.Name, http.MaxBytesReader(c.Reply, c.Body, limit))
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		err = tooLarge
	}
	return blob, err
}

// filesFor returns the store for a caller's uploads. It looks for room as it goes, since
// a body need not state its length, and others may fill the quota meanwhile.
func (s *Server) filesFor(c *gate.Call) files.Store {
	return files.Store{Node: s.node, Origin: c.Origin(nil), CheckRoom: func(bytes uint64) error { return s.checkRoomForUpload(c, bytes) }}
}

// beginUpload refuses a body that the caller has no room for. Otherwise end must follow.
func (s *Server) beginUpload(c *gate.Call) (end func(), err error) {
	if err := s.checkRoomForUpload(c, uint64(max(c.ContentLength, 0))); err != nil {
		return nil, err
	}
	return s.takeTurn(c.Account.Name)
}

func (s *Server) checkRoomForUpload(c *gate.Call, bytes uint64) error {
	return s.gate.Check(func(l *ledger.Ledger) error {
		return s.CheckStorage(l, c.Account.Name, "the upload", bytes)
	})
}
