package timeline

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func randomSecret(random *rand.Rand) []byte {
	return binary.BigEndian.AppendUint64(nil, random.Uint64())
}

// Each timeline forks from an earlier one, and has heard of some others.
func TestATimelineSupersedesAllThatItHasHeardOfAndNoTwoContinueEachOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	founded := Founding(randomSecret(random))
	all := []Timeline{{founded, founded}, {1_700_000_000, 1_700_000_000}, {1_800_000_000, 1_700_000_000}, {1_600_000_000, 0}}
	for range 300 {
		parent, heard := all[random.IntN(len(all))], all[random.IntN(len(all))]
		next := Timeline{After(max(parent.Epoch, heard.Epoch), randomSecret(random)), parent.First}
		if !next.Supersedes(parent.Epoch) || !next.Supersedes(heard.Epoch) || next.Epoch <= parent.Epoch {
			t.Fatalf("%+v after %+v and %+v", next, parent, heard)
		}
		all = append(all, next)
	}
	for i, a := range all {
		for k, b := range all {
			if mutual := a.Continues(b.Epoch) && b.Continues(a.Epoch); mutual != (i == k) || a.Epoch == a.First && a.Supersedes(b.Epoch) {
				t.Fatalf("%+v and %+v", a, b)
			}
		}
	}
}

func TestAClaimedEpochLeavesRoomBelowWhatJSONKeepsExactly(t *testing.T) {
	if left := Generation(1<<53) - Generation(After(MostClaimed, nil)); left < 1_000_000 {
		t.Errorf("%d generations are left", left)
	}
}

func TestAnEpochThatAnEarlierReleaseCountedUpSupersedesTheLast(t *testing.T) {
	restored := Timeline{After(1_700_000_000, nil), 1_700_000_000}
	counted := Timeline{restored.Epoch + 1, restored.First}
	if !counted.Continues(restored.Epoch) || restored.Continues(counted.Epoch) {
		t.Errorf("%+v does not follow %+v", counted, restored)
	}
}
