package wire

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
)

func TestPackedValuesComeBackWithinTheirBounds(t *testing.T) {
	for _, size := range []int{0, 1, 255, InlineValueBytes + 1, 2 << 20} {
		for _, noisy := range []int{0, size / 4, size} {
			value := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(value[:noisy])
			packed := Pack(value)
			if len(packed) > MaxPackedBytes(size) || len(packed) > noisy+size/100+64 {
				t.Errorf("%d bytes, %d of them noise, pack to %d", size, noisy, len(packed))
			}
			same := func(got []byte) error {
				if !bytes.Equal(got, value) {
					t.Errorf("%d bytes came back changed", size)
				}
				return nil
			}
			if err := Unpack(packed, size, same); err != nil {
				t.Errorf("%d bytes: %v", size, err)
			}
			if size > 0 && (!errors.Is(Unpack(packed, size-1, same), ErrNotPacked) || !errors.Is(Unpack(append(packed, packed...), 2*size, same), ErrNotPacked)) {
				t.Errorf("%d bytes were taken past their limit, or twice", size)
			}
		}
	}
}

func FuzzUnpack(f *testing.F) {
	const limit = 1 << 16
	f.Add(Pack(bytes.Repeat([]byte("dry"), 1000)))
	f.Add(Pack(make([]byte, 100*limit)))
	f.Fuzz(func(t *testing.T, packed []byte) {
		_ = Unpack(packed, limit, func(value []byte) error {
			if len(value) > limit {
				t.Errorf("got %d bytes", len(value))
			}
			return nil
		})
	})
}
