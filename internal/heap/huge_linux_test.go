package heap

import (
	"bytes"
	"testing"
	"unsafe"
)

func TestGatheringFindsTheHeapAndChangesNothingInIt(t *testing.T) {
	data := bytes.Repeat([]byte("tidepool"), hugePageBytes)
	start, end := heapRange()
	if at := uintptr(unsafe.Pointer(&inHeap[0])); at < start || at >= end {
		t.Fatalf("the heap is said to be from %x to %x, but has an object at %x", start, end, at)
	}
	if gather(start, end); bytes.Count(data, []byte("tidepool")) != hugePageBytes {
		t.Fatal("the data has changed")
	}
}
