package sandbox

import (
	"bytes"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
)

const (
	// inputPageBytes is the least that a child asks its parent for.
	inputPageBytes = 16 << 10
	// maxKeptBytes holds all the inputs of most jobs.
	maxKeptBytes = 32 << 20
)

// inputPages divides a job's inputs into pages. No page spans two files, or reading one file would download its neighbour.
//
// It keeps the first pages that a child reads. Its shards share them, and so
// ask the parent nothing about small inputs, however they jump about in them.
type inputPages struct {
	fileEnds  [][]uint64 // for each input
	kept      sync.Map   // from pageStart to []byte
	keptBytes atomic.Int64
}

type pageStart struct {
	input  int
	offset uint64
}

func newInputPages(c *contract.Contract, listings [][]inputs.File) *inputPages {
	p := &inputPages{fileEnds: make([][]uint64, len(c.Inputs))}
	for i, input := range c.Inputs {
		var end uint64
		for _, file := range listings[i] {
			end += file.Size
			p.fileEnds[i] = append(p.fileEnds[i], end)
		}
		p.fileEnds[i] = append(p.fileEnds[i], input.Size)
	}
	return p
}

// find returns where the page that holds a byte starts, and where its file ends.
func (p *inputPages) find(input int, offset uint64) (start, fileEnd uint64) {
	ends := p.fileEnds[input]
	file := sort.Search(len(ends), func(i int) bool { return ends[i] > offset })
	if file > 0 {
		start = ends[file-1]
	}
	return offset - (offset-start)%inputPageBytes, ends[file]
}

// from returns the bytes from offset to the end of its page, if they are kept.
func (p *inputPages) from(input int, offset uint64) []byte {
	start, _ := p.find(input, offset)
	if page, ok := p.kept.Load(pageStart{input, start}); ok {
		return page.([]byte)[offset-start:]
	}
	return nil
}

// offer takes whole pages of one file.
func (p *inputPages) offer(input int, offset uint64, data []byte) {
	for ; len(data) > 0 && p.keptBytes.Load() < maxKeptBytes; offset += inputPageBytes {
		size := min(len(data), inputPageBytes)
		if _, had := p.kept.LoadOrStore(pageStart{input, offset}, bytes.Clone(data[:size])); !had {
			p.keptBytes.Add(int64(size))
		}
		data = data[size:]
	}
}
