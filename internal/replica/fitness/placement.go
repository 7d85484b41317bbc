package fitness

// A leader's work may all succeed, and yet be slow because it is far from the rest. It then gives way to one that the hellos show to be nearer.

const (
	// A leader is far if its round trip to a majority is twice another's, and farTicks more.
	farTicks = 3 * second / 20
	// FarLimit is how long it must be so, without a break.
	FarLimit = 5 * second
	// A member that was far does not ask to lead for this long. If its successor is far too, it is the load that slows
	// a leader's links, and that one stays.
	farPause = 600 * second
)

// A placement counts the ticks for which a leader has been far.
type placement struct {
	far int64
	// loaded says that its distance is put down to its load, until that falls.
	loaded bool
}

// IsFar compares the leader's round trip to a majority with another member's, which is 0 if that one should not lead.
func IsFar(leader, other int64) bool { return other != 0 && leader >= 2*other+farTicks }

// A Distance is how a leader is placed at one tick.
type Distance struct {
	// Far says that [IsFar] holds beside a member that could lead, and OtherWasFar that some member has lately given way for that reason.
	Far, OtherWasFar bool
	// Transferring says that a snapshot or a backup may be filling the leader's uplink.
	Transferring bool
}

// TickDistance reports that the leader must now give way for its distance.
func (j *Judge) TickDistance(now int64, d Distance) bool {
	p := &j.placement
	p.loaded = d.Far && (p.loaded || d.OtherWasFar)
	// The count rests during a transfer. It does not start again, or snapshots that keep failing would hide a real lag.
	if d.Transferring || lasted(&p.far, d.Far && !p.loaded) < FarLimit {
		return false
	}
	j.farUntil = now + farPause
	return true
}

// WasFar reports that the member has lately given way for its distance.
func (j *Judge) WasFar(now int64) bool { return now < j.farUntil }
