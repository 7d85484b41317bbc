package ledger

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// A claimant is a group of coordinators, or a backup of one.
type claimant struct {
	*packRig
	// replaced are the epochs that its roster has from its restores, and heard those that have halted it in this epoch.
	replaced, heard []uint64
}

func (c *claimant) claim() timeline.Claim {
	claim := c.Claim()
	claim.GivenUp = append(claim.GivenUp, c.replaced...)
	return claim
}

func (c *claimant) copy(t *testing.T) *claimant {
	twin := &claimant{packRig: newPackRig(t), replaced: slices.Clip(c.replaced)}
	twin.goBackTo(maps.Clone(c.records))
	return twin
}

// Groups are restored from backups of any age, halt each other, and get new epochs of which the others do not hear. Every clock is wrong.
func TestNoGroupGoesOnBesideOneThatWasChosenAfterIt(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		groups := []*claimant{{packRig: newPackRig(t)}}
		backups := []*claimant{groups[0].copy(t)}
		for range 20 {
			now, fork := 1+dice.Int64N(2000), &schema.Fork{}
			chosen, other := groups[dice.IntN(len(groups))], groups[dice.IntN(len(groups))]
			switch {
			case dice.IntN(5) == 0:
				chosen = backups[dice.IntN(len(backups))].copy(t)
				chosen.replaced, fork.After = slices.Concat(chosen.claim().GivenUp, []uint64{chosen.pool.Epoch}), chosen.pool.Epoch
				chosen.heard, groups = []uint64{chosen.pool.Epoch}, append(groups, chosen)
			case chosen != other && dice.IntN(2) == 0:
				chosen.must(PoolActor, &schema.Command{Time: now, ShownEpoch: other.pool.Epoch, Op: &schema.Command_Halt{Halt: "it has heard of another"}})
				chosen.heard = append(chosen.heard, other.pool.Epoch)
				continue
			}
			secret := binary.BigEndian.AppendUint64(make([]byte, SecretBytes-8), dice.Uint64())
			chosen.must("", &schema.Command{Time: now, Fork: fork, Op: &schema.Command_NewEpoch{NewEpoch: secret}})
			chosen.checkIsTheLast(groups, seed)
			chosen.heard, backups = nil, append(backups, chosen.copy(t))
		}
	}
}

func (c *claimant) checkIsTheLast(groups []*claimant, seed uint64) {
	for i, other := range groups {
		a, b := c.claim(), other.claim()
		if other != c && !b.YieldsTo(a) {
			c.Fatalf("seed %d: %+v was chosen last, and %+v goes on", seed, a, b)
		}
		if slices.Contains(c.heard, b.Epoch) && a.YieldsTo(b) {
			c.Fatalf("seed %d: %+v was chosen over %+v, and halts", seed, a, b)
		}
		if slices.ContainsFunc(groups[:i], func(third *claimant) bool { return !third.claim().YieldsTo(b) && !b.YieldsTo(third.claim()) }) {
			c.Fatalf("seed %d: %+v and another both go on", seed, b)
		}
	}
}
