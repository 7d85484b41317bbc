package coordinator

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// An entry of worthDecodingBytes takes longer to decode than a goroutine does to start.
const worthDecodingBytes = 8 << 10

// decodings are a leader's own entries, which it decodes while they are on their way to the disks. The one
// goroutine that applies them has no time to spare. Like any follower it gets its commands from the entries' bytes.
type decodings struct {
	mu    sync.Mutex
	ahead []*decoding // in the order of the log
}

type decoding struct {
	entry  []byte
	result func() (*schema.Command, error)
}

// begin starts on an entry that is about to be proposed. Call forget once the proposal is done.
func (d *decodings) begin(entry []byte) (forget func()) {
	if len(entry) < worthDecodingBytes {
		return func() {}
	}
	begun := &decoding{entry, sync.OnceValues(func() (*schema.Command, error) { return decodeCommand(entry) })}
	go func() { _, _ = begun.result() }()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ahead = append(d.ahead, begun)
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.ahead = slices.DeleteFunc(d.ahead, func(other *decoding) bool { return other == begun })
	}
}

// decode is [decodeCommand], for any entry.
func (d *decodings) decode(entry []byte) (*schema.Command, error) {
	d.mu.Lock()
	var first *decoding
	if len(d.ahead) > 0 {
		first = d.ahead[0]
	}
	d.mu.Unlock()
	if first != nil && bytes.Equal(first.entry, entry) {
		return first.result()
	}
	return decodeCommand(entry)
}
