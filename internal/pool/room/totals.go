package room

import (
	"maps"
	"math/bits"
)

// A Use is what some jobs have now.
type Use struct {
	// Booked is what their results may yet add to the bytes that are Stored.
	Stored, Booked uint64
	// Jobs counts those that are unfinished, and Variants those among them that are a [Need.Variant].
	Jobs, Variants int
}

// Plus returns the sum of two uses.
func (u Use) Plus(other Use) Use {
	return Use{u.Stored + other.Stored, u.Booked + other.Booked, u.Jobs + other.Jobs, u.Variants + other.Variants}
}

// Minus takes off a use that was added before.
func (u Use) Minus(other Use) Use {
	return Use{u.Stored - other.Stored, u.Booked - other.Booked, u.Jobs - other.Jobs, u.Variants - other.Variants}
}

// A Charge is one job's part of the [Totals].
type Charge struct {
	Use
	working uint64
}

// Unfinished returns the charge of a job that has yet to end.
func (n Need) Unfinished(stored uint64) Charge {
	// Rounding up by a sixteenth at most leaves few sizes for [Totals] to look through.
	const digits = 5
	dropped := uint64(1)<<max(bits.Len64(n.Working)-digits, 0) - 1
	return Charge{Use{stored, less(n.Result, stored), 1, n.variants()}, n.Working | dropped}
}

// Totals add up the charges of all jobs as they change, so that no question about room walks the jobs.
type Totals struct {
	analysts map[string]Use
	working  map[uint64]int // how many unfinished jobs need each size of working room
}

// NewTotals returns those of no jobs.
func NewTotals() Totals { return Totals{map[string]Use{}, map[uint64]int{}} }

// Of returns the use of an analyst's jobs.
func (t Totals) Of(analyst string) Use { return t.analysts[analyst] }

// All returns the use of each analyst's jobs, in a map that the caller may keep.
func (t Totals) All() map[string]Use { return maps.Clone(t.analysts) }

// Change replaces one job's charge.
func (t Totals) Change(analyst string, was, now Charge) {
	if was == now {
		return
	}
	setOrDelete(t.analysts, analyst, t.analysts[analyst].Minus(was.Use).Plus(now.Use))
	if was.working != now.working {
		setOrDelete(t.working, was.working, t.working[was.working]-was.Jobs)
		setOrDelete(t.working, now.working, t.working[now.working]+now.Jobs)
	}
}

func setOrDelete[K, V comparable](m map[K]V, key K, value V) {
	if m[key] = value; value == *new(V) {
		delete(m, key)
	}
}

// Working returns the most working room that any unfinished job needs.
func (t Totals) Working() (most uint64) {
	for bytes := range t.working {
		most = max(most, bytes)
	}
	return most
}

// Equal reports whether two have added up to the same.
func (t Totals) Equal(other Totals) bool {
	return maps.Equal(t.analysts, other.analysts) && maps.Equal(t.working, other.working)
}
