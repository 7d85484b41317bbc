package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// getJobFile gives a job's analyst what it takes to run its shards. A chunk must be one that they have uploaded.
func (s *server) getJobFile(c *call, job snapshot) (any, error) {
	hash, err := contract.ParseHash(c.PathValue("hash"))
	if err != nil || job.contract == nil {
		return nil, invalid("a file is named by one job's id and its own hash")
	}
	isBlob := hash == job.contract.Kernel || job.contract.BlobIndex(hash) >= 0
	held, err := read(s, func(l *ledger.Ledger) (bool, error) {
		if isBlob {
			return l.Blob(hash) != nil, nil
		}
		_, has := l.Chunk(c.account.Name, hash, s.files.IsLost)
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
		return nil, refuse(http.StatusNotFound, "the pool no longer has a file of job %s with the hash %.12s…: use its job file", job.view.ID, hash)
	} else if err != nil {
		return nil, err
	}
	return s.resumedFromObjects(c, download{"application/octet-stream", "", copying(file)}), nil
}
