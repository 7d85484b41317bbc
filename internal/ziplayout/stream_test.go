package ziplayout

import (
	"bytes"
	"hash/crc32"
	"slices"
	"testing"
)

func FuzzEndFinder(f *testing.F) {
	f.Add([]byte("PKPK\x07\x08PK\x07\x08PK\x07"), []byte("rest"), uint8(2))
	endOf := func(data []byte) []byte { return le.AppendUint32([]byte(sizesMark), crc32.ChecksumIEEE(data)) }
	f.Fuzz(func(t *testing.T, before, after []byte, pieceBytes uint8) {
		data, want := slices.Concat(before, endOf(before), after), uint64(0)
		for !bytes.HasPrefix(data[want:], endOf(data[:want])) {
			want++
		}
		var end EndFinder
		for piece := range slices.Chunk(data, 1+int(pieceBytes)) {
			_, _ = end.Write(piece)
		}
		if !end.Found || end.size != want {
			t.Errorf("got %+v, want the end at %d", end, want)
		}
	})
}
