package reduce

import (
	"encoding/binary"
	"errors"
	"math"
	"math/big"
	"math/bits"
)

// maxVarintBytes holds the 94 bits of a sum of contract.MaxShards i64s.
const maxVarintBytes = 14

// int128 is a two's complement integer.
type int128 struct {
	high int64
	low  uint64
}

func (n int128) fitsInt64() bool { return n.high == int64(n.low)>>63 }

func (n int128) less(m int128) bool { return n.high < m.high || n.high == m.high && n.low < m.low }

// isSumOf reports whether count i64s can add up to n.
func (n int128) isSumOf(count uint64) bool {
	high, low := bits.Mul64(count, math.MaxInt64)
	largest := int128{int64(high), low}
	smallest := int128{-int64(count) >> 1, count << 63}
	return !n.less(smallest) && !largest.less(n)
}

func (n int128) big() *big.Int {
	b := big.NewInt(n.high)
	return b.Lsh(b, 64).Add(b, new(big.Int).SetUint64(n.low))
}

// appendVarint writes n as [binary.AppendVarint] would, were it not limited to
// 64 bits: 2n for n ≥ 0 and -2n-1 below, in groups of 7 bits, lowest first.
func (n int128) appendVarint(out []byte) []byte {
	sign := uint64(n.high >> 63)
	high, low := (uint64(n.high)<<1|n.low>>63)^sign, n.low<<1^sign
	for high != 0 {
		out = append(out, byte(low)|0x80)
		high, low = high>>7, high<<57|low>>7
	}
	return binary.AppendUvarint(out, low)
}

// appendShortVarints is the fast path of [int128.appendVarint]: it writes values
// while they take at most 8 bytes. highs is empty if all are 64-bit.
func appendShortVarints(out []byte, lows []uint64, highs []int64) (_ []byte, count int) {
	for i, low := range lows {
		sign := int64(low) >> 63
		word := low<<1 ^ uint64(sign)
		if word>>56 != 0 || i < len(highs) && highs[i] != sign {
			return out, i
		}
		// Open a gap after every 7 bits, in halves.
		word = word&0x000000000fffffff | word&0x00fffffff0000000<<4
		word = word&0x00003fff00003fff | word&0x0fffc0000fffc000<<2
		word = word&0x007f007f007f007f | word&0x3f803f803f803f80<<1
		last := (bits.Len64(word|1) - 1) >> 3
		word |= 0x8080808080808080 & (1<<(8*last&63) - 1)
		out = binary.LittleEndian.AppendUint64(out, word)[:len(out)+last+1]
	}
	return out, len(lows)
}

// readVarint reads one number in its shortest form.
func readVarint(encoded []byte) (n int128, size int, err error) {
	var high, low uint64
	for i, b := range encoded[:min(len(encoded), maxVarintBytes)] {
		group, shift := uint64(b&0x7f), uint(7*i)
		// In Go a shift by 64 or more gives 0, so at most one term of high counts.
		low |= group << shift
		high |= group>>(64-shift) | group<<(shift-64)
		if b == 0 && i > 0 {
			return int128{}, 0, errors.New("has a number that is not in its shortest form")
		}
		if b < 0x80 {
			sign := -(low & 1)
			return int128{int64(high>>1 ^ sign), (high<<63 | low>>1) ^ sign}, i + 1, nil
		}
	}
	if len(encoded) < maxVarintBytes {
		return int128{}, 0, errCutShort
	}
	return int128{}, 0, errors.New("has a number that is too long")
}

// readShortVarints is the fast path of [readVarint]: it fills values while the
// numbers are sound and take at most 8 bytes, with no branch on their length.
func readShortVarints(values []uint64, encoded []byte) (count int, rest []byte) {
	at := 0
	for ; count < len(values) && at+8 <= len(encoded); count++ {
		word := binary.LittleEndian.Uint64(encoded[at : at+8])
		lastBytes := ^word & 0x8080808080808080
		width := bits.TrailingZeros64(lastBytes) + 1
		word &= (lastBytes ^ (lastBytes - 1)) & 0x7f7f7f7f7f7f7f7f
		if lastBytes == 0 || (word|1)>>((width-8)&63) == 0 {
			break
		}
		// Close the gaps between the groups, in pairs.
		word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
		word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
		word = word&0x000000000fffffff | word&0x0fffffff00000000>>4
		values[count] = word>>1 ^ -(word & 1)
		at += width >> 3
	}
	return count, encoded[at:]
}

// skipShortVarints passes over up to most numbers, while they are in their shortest form and
// take at most 9 bytes, and so fit an i64. It looks at eight bytes at once, and may stop early.
func skipShortVarints(most int, encoded []byte) (count int, rest []byte) {
	const topBits, lowBits = 0x8080808080808080, 0x7f7f7f7f7f7f7f7f
	at, begun := 0, 0 // bytes of the number that is under way
	for ; count+8 <= most && at+8 <= len(encoded); at += 8 {
		word := binary.LittleEndian.Uint64(encoded[at : at+8])
		// Each of these has the top bit set in the bytes that it names.
		lastBytes, zeros := ^word&topBits, ^(word&lowBits+lowBits|word)&topBits
		laterBytes := word<<8 | uint64(-begun)&0x80
		if lastBytes == 0 || begun+bits.TrailingZeros64(lastBytes)>>3 > 8 || zeros&laterBytes != 0 {
			break
		}
		count, begun = count+bits.OnesCount64(lastBytes), bits.LeadingZeros64(lastBytes)>>3
	}
	return count, encoded[at-begun:]
}
