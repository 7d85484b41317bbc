package replay_test

import (
	"errors"
	"testing"

	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/replay"
)

func TestExportsCompareWhateverTheirLeastLevels(t *testing.T) {
	const shards, forgedShard = 203, 77
	honest, forged := newJob(shards, nil), newJob(shards, nudge, forgedShard)
	levels := []reduce.LeastLevel{0, 1, 3, 7, reduce.MaxLeastLevel}
	for _, ours := range levels {
		for _, theirs := range levels {
			export := honest.At(t, ours).Open(t)
			if err := replay.Compare(export, honest.At(t, theirs).Open(t)); err != nil {
				t.Errorf("at levels %d and %d: %v", ours, theirs, err)
			}
			level := uint8(min(max(ours, theirs), 7))
			want := reduce.Block{Start: forgedShard >> level << level, Level: level}
			err := replay.Compare(export, forged.At(t, theirs).Open(t))
			if mismatch, ok := errors.AsType[*replay.Mismatch](err); !ok || mismatch.Subtree.Block != want {
				t.Errorf("at levels %d and %d: got %v, want a mismatch in %v", ours, theirs, err, want)
			}
		}
	}
}
