// Package wire defines the frames that agents, gateways and coordinators
// exchange. agent.proto and link.proto give their order and meaning.
package wire

//go:generate protoc --go_out=. --go_opt=paths=source_relative --go-vtproto_out=. --go-vtproto_opt=paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size agent.proto link.proto

import "time"

// Protocol is the version that this build speaks. A pool turns away agents
// below OldestProtocol, and tells them to upgrade.
const (
	Protocol       = 2
	OldestProtocol = 2
)

// Paths on a gateway.
const (
	AgentPath     = "/agent/connect"
	AgentBlobPath = "/agent/blobs/" // and the hash, or a kept input's HANDLE/PART; takes Range
	// ShipmentPath is on added keepers too.
	ShipmentPath = "/shipments/" // and the ticket, in decimal
)

// ReadyPath answers 200 while a node can do its job.
const ReadyPath = "/readyz"

// Paths on a coordinator, for gateways.
const (
	LinkPath     = "/link"
	LinkBlobPath = "/link/blobs/" // and the hash; takes Range
	LinkKeptPath = "/link/kept/"  // and JOB/INPUT/PART, with the job in decimal; takes Range
	// LinkDeletedPath is a call that takes jobs' ids, and gives those whose files no cache may keep.
	LinkDeletedPath = "/link/deleted"
)

// PaddingHeader is sent back as it came by whoever serves [LinkPath], so that a link needs large packets both ways.
const PaddingHeader = "Tidepool-Padding"

const (
	// InlineValueBytes is the largest value that travels with its answer. Below it, sending a value twice
	// costs less than asking for it and giving it a file.
	InlineValueBytes = 64 << 10
	// MaxFailureBytes bounds a failure's reason and log, which are untrusted text.
	MaxFailureBytes = 8 << 10
	// ContractVersion is the newest that this release's agents, gateways and keepers can read.
	ContractVersion = 5
	// MaxFrameBytes bounds an agent's frame.
	MaxFrameBytes = 256 << 10
	// MaxLinkFrameBytes holds the contracts of many jobs, since a leader before 0.5.0 greets a gateway with all in one frame.
	MaxLinkFrameBytes = 256 << 20
	// MaxSlots bounds what one agent can claim to run at once.
	MaxSlots = 256
	// MaxHeld bounds an agent's leases: each slot's running and queued ones, and answers on their way.
	MaxHeld = 8 * MaxSlots
	// LongShard is the running time above which a shard gets checkpoints.
	LongShard = 10 * time.Second
	// MaxLabelBytes bounds an agent's name, version and platform.
	MaxLabelBytes = 100
	// MaxEngines bounds those that an agent says it has.
	MaxEngines = 16
	// MaxCachedJobs bounds those that an agent asks after in one frame.
	MaxCachedJobs = 8
)

const (
	// LinkHeartbeat is the longest pause on a healthy link.
	LinkHeartbeat = time.Second
	// LinkSilence is how long either end waits for a frame before it closes a link.
	LinkSilence = 10 * time.Second
	// MissedHeartbeats in a row make an agent's connection silent, and close it.
	MissedHeartbeats = 3
)

// ChallengeText is what an agent signs to prove its key. The prefix keeps the
// signature from meaning anything elsewhere.
func ChallengeText(challenge []byte) []byte {
	return append([]byte("tidepool/1/hello/"), challenge...)
}

// BlockKey is a Block that can be compared, and be the key of a map.
type BlockKey struct {
	Job, Start uint64
	Level      uint32
}

// Key returns the zero key for a missing block.
func (b *Block) Key() BlockKey { return BlockKey{b.GetJob(), b.GetStart(), b.GetLevel()} }
