package inputs

import (
	"encoding/binary"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
)

// A chunk ends where the 64 bytes before it have a rare hash. So an edit, even one that
// moves all later bytes, changes only the chunks that it touches and perhaps the next.
//
// A reader accepts any cut. But the cut is part of a contract's hash, so nothing
// in this file may change: the same files must give the same contract for ever.
const (
	// A file of at least ownChunksBytes shares no chunk, so that reading it fetches nothing
	// else. Smaller neighbours are cut as one, or each would cost a request.
	ownChunksBytes = 32 << 10
	// A chunk has at least 2^bits bytes, and on average twice that.
	largeFileBits, smallFileBits = 17, 14
	// spanBytes is the most that is cut as one, so that a large file keeps many cores busy.
	spanBytes = 256 << 20
	// windowBytes is how far back the rolling hash sees: it shifts by one bit for each byte.
	windowBytes = 64
)

// gear has a fixed random number for each byte.
var gear = func() (table [256]uint64) {
	for i := range table {
		hash := contract.HashOf([]byte{byte(i)})
		table[i] = binary.BigEndian.Uint64(hash[:])
	}
	return table
}()

// A span is bytes that are cut without regard to any others.
type span struct {
	start, end uint64
	bits       int
}

// Cut reads the content on all cores, and returns its chunks.
func (c *Content) Cut() ([]Chunk, error) {
	spans := c.spans()
	chunks := make([][]Chunk, len(spans))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, s := range spans {
		group.Go(func() (err error) {
			chunks[i], err = c.cutSpan(s)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(chunks...), err
}

func (c *Content) spans() (spans []span) {
	for i, file := range c.files {
		start, end := c.starts[i], c.starts[i]+file.Size
		switch last := len(spans) - 1; {
		case file.Size >= ownChunksBytes:
			for ; start < end; start += spanBytes {
				spans = append(spans, span{start, min(start+spanBytes, end), largeFileBits})
			}
		case last >= 0 && spans[last].bits == smallFileBits && end-spans[last].start <= spanBytes:
			spans[last].end = end
		default:
			spans = append(spans, span{start, end, smallFileBits})
		}
	}
	return spans
}

func (c *Content) cutSpan(s span) (chunks []Chunk, err error) {
	buffer := make([]byte, min(4*MaxChunkBytes, s.end-s.start))
	var uncut []byte
	for at := s.start; at < s.end; {
		if want := min(uint64(len(buffer)), s.end-at); uint64(len(uncut)) < min(want, MaxChunkBytes) {
			kept := copy(buffer, uncut)
			uncut = buffer[:want]
			if err := c.Read(uncut[kept:], at+uint64(kept)); err != nil {
				return nil, err
			}
		}
		size := firstCut(uncut[:min(len(uncut), MaxChunkBytes)], s.bits)
		chunks = append(chunks, Chunk{contract.HashOf(uncut[:size]), at, uint64(size)})
		at, uncut = at+uint64(size), uncut[size:]
	}
	return chunks, nil
}

// firstCut returns the size of the chunk that starts data.
func firstCut(data []byte, bits int) int {
	least := 1 << bits
	if len(data) <= least {
		return len(data)
	}
	var rolling uint64
	for _, b := range data[least-windowBytes : least] {
		rolling = rolling<<1 + gear[b]
	}
	rare := uint64(1) << (64 - bits)
	for i, b := range data[least:] {
		if rolling < rare {
			return least + i
		}
		rolling = rolling<<1 + gear[b]
	}
	return len(data)
}
