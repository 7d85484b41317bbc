package replica

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// A Message goes from one member to another. It holds a Hello or a Raft message,
// and may be lost, late or repeated.
type Message struct {
	From  string
	Group uint64
	Stamp Stamp
	Hello *Hello
	Raft  *pb.Message
}

// A Standing is what a member thinks of its own disk.
type Standing string

// The standings. Only a fit member takes part in Raft.
const (
	Blank  Standing = "blank"  // has never belonged to a group
	Fit    Standing = "fit"    // nothing is known against it
	Copied Standing = "copied" // its files are copies, perhaps of an earlier time
	Unfit  Standing = "unfit"  // old, damaged or replaced
)

// A Hello is what members tell each other ten times a second, beside Raft.
type Hello struct {
	// To is the name that it is meant for. Another may have come to have that one's address.
	To string `json:"to,omitempty"`
	// Address is the sender's. The leader puts it in the roster, which all else goes by.
	Address  string   `json:"address"`
	Standing Standing `json:"standing"`
	// Joining is the id under which a member that is not fit asks to be admitted.
	Joining uint64 `json:"joining,omitempty"`
	// Founding is the group that a blank sender would found if it were told to, if any.
	Founding uint64 `json:"founding,omitempty"`
	Leads    bool   `json:"leads,omitempty"`
	// Roster is the newest that the sender knows to be committed.
	Roster Roster `json:"roster"`
	// Timeline is that of the sender's machine.
	Timeline timeline.Timeline `json:"timeline,omitzero"`
	// Claim comes from a leader that serves, since release 0.7.0.
	Claim *timeline.Claim `json:"claim,omitempty"`
	// Echo is the receiver's nonce, which proves that the hello is newer than its boot.
	Echo uint64 `json:"echo"`
	// Seen is the sender's mark of the receiver.
	Seen Mark `json:"seen"`
	// Incomplete is as in [Config], and holds too until the sender has applied its own admission.
	Incomplete bool `json:"incomplete,omitempty"`
	// Applied is the last entry that the sender's machine holds.
	Applied uint64 `json:"applied,omitempty"`
	// Behind is as in [Status].
	Behind bool `json:"behind,omitempty"`
	// Version is the sender's [Config.Version].
	Version uint32 `json:"version,omitempty"`
	// Fingerprints are the sender's latest.
	Fingerprints []Fingerprint `json:"fingerprints,omitempty"`
	// Differences is as in [Member].
	Differences int `json:"differences,omitempty"`
	// Damage is what the sender knows against its store.
	Damage Damage `json:"damage,omitzero"`
	// WantsCheckpoint says that the sender has a hole in its log. Checkpoint is the answer to that.
	WantsCheckpoint bool   `json:"wants_checkpoint,omitempty"`
	Checkpoint      []byte `json:"checkpoint,omitempty"`
	// Reached is as in [Config].
	Reached bool `json:"reached,omitempty"`
	// Hindered says that the sender knows of something else that would make its work fail if it led.
	Hindered bool `json:"hindered,omitempty"`
	// TakesEntries says that the sender's disk keeps up with what it is sent.
	TakesEntries bool `json:"unburdened,omitempty"`
	// Tick is the sender's time. EchoTick is the receiver's, from its last hello, plus the ticks since that came.
	Tick     int64 `json:"tick,omitempty"`
	EchoTick int64 `json:"echo_tick,omitempty"`
	// DateMs is what the sender's clock says, in Unix milliseconds.
	DateMs int64 `json:"date_ms,omitempty"`
	// Distance is the sender's round trip to a majority, in ticks and at least 1. It is 0 if that is no reason to have it lead.
	Distance int64 `json:"distance,omitempty"`
	// History is the sender's, from where the receiver is known to share it.
	History History `json:"history,omitzero"`
	// WasFar says that the sender has lately given way for its distance. FromCopies is as in [Status].
	WasFar     bool `json:"was_far,omitempty"`
	FromCopies bool `json:"from_copies,omitempty"`
	// Witness says that the sender has applied entries that a later leader lacked.
	Witness bool `json:"witness,omitempty"`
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
	Stamp     Stamp
	Group     uint64
	NameBytes uint8
}

func (m Message) appendTo(data []byte) ([]byte, error) {
	head := messageHead{wireRaft, m.Stamp, m.Group, uint8(len(m.From))}
	if m.Hello != nil {
		head.Kind = wireHello
		return append(append(appendWords(data, head), m.From...), mustJSON(m.Hello)...), nil
	}
	return proto.MarshalOptions{}.MarshalAppend(append(appendWords(data, head), m.From...), m.Raft)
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

func appendSized(data []byte, m Message) ([]byte, error) {
	start := len(data)
	data, err := m.appendTo(append(data, 0, 0, 0, 0))
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint32(data[start:], uint32(len(data)-start-4))
	return data, nil
}

func readMessage(r io.Reader, buffer *bytes.Buffer) (Message, error) {
	const maxMessageBytes = 4 * (messageBytes + MaxEntryBytes)
	data, err := readSized(r, buffer, maxMessageBytes)
	if err != nil {
		return Message{}, err
	}
	return decodeMessage(data)
}
