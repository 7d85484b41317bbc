package inputs

import (
	"context"
	"fmt"

	"github.com/tidepool-compute/tidepool/contract"
)

// Set is a job's inputs as its shards see them, numbered in the contract's order. It is safe for concurrent use.
type Set interface {
	// Files lists an input that is a folder.
	Files(input int) []File
	NewReader() Reader
}

// Reader serves one shard at a time.
type Reader interface {
	// ReadAt fills p with an input's true bytes from offset on, which must all be inside it.
	// An error says something about this machine, and nothing about the shard.
	ReadAt(ctx context.Context, input int, p []byte, offset uint64) error
	// Release ends a shard. The reader may then serve another.
	Release()
}

// Memory returns the set of c's inputs, given each one's bytes. The caller has checked their
// hashes, and leaves them unchanged. Reading one that is missing, or is a folder, fails.
func Memory(c *contract.Contract, files map[string][]byte) Set { return memory{c.Inputs, files} }

type memory struct {
	inputs []contract.Input
	files  map[string][]byte
}

func (memory) Files(int) []File    { return nil }
func (m memory) NewReader() Reader { return m }
func (memory) Release()            {}

func (m memory) ReadAt(_ context.Context, input int, p []byte, offset uint64) error {
	want := m.inputs[input]
	data := m.files[want.Name]
	if uint64(len(data)) != want.Size {
		return fmt.Errorf("input %s has %d bytes, but the contract says %d", want.Name, len(data), want.Size)
	}
	copy(p, data[offset:])
	return nil
}

type waitKey struct{}

// OnWait returns a context under which hook hears when a read starts and stops
// waiting for the network. The hooks that ctx already has hear it too.
func OnWait(ctx context.Context, hook func(waiting bool)) context.Context {
	return context.WithValue(ctx, waitKey{}, func(waiting bool) {
		hook(waiting)
		SetWaiting(ctx, waiting)
	})
}

// SetWaiting tells the hooks of [OnWait]. A [Source] calls it before and after it waits.
func SetWaiting(ctx context.Context, waiting bool) {
	if hook, ok := ctx.Value(waitKey{}).(func(bool)); ok {
		hook(waiting)
	}
}
