package results

import (
	"bytes"
	"errors"
	"io"
	"net/http"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api/exchange"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/jobs"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// GetJobFile gives a job's analyst what it takes to run its shards. A chunk must be one that they have uploaded.
func (s *Server) GetJobFile(c *gate.Call, job jobs.Snapshot) (any, error) {
	hash, err := contract.ParseHash(c.PathValue("hash"))
	if err != nil || job.Contract == nil {
		return nil, refuse.Invalid("a file is named by one job's id and its own hash")
	}
	isBlob := hash == job.Contract.Kernel || job.Contract.BlobIndex(hash) >= 0
	held, err := gate.Read(s.gate, func(l *ledger.Ledger) (bool, error) {
		if isBlob {
			return l.Blob(hash) != nil, nil
		}
		_, has := l.Chunk(c.Account.Name, hash, s.files.IsLost)
		return has, nil
	})
	var file io.Reader
	switch {
	case err != nil:
		return nil, err
	case !held:
		err = replica.ErrNotFound
	case isBlob:
		file, err = s.files.OpenBlob(c.Context(), hash)
	default:
		var chunk []byte
		chunk, err = s.files.ReadChunk(c.Context(), hash)
		file = bytes.NewReader(chunk)
	}
	if errors.Is(err, replica.ErrNotFound) {
		return nil, refuse.With(http.StatusNotFound, "the pool no longer has a file of job %s with the hash %.12s…: use its job file", job.View.ID, hash)
	} else if err != nil {
		return nil, err
	}
	return c.Resumed(exchange.Download{ContentType: "application/octet-stream", Filename: "", Write: exchange.Copying(file)}), nil
}
