package rollback

import (
	"cmp"
	"slices"
)

// If most disks go back in time unseen, the group commits a second history. Raft cannot tell the two apart: it never
// looks below its commit index, takes any newer snapshot, and both may use the same term. So each member remembers
// where the terms of its leaders began. Two members of one history agree on those, as far as both have come.

// A TermSpan is the applied entries of one term.
type TermSpan struct {
	From uint64 `json:"from"`
	Term uint64 `json:"term"`
	// Sum is that of its first entry for the machine, or 0 until there is one.
	Sum uint32 `json:"sum,omitempty"`
}

// A History is a member's latest terms, oldest first, up to an entry that it knows to be committed.
type History struct {
	Terms   []TermSpan `json:"reigns"`
	Through uint64     `json:"through"`
}

// Since leaves out what another is known to share.
func (h History) Since(other History) History {
	if last := len(other.Terms) - 1; last >= 0 {
		h.Terms = h.Terms[max(slices.Index(h.Terms, other.Terms[last]), 0):]
	}
	return h
}

// Compare is 0 unless the histories have forked. It is negative if the other cut a term of this one short,
// or else has gone on to a later term, so that this one is most likely the one that the disks forgot.
func (h History) Compare(other History) int {
	a, b := h.Terms, other.Terms
	for len(a) > 0 && len(b) > 0 {
		from := max(a[0].From, b[0].From)
		if from > min(h.Through, other.Through) {
			break
		}
		a, b = a[termSpanAt(a, from):], b[termSpanAt(b, from):]
		switch x, y := a[0], b[0]; {
		case x.From != y.From || x.Term != y.Term || x.Sum != y.Sum && x.Sum != 0 && y.Sum != 0:
			return cmp.Or(cmp.Compare(x.From, y.From), cmp.Compare(a[len(a)-1].Term, b[len(b)-1].Term), cmp.Compare(x.Term, y.Term), cmp.Compare(x.Sum, y.Sum))
		case len(b) == 1 || len(a) > 1 && a[1].From < b[1].From:
			a = a[1:]
		default:
			b = b[1:]
		}
	}
	return 0
}

// Overlaps reports that both tell of some entry, so that they can be compared.
func (h History) Overlaps(other History) bool {
	return len(h.Terms) > 0 && len(other.Terms) > 0 && max(h.Terms[0].From, other.Terms[0].From) <= min(h.Through, other.Through)
}

func termSpanAt(spans []TermSpan, index uint64) (at int) {
	for at+1 < len(spans) && spans[at+1].From <= index {
		at++
	}
	return at
}
