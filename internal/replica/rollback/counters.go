package rollback

import (
	"encoding/binary"
	"io"
)

// A data folder that is put back in place, as by a snapshot of its device, shows no sign of that in
// itself. So a member also counts its promises outside the folder. Each count is written after the log's
// sync, and is not synced itself: one that a power cut loses accuses nobody.

// A CounterFile holds that count. It must not lie in the data folder.
type CounterFile interface {
	io.ReaderAt
	io.WriterAt
}

// A Progress names a disk, and counts its starts and its promises. The fields are those of the log's state.
type Progress struct {
	Group, AdmittedAt, ID, Boots, Writes uint64
}

// A record is stored as little-endian u64, in the order of its fields.
type record struct {
	Progress
	// Writing is the count that the log is about to store. A member that is killed then may have either, and has acknowledged only Writes.
	Writing uint64
}

// endsAt reports that p is the last progress that was counted.
func (r record) endsAt(p Progress) bool {
	return r.Group == p.Group && r.AdmittedAt == p.AdmittedAt && r.ID == p.ID && r.Boots == p.Boots &&
		(p.Writes == r.Writes || p.Writes == max(r.Writes, r.Writing))
}

// The file's parts start at these offsets. One that is missing reads as zeros.
const (
	latestAt, writingAt = 0, 40
	// leftAt has how far the member had come when its folder last went back in time.
	leftAt = 48
	// haltedAt has one byte, which says whether the machine was halted when it last ran.
	haltedAt = 96
)

// Counters keep a member's [Progress] in a [CounterFile].
type Counters struct {
	file     CounterFile
	returned bool
	halted   bool // as the file has it, or soon will
}

// NewCounters returns those of a file. With a nil file they keep nothing, and accuse nobody.
func NewCounters(file CounterFile) *Counters { return &Counters{file: file} }

func (c *Counters) read(offset int64, part any) {
	if c.file != nil {
		_ = binary.Read(io.NewSectionReader(c.file, offset, int64(binary.Size(part))), binary.LittleEndian, part)
	}
}

func (c *Counters) write(offset int64, part any) {
	if c.file != nil {
		// A full disk under the settings is no reason to stop, and leaves a count that is too low.
		_ = binary.Write(io.NewOffsetWriter(c.file, offset), binary.LittleEndian, part)
	}
}

// Check takes the progress that a starting member finds in its log, and reports that it had come further.
func (c *Counters) Check(found Progress) (behind bool) {
	var latest, left record
	c.read(latestAt, &latest)
	c.read(leftAt, &left)
	c.read(haltedAt, &c.halted)
	if found.Group == 0 || latest.Group != found.Group {
		return false
	}
	behind = latest.AdmittedAt > found.AdmittedAt || latest.ID == found.ID && (latest.Boots > found.Boots || latest.Writes > found.Writes)
	c.returned = c.halted && left.endsAt(found)
	if behind && !c.returned {
		c.write(leftAt, latest)
	}
	return behind
}

// Returned reports that [Counters.Check] found the very folder that an earlier copy once replaced, and that this copy
// ended in a halt. Such a folder lacks nothing of its own history, and the other history is dead.
func (c *Counters) Returned() bool { return c.returned }

// KeepBoot is [Counters.Keep] for the progress that counts this start.
func (c *Counters) KeepBoot(p Progress) {
	c.Keep(p)
	if c.returned { // so that the next boot knows it too
		c.write(leftAt, record{p, p.Writes})
	}
}

// Expect takes the count of writes that the log is about to store.
func (c *Counters) Expect(writes uint64) { c.write(writingAt, writes) }

// Keep takes a progress that is durable, before any peer hears of it.
func (c *Counters) Keep(p Progress) {
	if p.Group != 0 {
		c.write(latestAt, record{p, p.Writes})
	}
}

// SetHalted takes whether the machine is halted. If that is news, it returns the write that records it, which may block.
func (c *Counters) SetHalted(halted bool) (write func()) {
	if halted == c.halted {
		return nil
	}
	c.halted = halted
	return func() { c.write(haltedAt, halted) }
}
