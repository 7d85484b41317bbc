package folder

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Sizes bound the log on disk and in memory.
type Sizes struct {
	Segment int // of one log file
	Cache   int // of the newest entries, kept in memory for followers and the machine
	Keep    int // of applied log, kept so that a short absence needs no snapshot
	Hold    int // of applied log, kept for a member that is catching up
	Flush   int // applied between flushes of the store, and so replayed after a crash
}

// DefaultSizes are those for a disk of 4 GiB or more.
var DefaultSizes = Sizes{Segment: 32 << 20, Cache: 64 << 20, Keep: 128 << 20, Hold: 8 << 30, Flush: 64 << 20}

// SizesKeeping returns the usual sizes, but for how much applied log is kept.
func SizesKeeping(bytes int) Sizes {
	sizes := DefaultSizes
	sizes.Keep, sizes.Segment = bytes, min(sizes.Segment, bytes/4) // the log is dropped by the segment
	return sizes
}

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

// KeepOn is less than Keep on a small disk that runs short, where the log alone would take more than the reserve.
func (s Sizes) KeepOn(usage vfs.DiskUsage, unknown error) int {
	const freeShare, diskShare = 4, 32
	if unknown != nil {
		return s.Keep
	}
	return int(min(uint64(s.Keep), max(uint64(s.Segment), usage.AvailBytes/freeShare, usage.TotalBytes/diskShare)))
}
