package uploads

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/api/exchange"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// maxChunkListBytes holds the hashes of the largest whole input's chunks.
const maxChunkListBytes = 4 << 20

// findChunks looks up the chunks that the request's body lists.
func (s *Server) findChunks(c *gate.Call) (places []ledger.Place, missing []contract.Hash, err error) {
	var list client.ChunkList
	if err := c.Decode(maxChunkListBytes, &list); err != nil {
		return nil, nil, err
	}
	if list.Room > 0 {
		if err := s.checkRoomForUpload(c, list.Room); err != nil {
			return nil, nil, err
		}
	}
	return s.files.FindChunks(c.Account.Name, list.Chunks)
}

// ListMissingChunks answers POST /blobs/missing.
func (s *Server) ListMissingChunks(c *gate.Call) (any, error) {
	defer c.ShowLife()()
	_, missing, err := s.findChunks(c)
	return client.ChunkList{Chunks: append([]contract.Hash{}, missing...)}, err
}

// PutChunks stores the chunks in the request's body. If that breaks off, it stores
// those that came whole, so that even a link which drops every few seconds gets on.
func (s *Server) PutChunks(c *gate.Call) (any, error) {
	upload, err := contract.ParseHash(c.PathValue("hash"))
	switch {
	case err != nil:
		return nil, refuse.Invalid("%v", err)
	case c.ContentLength < 0 || c.ContentLength > client.MaxBatchBytes:
		return nil, refuse.With(http.StatusRequestEntityTooLarge, "a batch needs a Content-Length of at most %d", client.MaxBatchBytes)
	}
	end, err := s.beginUpload(c)
	if err != nil {
		return nil, err
	}
	defer end()
	defer c.ShowLife()()
	pack := files.NewPack(upload, int(c.ContentLength))
	unread := readBatch(c.Body, pack)
	if pack.Chunks() > 0 {
		_, err = s.filesFor(c).PutPack(context.WithoutCancel(c.Context()), c.Account.Name, pack)
	}
	if err == nil {
		err = unread
	}
	return struct{}{}, err
}

func readBatch(body io.Reader, pack *files.Pack) error {
	for {
		var size uint32
		err := binary.Read(body, binary.BigEndian, &size)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
		case size < 1 || size > inputs.MaxChunkBytes:
			return refuse.Invalid("a chunk has %d bytes, but must have from 1 to %d", size, inputs.MaxChunkBytes)
		case pack.Chunks() == client.MaxBatchChunks:
			return refuse.Invalid("a batch has at most %d chunks", client.MaxBatchChunks)
		default:
			err = pack.ReadChunk(body, int(size))
		}
		if errors.Is(err, exchange.ErrStalled) {
			return err
		} else if err != nil {
			return refuse.Invalid("the upload was cut short")
		}
	}
}

// JoinBlob makes a file of chunks that the caller has uploaded.
func (s *Server) JoinBlob(c *gate.Call) (any, error) {
	hash, err := contract.ParseHash(c.PathValue("hash"))
	if err != nil {
		return nil, refuse.Invalid("%v", err)
	}
	end, err := s.takeTurn(c.Account.Name)
	if err != nil {
		return nil, err
	}
	defer end()
	defer c.ShowLife()()
	places, missing, err := s.findChunks(c)
	var size uint64
	for _, place := range places {
		size += place.Size()
	}
	switch {
	case err != nil:
		return nil, err
	case len(missing) > 0:
		return nil, refuse.With(http.StatusConflict, "upload the file's chunks first: %d are missing, such as %v", len(missing), missing[0])
	case size > contract.MaxWholeInputBytes:
		return nil, refuse.With(http.StatusRequestEntityTooLarge, "the file is over the limit of %d GiB", contract.MaxWholeInputBytes>>30)
	}
	if size, err = s.filesFor(c).JoinBlob(c.Context(), c.Account.Name, hash, places); errors.Is(err, files.ErrWrongHash) {
		err = refuse.Invalid("%v", err)
	} else if isGone(err) {
		err = refuse.With(http.StatusConflict, "some of the file's chunks have been cleared away: upload them again")
	}
	return client.Blob{Hash: hash, Size: size}, err
}
