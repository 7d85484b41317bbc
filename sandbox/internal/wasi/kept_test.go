package wasi

import (
	"strconv"
	"testing"
)

func TestKeptFilesAreListedInByteOrder(t *testing.T) {
	for _, count := range []uint64{1, 2, 10, 11, 99, 100, 101, 1234, 20_000} {
		previous := ""
		for i := range count {
			file := inByteOrder(i, count)
			name := strconv.FormatUint(file, 10)
			if file >= count || name <= previous {
				t.Fatalf("of %d files, %s follows %s", count, name, previous)
			}
			previous = name
		}
	}
}
