package keyvalue

import (
	"bytes"
	"slices"
	"sort"
)

// A Gap is a range of keys that cannot be read, so nothing shows which of them a store had.
type Gap struct {
	// From is in the range, and To is not. An empty To is after every key.
	From, To []byte
}

// After returns the lowest key above another.
func After(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// Gaps are in order, and apart.
type Gaps []Gap

func (g Gaps) firstEndingAfter(key []byte) int {
	return sort.Search(len(g), func(i int) bool { return g[i].endsAfter(key) })
}

// Have reports whether a key lies in one of the gaps.
func (g Gaps) Have(key []byte) bool {
	at := g.firstEndingAfter(key)
	return at < len(g) && bytes.Compare(g[at].From, key) <= 0
}

// Touch reports whether any key with a prefix lies in one of the gaps.
func (g Gaps) Touch(prefix []byte) bool {
	at := g.firstEndingAfter(prefix)
	return at < len(g) && (bytes.Compare(g[at].From, prefix) < 0 || bytes.HasPrefix(g[at].From, prefix))
}

// Within returns the parts of the gaps that lie in another.
func (g Gaps) Within(other Gap) (shared Gaps) {
	for _, gap := range g {
		if bytes.Compare(gap.From, other.From) < 0 {
			gap.From = other.From
		}
		if len(other.To) > 0 && gap.endsAfter(other.To) {
			gap.To = other.To
		}
		if gap.endsAfter(gap.From) {
			shared = append(shared, gap)
		}
	}
	return shared
}

func (g Gap) endsAfter(key []byte) bool { return len(g.To) == 0 || bytes.Compare(key, g.To) < 0 }
