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
	restores []uint64
	// heard are the groups that have halted it in this epoch, and have been chosen over none since.
	heard []*claimant
}

func (c *claimant) claim() timeline.Claim {
	claim := c.Claim()
	claim.Restores = c.restores
	return claim
}

func (c *claimant) copy(t *testing.T) *claimant {
	twin := &claimant{packRig: newPackRig(t), restores: slices.Clip(c.restores)}
	twin.goBackTo(maps.Clone(c.records))
	return twin
}

// Groups are restored from backups of any age, halt each other, and get new epochs of which the others do not hear.
func TestThePoolThatWasChosenLastNeverHaltsForOneThatGoesOn(t *testing.T) {
	for seed := range uint64(200) {
		dice, clocksAreRight := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		groups := []*claimant{{packRig: newPackRig(t)}}
		backups := []*claimant{groups[0].copy(t)}
		for step := range int64(20) {
			now, fork := 1000+step, &schema.Fork{}
			if !clocksAreRight {
				now = 1 + dice.Int64N(2000)
			}
			chosen, other := groups[dice.IntN(len(groups))], groups[dice.IntN(len(groups))]
			switch {
			case dice.IntN(5) == 0:
				chosen = backups[dice.IntN(len(backups))].copy(t)
				chosen.restores, fork.After = append(chosen.restores, dice.Uint64()), chosen.pool.Epoch
				groups = append(groups, chosen)
			case chosen != other && dice.IntN(2) == 0:
				chosen.must(PoolActor, &schema.Command{Time: now, ShownEpoch: other.pool.Epoch, Op: &schema.Command_Halt{Halt: "it has heard of another"}})
				chosen.heard = append(chosen.heard, other)
				continue
			}
			secret := binary.BigEndian.AppendUint64(make([]byte, SecretBytes-8), dice.Uint64())
			chosen.must("", &schema.Command{Time: now, Fork: fork, Op: &schema.Command_NewEpoch{NewEpoch: secret}})
			chosen.checkIsTheLast(groups, clocksAreRight, seed)
			for _, other := range groups {
				other.heard = slices.DeleteFunc(other.heard, func(c *claimant) bool { return c == chosen && len(chosen.heard) > 0 })
			}
			chosen.heard, backups = nil, append(backups, chosen.copy(t))
		}
	}
}

func (c *claimant) checkIsTheLast(groups []*claimant, clocksAreRight bool, seed uint64) {
	for i, other := range groups {
		a, b, givenUp := c.claim(), other.claim(), slices.Contains(c.heard, other)
		if other != c && (clocksAreRight || givenUp) && !b.YieldsTo(a) {
			c.Fatalf("seed %d: %+v was chosen last, and %+v goes on", seed, a, b)
		}
		if clocksAreRight && givenUp && a.YieldsTo(b) {
			c.Fatalf("seed %d: %+v was chosen over %+v, and halts", seed, a, b)
		}
		if slices.ContainsFunc(groups[:i], func(third *claimant) bool { return !third.claim().YieldsTo(b) && !b.YieldsTo(third.claim()) }) {
			c.Fatalf("seed %d: %+v and another both go on", seed, b)
		}
	}
}
