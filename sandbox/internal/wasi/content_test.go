package wasi

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestContentActsAsOneSlice(t *testing.T) {
	tier.Long(t)
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	nearABlock := func() uint64 {
		return uint64(max(0, random.IntN(5)*blockBytes+random.IntN(5)-2+random.IntN(2)*random.IntN(blockBytes)))
	}
	var c content
	var want []byte
	for step := range 3000 {
		switch position := nearABlock(); random.IntN(8) {
		case 0:
			c.keepInBlocks(0)
			c, want = content{headBytes: position}, nil
		case 1:
			if !bytes.Equal(c.whole(), want) {
				t.Fatalf("step %d: the whole differs", step)
			}
		case 2, 3:
			position = min(position, c.size())
			c.shrink(position)
			want = want[:position]
		default:
			data := make([]byte, nearABlock()/2)
			_, _ = source.Read(data)
			size := max(c.size(), position+uint64(len(data)))
			if err := c.grow(size); err != nil {
				t.Fatal(err)
			}
			c.writeAt(data, position)
			want = append(want, make([]byte, int(size)-len(want))...)
			copy(want[position:], data)
		}
		position, got := nearABlock(), make([]byte, 8*blockBytes)
		if got = got[:c.readAt(got, position)]; !bytes.Equal(got, want[min(int(position), len(want)):]) || uint64(len(c.blocks))*blockBytes >= c.inBlocks+blockBytes {
			t.Fatalf("step %d: it reads other bytes from %d on, or holds %d blocks for %d bytes", step, position, len(c.blocks), c.inBlocks)
		}
	}
}

func TestAnOutputThatGrowsInStepsLeavesLittleGarbage(t *testing.T) {
	const size = 32 << 20
	c, allocated := content{headBytes: size}, 0
	for c.size() < size {
		before := cap(c.head)
		if err := c.grow(c.size() + 4096); err != nil {
			t.Fatal(err)
		}
		if cap(c.head) != before {
			allocated += cap(c.head)
		}
	}
	if allocated > 3*size || cap(c.head) > size {
		t.Errorf("it allocated %d MiB, and holds %d", allocated>>20, cap(c.head)>>20)
	}
}
