package protocol

import (
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// Members count time in ticks, and tell each other theirs.
const (
	TickInterval   = 20 * time.Millisecond
	TicksPerSecond = int64(time.Second / TickInterval)
)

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
	Roster roster.Roster `json:"roster"`
	// Timeline is that of the sender's machine.
	Timeline timeline.Timeline `json:"timeline,omitzero"`
	// Echo is the receiver's nonce, which proves that the hello is newer than its boot.
	Echo uint64 `json:"echo"`
	// Seen is the sender's mark of the receiver.
	Seen rollback.Mark `json:"seen"`
	// Incomplete says that the sender's machine lacks data that it keeps outside the store, or has yet to apply its own admission.
	Incomplete bool `json:"incomplete,omitempty"`
	// Applied is the last entry that the sender's machine holds.
	Applied uint64 `json:"applied,omitempty"`
	// Behind says that the sender has yet to catch up with its leader.
	Behind bool `json:"behind,omitempty"`
	// Version is the newest of the machine's rules that the sender supports.
	Version uint32 `json:"version,omitempty"`
	// Fingerprints are the sender's latest.
	Fingerprints []Fingerprint `json:"fingerprints,omitempty"`
	// Differences counts the times since the sender's start that its state was not the majority's.
	Differences int `json:"differences,omitempty"`
	// Damage is what the sender knows against its store.
	Damage Damage `json:"damage,omitzero"`
	// Reached says that the sender is linked to a client, and to all else that it needs to serve one.
	Reached bool `json:"reached,omitempty"`
	// Hindered says that the sender knows of something else that would make its work fail if it led.
	Hindered bool `json:"hindered,omitempty"`
	// TakesEntries says that the sender's disk keeps up with what it is sent.
	TakesEntries bool `json:"unburdened,omitempty"`
	// Tick is the sender's time. EchoTick is the receiver's, from its last hello, plus the ticks since that came.
	Tick     int64 `json:"tick,omitempty"`
	EchoTick int64 `json:"echo_tick,omitempty"`
	// Distance is the sender's round trip to a majority, in ticks and at least 1. It is 0 if that is no reason to have it lead.
	Distance int64 `json:"distance,omitempty"`
	// History is the sender's, from where the receiver is known to share it.
	History rollback.History `json:"history,omitzero"`
	// WasFar says that the sender has lately given way for its distance. FromCopies says that the group has gone on from copies of its disks.
	WasFar     bool `json:"was_far,omitempty"`
	FromCopies bool `json:"from_copies,omitempty"`
	// Returned says that the sender's folder is back whole, after a copy had taken its place until a halt.
	Returned bool `json:"returned,omitempty"`
	// Diverged says that the sender has applied entries that a later leader lacked.
	Diverged bool `json:"witness,omitempty"`
}

// A Harm is how badly a store is damaged.
type Harm int

// The harms, from the least.
const (
	Unharmed Harm = iota
	// Flawed is a store with damage that the machine has not met. Every read is checked, so it can serve if no sounder one does.
	Flawed
	// Broken is a store that the machine cannot go on with. Its member applies only changes of roster.
	Broken
)

// A Damage is what a member knows against its store.
type Damage struct {
	Harm Harm   `json:"harm"`
	Why  string `json:"why"`
}

// A Digest sums up the machine's state, and
// must be the same on every member. The machine chooses at which entries.
type Digest uint64

// A Fingerprint is the Digest that one member got at one entry.
type Fingerprint struct {
	Index  uint64 `json:"index"`
	Digest Digest `json:"digest,string"`
}
