package api

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// maxChunkListBytes holds the hashes of the largest whole input's chunks.
const maxChunkListBytes = 4 << 20

// findChunks looks up the chunks that the request's body lists.
func (s *server) findChunks(c *call) (places []ledger.Place, missing []contract.Hash, err error) {
	var list client.ChunkList
	if err := c.decode(maxChunkListBytes, &list); err != nil {
		return nil, nil, err
	}
	if list.Room > 0 {
		if err := s.checkRoomForUpload(c, list.Room); err != nil {
			return nil, nil, err
		}
	}
	return s.files.FindChunks(c.account.Name, list.Chunks)
}

func (s *server) listMissingChunks(c *call) (any, error) {
	defer c.showLife()()
	_, missing, err := s.findChunks(c)
	return client.ChunkList{Chunks: append([]contract.Hash{}, missing...)}, err
}

// putChunks stores the chunks in the request's body. If that breaks off, it stores
// those that came whole, so that even a link which drops every few seconds gets on.
func (s *server) putChunks(c *call) (any, error) {
	upload, err := contract.ParseHash(c.PathValue("hash"))
	switch {
	case err != nil:
		return nil, invalid("%v", err)
	case c.ContentLength < 0 || c.ContentLength > client.MaxBatchBytes:
		return nil, refuse(http.StatusRequestEntityTooLarge, "a batch needs a Content-Length of at most %d", client.MaxBatchBytes)
	}
	end, err := s.beginUpload(c)
	if err != nil {
		return nil, err
	}
	defer end()
	defer c.showLife()()
	pack := files.NewPack(upload, int(c.ContentLength))
	unread := readBatch(c.Body, pack)
	if pack.Chunks() > 0 {
		_, err = s.filesFor(c).PutPack(context.WithoutCancel(c.Context()), c.account.Name, pack)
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
			return invalid("a chunk has %d bytes, but must have from 1 to %d", size, inputs.MaxChunkBytes)
		case pack.Chunks() == client.MaxBatchChunks:
			return invalid("a batch has at most %d chunks", client.MaxBatchChunks)
		default:
			err = pack.ReadChunk(body, int(size))
		}
		if errors.Is(err, errStalled) {
			return err
		} else if err != nil {
			return invalid("the upload was cut short")
		}
	}
}

// joinBlob makes a file of chunks that the caller has uploaded.
func (s *server) joinBlob(c *call) (any, error) {
	hash, err := contract.ParseHash(c.PathValue("hash"))
	if err != nil {
		return nil, invalid("%v", err)
	}
	end, err := s.lines.uploads.join(c.Context(), c.account.Name)
	if err != nil {
		return nil, err
	}
	defer end()
	defer c.showLife()()
	places, missing, err := s.findChunks(c)
	var size uint64
	for _, place := range places {
		size += place.Size()
	}
	switch {
	case err != nil:
		return nil, err
	case len(missing) > 0:
		return nil, refuse(http.StatusConflict, "upload the file's chunks first: %d are missing, such as %v", len(missing), missing[0])
	case size > contract.MaxWholeInputBytes:
		return nil, refuse(http.StatusRequestEntityTooLarge, "the file is over the limit of %d GiB", contract.MaxWholeInputBytes>>30)
	}
	if size, err = s.filesFor(c).JoinBlob(c.Context(), c.account.Name, hash, places); errors.Is(err, files.ErrWrongHash) {
		err = invalid("%v", err)
	} else if isGone(err) {
		err = refuse(http.StatusConflict, "some of the file's chunks have been cleared away: upload them again")
	}
	return client.Blob{Hash: hash, Size: size}, err
}

// findPacks checks the inputs' indexes, which are the caller's own files, and fills in those
// inputs' sizes. It returns the packs that hold their chunks, if the caller has uploaded them all.
func (s *server) findPacks(c *call, terms *contract.Contract) ([]uint64, error) {
	if !hasIndexes(terms) {
		return nil, nil
	}
	end, err := s.lines.uploads.join(c.Context(), c.account.Name) // indexes take memory, as uploads do
	if err != nil {
		return nil, err
	}
	defer end()
	defer c.showLife()()
	indexes, err := s.readIndexes(c.Context(), terms.Inputs)
	if err != nil {
		return nil, err
	}
	packs := map[uint64]bool{}
	var incomplete []contract.Hash
	for i, input := range terms.Inputs {
		if !input.Kind.HasIndex() {
			continue
		}
		if input.Kind == contract.Folder && len(indexes[i].Files) == 0 {
			return nil, invalid("input %q: the folder holds no file", input.Name)
		}
		places, missing, err := s.files.FindChunks(c.account.Name, inputs.HashesOf(indexes[i].Chunks))
		if err != nil {
			return nil, err
		} else if len(missing) > 0 {
			incomplete = append(incomplete, input.Hash)
			continue
		}
		for n, place := range places {
			if packs[place.Pack()] = true; place.Size() != indexes[i].Chunks[n].Size {
				return nil, invalid("input %q: its index gives the chunk %v another size than it has", input.Name, place.Hash())
			}
		}
	}
	if len(incomplete) > 0 {
		return nil, missingFiles(incomplete)
	}
	return slices.Sorted(maps.Keys(packs)), nil
}

func hasIndexes(terms *contract.Contract) bool {
	return slices.ContainsFunc(terms.Inputs, func(input contract.Input) bool { return input.Kind.HasIndex() })
}

// readIndexes expects the size of each index in its input, and replaces it with the input's own.
func (s *server) readIndexes(ctx context.Context, all []contract.Input) ([]*inputs.Index, error) {
	encoded, room := map[string][]byte{}, uint64(inputs.MaxIndexBytes)
	for i, input := range all {
		if !input.Kind.HasIndex() {
			continue
		} else if input.Size > room {
			return nil, invalid("input %q takes the job's indexes past their limit of %d MiB", input.Name, inputs.MaxIndexBytes>>20)
		}
		room -= input.Size
		blob, err := s.files.OpenBlob(ctx, input.Hash)
		if err == nil {
			encoded[input.Name], err = io.ReadAll(blob)
		}
		if err != nil {
			return nil, err
		}
		if all[i].Size, err = inputs.IndexedSize(encoded[input.Name]); err != nil {
			return nil, invalid("input %q: %v", input.Name, err)
		}
	}
	indexes, err := inputs.LoadIndexes(all, func(input contract.Input) ([]byte, error) { return encoded[input.Name], nil })
	return indexes, invalidIf(err)
}
