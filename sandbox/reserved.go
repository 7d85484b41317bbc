package sandbox

import (
	"context"
	"slices"

	"github.com/tetratelabs/wazero/experimental"

	"github.com/tidepool-compute/tidepool/sandbox/internal/linear"
)

// ReserveMemory is for a caller that runs a program of its own on wazero, and not a kernel. The one module that
// it starts with the returned context gets a memory that grows in place to 4 GiB, and takes only what is touched.
func ReserveMemory(ctx context.Context) (reserved context.Context, release func(), err error) {
	memory, err := linear.Reserve(4 << 30)
	if err != nil {
		return nil, nil, err
	}
	return experimental.WithMemoryAllocator(ctx, reservedMemory{memory}), memory.Release, nil
}

type reservedMemory struct{ *linear.Memory }

func (r reservedMemory) Allocate(_, _ uint64) experimental.LinearMemory { return r }

func (r reservedMemory) Reallocate(size uint64) []byte {
	if r.Grow(int(size)) != nil {
		return nil
	}
	return slices.Clip(r.Bytes())
}

func (reservedMemory) Free() {}
