package child

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"sync"
)

// maxParts is more than a contract has outputs.
const maxParts = 1 << 16

var errTooLarge = errors.New("a message between processes is larger than any honest one")

// A Link carries messages between a parent and its child. A message is a small head, as
// JSON, and any number of parts, as they are: kernels and outputs are too large to copy.
//
//	count of parts + 1 | the length of the head, and of each part | the head | the parts
//
// Each number is four little-endian bytes.
type Link struct {
	from *bufio.Reader

	sending sync.Mutex
	to      *bufio.Writer
}

// Send may be called from many goroutines.
func (l *Link) Send(head any, parts ...[]byte) error {
	text, err := json.Marshal(head)
	if err != nil {
		return err
	}
	parts = append([][]byte{text}, parts...)
	lengths := binary.LittleEndian.AppendUint32(nil, uint32(len(parts)))
	for _, part := range parts {
		lengths = binary.LittleEndian.AppendUint32(lengths, uint32(len(part)))
	}
	l.sending.Lock()
	defer l.sending.Unlock()
	_, _ = l.to.Write(lengths) // Flush reports any error
	for _, part := range parts {
		_, _ = l.to.Write(part)
	}
	return l.to.Flush()
}

// Receive reads the next message, unless it has more than maxBytes: a kernel may have taken the sender over.
func (l *Link) Receive(head any, maxBytes uint64) (parts [][]byte, err error) {
	var count uint32
	if err := binary.Read(l.from, binary.LittleEndian, &count); err != nil {
		return nil, err
	} else if count == 0 || count > maxParts {
		return nil, errTooLarge
	}
	lengths := make([]uint32, count)
	if err := binary.Read(l.from, binary.LittleEndian, lengths); err != nil {
		return nil, err
	}
	for _, length := range lengths {
		if uint64(length) > maxBytes {
			return nil, errTooLarge
		}
		maxBytes -= uint64(length)
		part := make([]byte, length)
		if _, err := io.ReadFull(l.from, part); err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	return parts[1:], json.Unmarshal(parts[0], head)
}
