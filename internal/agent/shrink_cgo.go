//go:build cgo

package agent

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void prepare(void) { mallopt(M_TRIM_THRESHOLD, 128 << 10); }
static void trim(void) { malloc_trim(0); }
#else
static void prepare(void) {}
static void trim(void) {}
#endif
*/
import "C"

// glibc keeps all that wasmtime's compiler has freed. A trim returns the holes
// in each thread's heap, but not its top: that takes a fixed threshold, set beforehand.

func prepareCHeap() { C.prepare() }

func trimCHeap() { C.trim() }
