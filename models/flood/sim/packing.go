package sim

import (
	"encoding/binary"
	"math/bits"
)

// A packer reads or writes small numbers in few bits, so that each layout is spelt once. Bits go lowest first.
type packer struct {
	data    []byte
	reading bool
	at      uint64 // in bits; past the end once a read has failed
}

// A tally is sixteen times about the mean of the latest numbers of one kind.
type tally uint64

// number takes an exponential Golomb code, whose order follows the numbers before it: so many zeros
// as the number is longer than usual, a one, and then its bits.
func (p *packer) number(value uint32, recent *tally) uint32 {
	order := uint64(bits.Len64(uint64(*recent) >> 5))
	if p.reading {
		zeros := uint64(bits.TrailingZeros64(p.peek()))
		if p.at += zeros + 1; zeros+order > 32 {
			p.fail()
			return 0
		}
		value = uint32(p.peek()&(1<<(zeros+order)-1) + 1<<(zeros+order) - 1<<order)
		p.at += zeros + order
	} else {
		raised := uint64(value) + 1<<order
		length := uint64(bits.Len64(raised) - 1)
		p.put(1<<(length-order), length-order+1)
		p.put(raised-1<<length, length)
	}
	// One leap, as at a levee, says little of the numbers after it.
	*recent += min(4*tally(value), 2**recent+64) - (*recent+3)/4
	return value
}

// signed is number for one of either sign.
func (p *packer) signed(value int32, recent *tally) int32 {
	folded := p.number(uint32(value<<1^value>>31), recent)
	return int32(folded>>1) ^ -int32(folded&1)
}

// count is number for a count of things that each take at least a bit.
func (p *packer) count(value int) int {
	if count := p.number(uint32(value), new(tally)); p.holds(uint64(count)) {
		return int(count)
	}
	return 0
}

// holds fails a read that has fewer bits left, so that no short file takes much memory.
func (p *packer) holds(count uint64) bool {
	if p.reading && p.at+count > 8*uint64(len(p.data)) {
		p.fail()
		return false
	}
	return true
}

func (p *packer) fail() { p.at = 8*uint64(len(p.data)) + 1 }

// whole reports whether all was read, and no more.
func (p *packer) whole() bool { return (p.at+7)/8 == uint64(len(p.data)) }

// peek returns at least the next 57 bits, with zeros past the end.
func (p *packer) peek() uint64 {
	if at := p.at / 8; at+8 <= uint64(len(p.data)) {
		return binary.LittleEndian.Uint64(p.data[at:]) >> (p.at % 8)
	}
	var last [8]byte
	copy(last[:], p.data[min(p.at/8, uint64(len(p.data))):])
	return binary.LittleEndian.Uint64(last[:]) >> (p.at % 8)
}

func (p *packer) put(value, count uint64) {
	whole := p.at / 8
	if value <<= p.at % 8; p.at%8 != 0 {
		value |= uint64(p.data[whole])
	}
	p.at += count
	p.data = binary.LittleEndian.AppendUint64(p.data[:whole], value)[:(p.at+7)/8]
}
