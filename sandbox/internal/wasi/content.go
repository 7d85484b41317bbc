package wasi

import "github.com/tidepool-compute/tidepool/sandbox/internal/linear"

// blockBytes is the least that Windows maps.
const blockBytes = 64 << 10

// content is the bytes of a file in /out: a head in Go's heap, and then any blocks.
//
// Blocks come from the operating system and go straight back, so a file takes as much memory as
// it holds, and only for as long. One growing slice would leave four times that to the collector.
type content struct {
	head []byte
	// headBytes is how far the head may grow, if that is more than a block. An output of its
	// declared size must end up in one slice, so it starts as one.
	headBytes uint64
	blocks    [][]byte // whose bytes past the end of the file are zero
	inBlocks  uint64
}

func (c *content) size() uint64 { return uint64(len(c.head)) + c.inBlocks }

// from returns some of the bytes from a position on, and at least one unless that is the end.
func (c *content) from(position uint64) []byte {
	if position < uint64(len(c.head)) {
		return c.head[position:]
	}
	if position >= c.size() {
		return nil
	}
	position -= uint64(len(c.head))
	block := c.blocks[position/blockBytes][position%blockBytes:]
	return block[:min(uint64(len(block)), c.inBlocks-position)]
}

func (c *content) readAt(buffer []byte, position uint64) (read int) {
	for n := 1; n > 0; read += n {
		n = copy(buffer[read:], c.from(position+uint64(read)))
	}
	return read
}

// writeAt needs the file to be long enough.
func (c *content) writeAt(buffer []byte, position uint64) {
	for len(buffer) > 0 {
		n := copy(c.from(position), buffer)
		buffer, position = buffer[n:], position+uint64(n)
	}
}

// grow adds zeros.
func (c *content) grow(size uint64) error {
	if len(c.blocks) == 0 && size <= max(blockBytes, c.headBytes, uint64(cap(c.head))) {
		if size > max(blockBytes, uint64(cap(c.head))) { // append would grow it by a quarter at a time
			c.head = append(make([]byte, 0, min(2*size, c.headBytes)), c.head...)
		}
		c.head = append(c.head, make([]byte, size-c.size())...)
		return nil
	}
	inBlocks := size - uint64(len(c.head))
	for uint64(len(c.blocks))*blockBytes < inBlocks {
		block, err := linear.Allocate(blockBytes)
		if err != nil {
			return err
		}
		c.blocks = append(c.blocks, block)
	}
	c.inBlocks = inBlocks
	return nil
}

func (c *content) shrink(size uint64) {
	if size >= uint64(len(c.head)) {
		c.keepInBlocks(size - uint64(len(c.head)))
		return
	}
	c.keepInBlocks(0)
	c.head = c.head[:size]
	if size < uint64(cap(c.head))/2 {
		c.head = append([]byte(nil), c.head...) // so that the limit bounds real memory too
	}
}

func (c *content) keepInBlocks(bytes uint64) {
	if bytes%blockBytes > 0 {
		clear(c.from(uint64(len(c.head)) + bytes))
	}
	kept := (bytes + blockBytes - 1) / blockBytes
	for _, block := range c.blocks[kept:] {
		linear.Free(block)
	}
	c.blocks, c.inBlocks = c.blocks[:kept], bytes
}

// whole moves all the bytes into the head, and returns it. It starts from the end, so that they are never held twice.
func (c *content) whole() []byte {
	if c.inBlocks == 0 {
		return c.head
	}
	all := make([]byte, c.size())
	for c.inBlocks > 0 {
		last := (c.inBlocks - 1) / blockBytes * blockBytes
		copy(all[uint64(len(c.head))+last:], c.from(uint64(len(c.head))+last))
		c.keepInBlocks(last)
	}
	copy(all, c.head)
	c.head = all
	return all
}
