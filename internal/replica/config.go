package replica

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// Config describes one coordinator. The same Config starts it whether its folder
// is intact, empty or an earlier copy.
type Config struct {
	Name string
	// Address is where peers reach this coordinator. The default is Peers[Name].
	Address string
	// Peers maps names to addresses. If it includes Name, and all of them are
	// empty, [Node.Found] makes them a group. Otherwise it only says whom to ask first.
	Peers map[string]string
	// Others are coordinators that may have joined since. They are asked too, unless their address is empty, and no group is founded unless they are up and empty.
	Others map[string]string
	// Noted is what OnNote last got.
	Noted Note
	// Founded, if not empty, says how the coordinator knows that its group exists. It then founds none.
	Founded string
	// OnNote, if set, is called once the group has committed anything, and after each change of its members or timeline. It may block.
	OnNote func(Note)
	// Tally, if set, lets the member find out that its folder has gone back in time.
	Tally TallyFile
	Dir   string
	// Version is the newest of the machine's rules that this program supports. The default is FirstVersion.
	Version uint32
	// Date, if set, is told to the other members. See [Member.Clock].
	Date func() time.Time
	// FS holds Dir. The default is the real file system.
	FS vfs.FS
	// TLS is for dialling peers. Without it, they are dialled in the clear.
	TLS    *tls.Config
	Logger *slog.Logger
	// Incomplete, if set, reports whether the machine still lacks data that it keeps outside
	// the store. A learner does not get its vote until then. It must not block.
	Incomplete func() bool
	// Reached, if set, reports whether this member, leading or not, is linked to a client and to all else that it needs to serve one. It must not block.
	Reached func() bool
	// Failing, if set, says why the machine's work outside the log keeps failing, if it does. It must not block.
	Failing func() error
	// Timeline, if set, returns the machine's. It must not block.
	Timeline func() timeline.Timeline
	// Claim, if set, returns the machine's, which lacks what restores have given up. It must not block.
	Claim func() timeline.Claim
	// Replaces is an operator's word that any coordinator which a restore leaves out is gone, unless it answers.
	Replaces bool
	// RestoreRest, if set, restores such data. It runs once the store is filled, and before the folder counts.
	// Without it, a restore fails at any gap in the store.
	RestoreRest func(Draft) error
	// RestFolder is where in Dir that data goes, if anywhere. A restore that does not finish leaves none of it.
	RestFolder string
	// Patience is how long a peer may take over a MiB of a snapshot. Tests shorten it.
	Patience time.Duration
	// Sizes are for tests, which want to see much happen with little data.
	Sizes Sizes
}

// Sizes bound the log on disk and in memory.
type Sizes struct {
	Segment int // of one log file
	Cache   int // of the newest entries, kept in memory for followers and the machine
	Keep    int // of applied log, kept so that a short absence needs no snapshot
	Hold    int // of applied log, kept for a member that is catching up
	Flush   int // applied between flushes of the store, and so replayed after a crash
}

var defaultSizes = Sizes{Segment: 32 << 20, Cache: 64 << 20, Keep: 128 << 20, Hold: 8 << 30, Flush: 64 << 20}

// on has the log and the store of a disk under 4 GiB grow and shrink in smaller steps. Members take
// those steps at different times, and the leader goes by a majority's room. So one step must be well within the reserve.
func (s Sizes) on(usage vfs.DiskUsage, unknown error) Sizes {
	const diskShare, least = 64, 1 << 20
	if unknown == nil {
		s.Flush = int(min(uint64(s.Flush), max(usage.TotalBytes/diskShare, least)))
		s.Segment = min(s.Segment, s.Flush/2)
	}
	return s
}

// SizesKeeping returns the usual sizes, but for how much applied log is kept.
func SizesKeeping(bytes int) Sizes {
	sizes := defaultSizes
	sizes.Keep, sizes.Segment = bytes, min(sizes.Segment, bytes/4) // the log is dropped by the segment
	return sizes
}

// TickInterval is how often [Node.Tick] is due. Every time limit counts ticks,
// so a jump of the clock changes nothing, and a paused process blames no one.
const TickInterval = 20 * time.Millisecond

const (
	second = int64(time.Second / TickInterval)

	heartbeatTicks = 3
	helloTicks     = 5
	// A leader may miss eight heartbeats, which a loaded machine rarely makes it do.
	silenceTicks = second / 2
	// Candidates stand in turn, far enough apart for a round trip and a sync.
	turnTicks = 6
	// A leader that hears no majority for this long, or at most twice it, steps down.
	quorumTicks = 3 * second / 5
	// A starting member waits this long for every peer before a majority will do.
	graceTicks = second / 2
	// A peer that has been silent this long counts as absent.
	absentTicks = 2 * second
	// A leader that hands over waits this long for its proposals to finish.
	drainTicks = second / 4

	checkpointTicks     = second
	checkpointsPerFlush = 10
)

const (
	// One message holds up the stream for at most a millisecond at 10 Gbit/s.
	messageBytes = 1 << 20
	// Enough in flight to one follower for 600 MB/s at a round trip of 50 ms.
	inflightBytes    = 32 << 20
	inflightMessages = 4096
	// The machine is handed this much at a time.
	applyBytes = 16 << 20
	// A leader with less free disk than this holds no log for stragglers, so they cannot fill it.
	spareBytes = 1 << 30
	// A follower whose disk has stalled takes no more entries past this many writes.
	maxQueuedWrites = 4 * inflightMessages
)

func (c Config) withDefaults() (Config, error) {
	if c.Address == "" {
		c.Address = c.Peers[c.Name]
	}
	c.Version = max(c.Version, FirstVersion)
	c.Patience = cmp.Or(c.Patience, 30*time.Second)
	if c.Timeline == nil {
		c.Timeline = func() timeline.Timeline { return timeline.Timeline{} }
	}
	if c.Claim == nil {
		c.Claim = func() timeline.Claim { return timeline.Claim{Timeline: c.Timeline()} }
	}
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Sizes == (Sizes{}) {
		usage, unknown := c.FS.GetDiskUsage(c.Dir)
		if unknown != nil { // the folder may be yet to make
			usage, unknown = c.FS.GetDiskUsage(c.FS.PathDir(c.Dir))
		}
		c.Sizes = defaultSizes.on(usage, unknown)
	}
	if c.Dir == "" {
		return c, errors.New("a coordinator needs a data folder")
	}
	return c, checkSeat(c.Name, c.Address)
}

func checkSeat(name, address string) error {
	const maxNameBytes = 255 // its length is one byte on the wire
	if name == "" || len(name) > maxNameBytes {
		return fmt.Errorf("a coordinator's name has 1 to %d bytes, and %q does not", maxNameBytes, name)
	}
	if _, _, err := net.SplitHostPort(address); err != nil {
		return fmt.Errorf("coordinator %s needs an address of the form host:port, not %q", name, address)
	}
	return nil
}
