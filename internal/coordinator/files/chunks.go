package files

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// lookupsAtOnce keep the coordinator's lock for under a millisecond.
const lookupsAtOnce = 2048

// A Pack gathers chunks that are to be stored as one object.
type Pack struct {
	// upload names the file that the chunks belong to, so that they are kept while more of it comes.
	upload      contract.Hash
	data, table []byte
	chunks      int
}

// NewPack returns an empty pack, with room for so many bytes.
func NewPack(upload contract.Hash, room int) *Pack {
	return &Pack{upload: upload, data: make([]byte, 0, room)}
}

// ReadChunk adds the next size bytes of r as a chunk. After an error, the pack is as it was.
func (p *Pack) ReadChunk(r io.Reader, size int) error {
	data := slices.Grow(p.data, size)[:len(p.data)+size]
	chunk := data[len(p.data):]
	if _, err := io.ReadFull(r, chunk); err != nil {
		return err
	}
	p.data, p.table, p.chunks = data, ledger.AppendToTable(p.table, contract.HashOf(chunk), size), p.chunks+1
	return nil
}

// Chunks returns how many the pack has so far.
func (p *Pack) Chunks() int { return p.chunks }

// PutPack stores an analyst's chunks on a majority of disks, and returns them as an extent.
func (s Store) PutPack(ctx context.Context, analyst string, p *Pack) (*schema.Extent, error) {
	if s.CheckRoom != nil {
		if err := s.CheckRoom(uint64(len(p.data))); err != nil {
			return nil, err
		}
	}
	outcome, err := s.Node.PutObject(ctx, p.data, func(stored *schema.Object) *schema.Command {
		pack := &schema.Pack{Object: stored, Table: p.table, Upload: binary.BigEndian.Uint64(p.upload[:])}
		return &schema.Command{Actor: analyst, Origin: s.Origin, Op: &schema.Command_AddPack{AddPack: pack}}
	})
	return &schema.Extent{Pack: outcome.Pack, Count: uint32(p.chunks)}, err
}

// IsLost reports whether no copy of an object has been found. What it held then counts as not uploaded, so that it can be sent again.
func (s Store) IsLost(object *schema.Object) bool {
	return s.Node.Objects().Inventory.IsLost(objects.Name(ledger.NameOf(object)))
}

// FindChunks returns the places of the chunks that an analyst has uploaded, in order, and the hashes of the others.
func (s Store) FindChunks(analyst string, hashes []contract.Hash) (places []ledger.Place, missing []contract.Hash, err error) {
	for batch := range slices.Chunk(hashes, lookupsAtOnce) {
		err := s.Node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
			for _, hash := range batch {
				if place, ok := l.Chunk(analyst, hash, s.IsLost); ok {
					places = append(places, place)
				} else {
					missing = append(missing, hash)
				}
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return places, missing, nil
}

// ReadChunk returns a chunk, whoever uploaded it, or [replica.ErrNotFound].
func (s Store) ReadChunk(ctx context.Context, hash contract.Hash) ([]byte, error) {
	place, err := s.findChunk(hash)
	if err != nil {
		return nil, err
	}
	return s.readPlace(ctx, place)
}

func (s Store) findChunk(hash contract.Hash) (place ledger.Place, err error) {
	err = s.Node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		var ok bool
		if place, ok = l.AnyChunk(hash, s.IsLost); !ok {
			return fmt.Errorf("chunk %s: %w", hash, replica.ErrNotFound)
		}
		return nil
	})
	return place, err
}

func (s Store) openChunkOrBlob(ctx context.Context, hash contract.Hash) (io.ReadSeeker, error) {
	chunk, err := s.ReadChunk(ctx, hash)
	if errors.Is(err, replica.ErrNotFound) {
		return s.OpenBlob(ctx, hash)
	}
	return bytes.NewReader(chunk), err
}

// readPlace follows a chunk that [Store.Trim] has moved since it was looked up.
func (s Store) readPlace(ctx context.Context, place ledger.Place) ([]byte, error) {
	chunk, err := s.readFromPack(ctx, place)
	if err != nil {
		if moved, gone := s.findChunk(place.Hash()); gone == nil && moved.Pack() != place.Pack() {
			return s.readFromPack(ctx, moved)
		}
	}
	return chunk, err
}

// readFromPack reads only the chunk, unless that is damaged. Reading its whole pack then finds a sound copy, and mends this one.
func (s Store) readFromPack(ctx context.Context, place ledger.Place) ([]byte, error) {
	name := objects.Name(ledger.NameOf(place.Object()))
	chunk, err := s.Node.Objects().Read(ctx, name, objects.Range{Offset: place.Offset(), Length: place.Size()})
	if err == nil && contract.HashOf(chunk) == place.Hash() {
		return chunk, nil
	}
	pack, err := s.Node.Objects().Get(ctx, name)
	if err != nil {
		return nil, err
	}
	return pack[place.Offset():][:place.Size()], nil
}

// ErrWrongHash means that a blob's chunks do not make the file that they were said to.
var ErrWrongHash = errors.New("the chunks do not have that hash when they are joined")

// JoinBlob makes a blob of chunks that an analyst has uploaded, and makes the analyst one of its holders.
func (s Store) JoinBlob(ctx context.Context, analyst string, hash contract.Hash, places []ledger.Place) (size uint64, err error) {
	joined := s.openPlaces(ctx, places)
	hasher := sha256.New()
	if _, err := io.Copy(hasher, joined); err != nil {
		return 0, err
	} else if contract.Hash(hasher.Sum(nil)) != hash {
		return 0, ErrWrongHash
	}
	blob := &schema.Blob{Hash: hash[:], Size: uint64(joined.Size())}
	for _, place := range places {
		blob.Extents = ledger.AppendToExtents(blob.Extents, place)
	}
	return blob.Size, s.addBlob(ctx, analyst, blob)
}

func (s Store) openPlaces(ctx context.Context, places []ledger.Place) *io.SectionReader {
	starts := make([]int64, len(places)+1)
	for i, place := range places {
		starts[i+1] = starts[i] + int64(place.Size())
	}
	reader := &chunkReader{load: func(offset int64) (int64, []byte, error) {
		i := sort.Search(len(places), func(i int) bool { return starts[i+1] > offset })
		chunk, err := s.readPlace(ctx, places[i])
		return starts[i], chunk, err
	}}
	return io.NewSectionReader(reader, 0, starts[len(places)])
}

// ServeHTTP gives a gateway the chunk or blob whose hash is in the path.
func (s Store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	hash, err := contract.ParseHash(r.PathValue("hash"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	switch blob, err := s.openChunkOrBlob(r.Context(), hash); {
	case errors.Is(err, replica.ErrNotFound):
		http.NotFound(w, r)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", time.Time{}, blob)
	}
}
