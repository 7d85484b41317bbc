// Package protocol has what the members of a group say to each other, and how that is encoded.
//
// There are two kinds of [Message]. Raft's own carry the log. A [Hello] carries all else that one member knows of another, and also
// flows between members that take no part in Raft, such as one with an empty disk. Each hello is complete, so any may be lost.
//
// A group is upgraded one member at a time. So a field's name in JSON never changes, and a new field must be safe when it is missing.
package protocol

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
)

const (
	// MaxEntryBytes bounds one proposal, so that no entry holds up the log for long.
	MaxEntryBytes = 4 << 20
	// BatchBytes of entries go in one message, which so holds up the stream for at most a millisecond at 10 Gbit/s.
	BatchBytes = 1 << 20
	// MaxInFlight is how many messages of entries may be on their way to one follower.
	MaxInFlight = 4096
)

// A Message goes from one member to another. It holds a Hello or a Raft message,
// and may be lost, late or repeated.
type Message struct {
	From  string
	Group uint64
	Stamp rollback.Stamp
	Hello *Hello
	Raft  *pb.Message
}

// Bulk reports whether the message belongs to the stream of entries, behind
// which nothing urgent should wait.
func (m Message) Bulk() bool { return m.Raft.GetType() == pb.MsgApp }

// On the wire a message is a messageHead in little-endian, the sender's
// name, and then a Hello in JSON or a Raft message in protobuf.
const (
	wireHello = iota + 1
	wireRaft
)

type messageHead struct {
	Kind      uint8
	Stamp     rollback.Stamp
	Group     uint64
	NameBytes uint8
}

func (m Message) appendTo(data []byte) ([]byte, error) {
	head := messageHead{wireRaft, m.Stamp, m.Group, uint8(len(m.From))}
	if m.Hello != nil {
		head.Kind = wireHello
	}
	data, _ = binary.Append(data, binary.LittleEndian, head) // it fails only for a type without a fixed size
	data = append(data, m.From...)
	if m.Hello != nil {
		hello, err := json.Marshal(m.Hello)
		return append(data, hello...), err
	}
	return proto.MarshalOptions{}.MarshalAppend(data, m.Raft)
}

// decodeMessage keeps no part of data.
func decodeMessage(data []byte) (m Message, err error) {
	var head messageHead
	start, err := binary.Decode(data, binary.LittleEndian, &head)
	end := start + int(head.NameBytes)
	if err != nil || end > len(data) {
		return m, errors.New("a peer's message is cut short")
	}
	m, rest := Message{From: string(data[start:end]), Group: head.Group, Stamp: head.Stamp}, data[end:]
	switch head.Kind {
	case wireHello:
		m.Hello = new(Hello)
		return m, json.Unmarshal(rest, m.Hello)
	case wireRaft:
		m.Raft = new(pb.Message)
		return m, proto.Unmarshal(rest, m.Raft)
	}
	return m, fmt.Errorf("a peer's message is of unknown kind %d", head.Kind)
}

// Append adds a message to data, after its length as a u32.
func Append(data []byte, m Message) ([]byte, error) {
	start := len(data)
	data, err := m.appendTo(append(data, 0, 0, 0, 0))
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint32(data[start:], uint32(len(data)-start-4))
	return data, nil
}

// Read reads what [Append] wrote. The buffer is only for reuse: the message keeps no part of it.
func Read(r io.Reader, buffer *bytes.Buffer) (Message, error) {
	const maxMessageBytes = 4 * (BatchBytes + MaxEntryBytes)
	data, err := ReadSized(r, buffer, maxMessageBytes)
	if err != nil {
		return Message{}, err
	}
	return decodeMessage(data)
}

// ReadSized reads a u32 length and that many bytes, into buffer. Memory grows
// with what arrives, not with what the length claims.
func ReadSized(r io.Reader, buffer *bytes.Buffer, limit uint32) ([]byte, error) {
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(head[:])
	if length > limit {
		return nil, fmt.Errorf("a length of %d bytes is past the limit of %d", length, limit)
	}
	buffer.Reset()
	_, err := io.CopyN(buffer, r, int64(length))
	return buffer.Bytes(), err
}
