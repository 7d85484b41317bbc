package timeline

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// Groups are restored from backups of any age, and get new epochs, with no node to tell them of each other.
func TestOfTwoGroupsOneHaltsAndNeverTheOneThatWasJustChosenOverTheOther(t *testing.T) {
	for seed := range uint64(500) {
		dice := rand.New(rand.NewPCG(seed, 0))
		after := func(epoch uint64) uint64 { return After(epoch, binary.BigEndian.AppendUint64(nil, dice.Uint64())) }
		groups := []Claim{{Timeline: Timeline{Epoch: 7, First: 7}}}
		type backup struct {
			Claim
			group int
		}
		backups := []backup{{groups[0], 0}}
		for range 12 {
			chosen, over := dice.IntN(len(groups)), dice.IntN(len(groups))
			switch c := &groups[chosen]; {
			case dice.IntN(3) == 0:
				from := backups[dice.IntN(len(backups))]
				isCurrent := from.Epoch == groups[from.group].Epoch
				from.Epoch, from.GivenUp = after(from.Epoch), append(slices.Clip(from.GivenUp), from.Epoch)
				if groups, chosen, over = append(groups, from.Claim), len(groups), len(groups); isCurrent {
					over = from.group
				}
			case chosen == over:
				c.Epoch, c.GivenUp = after(c.Epoch), append(slices.Clip(c.GivenUp), c.Epoch)
			default:
				c.Epoch, c.GivenUp = after(max(c.Epoch, groups[over].Epoch)), append(slices.Clip(c.GivenUp), c.Epoch, groups[over].Epoch)
			}
			backups = append(backups, backup{groups[chosen], chosen})
			if a, b := groups[chosen], groups[over]; chosen != over && a.YieldsTo(b) {
				t.Fatalf("seed %d: %+v was chosen over %+v, and halts", seed, a, b)
			}
			for i, a := range groups {
				for _, b := range groups[:i] {
					if !a.YieldsTo(b) && !b.YieldsTo(a) {
						t.Fatalf("seed %d: %+v and %+v both go on", seed, a, b)
					}
				}
			}
		}
	}
}

func TestASecondFoundingHaltsNoPool(t *testing.T) {
	first, second := Claim{Timeline: Timeline{Epoch: 7, First: 7}}, Claim{Timeline: Timeline{Epoch: 900, First: 900}}
	if first.YieldsTo(second) || second.YieldsTo(first) {
		t.Error("one halts")
	}
}

// Releases up to 0.7.0 have not noted the epoch that a restore replaced.
func TestAPoolThatNobodyHasChosenHaltsNoRestore(t *testing.T) {
	for _, first := range []uint64{7, 0} {
		founded, restored := Claim{Timeline: Timeline{Epoch: 7, First: first}}, Claim{Timeline: Timeline{Epoch: After(7, nil), First: first}}
		if !founded.YieldsTo(restored) || restored.YieldsTo(founded) {
			t.Errorf("%+v and %+v", founded, restored)
		}
	}
}
