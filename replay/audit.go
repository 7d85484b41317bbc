package replay

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
)

// outlierShare caps the outliers at this share of the drawn subtrees, or one for
// each output if that is more. Only loners come on top.
const outlierShare = 0.25

// Audit is a sample of an export's subtrees, to be handed to [Check].
type Audit struct {
	// Subtrees is the whole sample, in shard order.
	Subtrees []bundle.Subtree
	// Drawn of the export's Total subtrees were picked by the seed. The rest of
	// the sample is outliers, and the ragged edge, which has no peers to lie outside of.
	Total, Drawn, Outliers, Edge int
}

// PlanAudit draws a share, above 0 and at most 1, of the subtrees.
// Its chances hold only if the export's maker could not know the seed.
func PlanAudit(export *bundle.Export, seed string, share float64) (Audit, error) {
	if !(share > 0 && share <= 1) {
		return Audit{}, fmt.Errorf("a sample must be above 0%% and at most 100%%, not %v%%", share*100)
	}
	a := Audit{Total: len(export.Subtrees), Drawn: int(math.Ceil(share * float64(len(export.Subtrees))))}
	chosen := make([]bool, a.Total)
	for _, i := range shuffled(seed, a.Total)[:a.Drawn] {
		chosen[i] = true
	}
	suspects, err := outliers(export, int(math.Ceil(outlierShare*float64(a.Drawn))))
	if err != nil {
		return Audit{}, err
	}
	suspects = slices.DeleteFunc(suspects, func(i int) bool { return chosen[i] })
	a.Outliers = len(suspects)
	for _, i := range suspects {
		chosen[i] = true
	}
	for i, subtree := range export.Subtrees {
		if chosen[i] || i >= countPeers(export) {
			a.Subtrees = append(a.Subtrees, subtree)
		}
	}
	a.Edge = len(a.Subtrees) - a.Drawn - a.Outliers
	return a, nil
}

// shuffled orders 0 to n-1 by SHA-256("tidepool/1/audit/" ‖ index as 8 big-endian
// bytes ‖ seed), which any release or language can repeat.
func shuffled(seed string, n int) []int {
	order, keys := make([]int, n), make([]contract.Hash, n)
	for i := range order {
		order[i] = i
		keys[i] = contract.HashOf(append(binary.BigEndian.AppendUint64([]byte("tidepool/1/audit/"), uint64(i)), seed...))
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(keys[a][:], keys[b][:]) })
	return order
}

// Chance returns the chance that the draw hits any of the given number of forged
// subtrees. It gives outliers no credit, since a careful forger makes none.
func (a Audit) Chance(forged int) float64 {
	hit := 0.0
	for i := range min(forged, a.Total) {
		hit += (1 - hit) * min(1, float64(a.Drawn)/float64(a.Total-i))
	}
	return hit
}

// ForgedFor returns how many subtrees must be forged for the draw to hit one with the given chance.
func (a Audit) ForgedFor(chance float64) int {
	forged := 1
	for forged < a.Total && a.Chance(forged) < chance {
		forged++
	}
	return forged
}
