package child

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"sync"
)

// MaxParts counts the head too. It is far more than a contract has outputs.
const MaxParts = 1 << 16

const bufferBytes = 32 << 10

var errTooLarge = errors.New("a message between processes is larger than any honest one")

// A Link carries messages between a parent and its child. A message is a small head, as
// JSON, and any number of parts, as they are: kernels and outputs are too large to copy.
//
//	count of parts + 1 | the length of the head, and of each part | the head | the parts
//
// Each number is four little-endian bytes.
type Link struct {
	from  *bufio.Reader
	spare sync.Pool // of *[]byte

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

// Recycle takes back a part that is no longer needed. Fresh memory for each costs more than the pipe.
func (l *Link) Recycle(part []byte) { l.spare.Put(&part) }

func (l *Link) newPart(length int) []byte {
	if length >= bufferBytes {
		if part, ok := l.spare.Get().(*[]byte); ok && cap(*part) >= length {
			return (*part)[:length]
		}
	}
	return make([]byte, length)
}

// Receive reads the next message, unless it has more than maxBytes: a kernel may have taken the sender over.
func (l *Link) Receive(head any, maxBytes uint64) (parts [][]byte, err error) {
	var count uint32
	if err := binary.Read(l.from, binary.LittleEndian, &count); err != nil {
		return nil, err
	} else if count == 0 || count > MaxParts {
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
		part := l.newPart(int(length))
		if _, err := io.ReadFull(l.from, part); err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	return parts[1:], json.Unmarshal(parts[0], head)
}
