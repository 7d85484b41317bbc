package replay

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/reduce"
)

// WithoutFiles returns the subtrees of a share that are left, and those whose kept files are not all sound in dir.
// A record says that a subtree has matched, but not that its files were written there.
func WithoutFiles(ctx context.Context, export *bundle.Export, share, left []bundle.Subtree, dir string) (lacking []bundle.Subtree, err error) {
	err = export.EachSubtree(func(i int, encoded []byte) error {
		subtree := export.Subtrees[i]
		value, err := reduce.Decode(export.Contract, subtree.Block, encoded)
		if err == nil && (slices.Contains(left, subtree) || slices.Contains(share, subtree) && !hasFiles(ctx, dir, subtree.Block, value)) {
			lacking = append(lacking, subtree)
		}
		return err
	})
	return lacking, err
}

func hasFiles(ctx context.Context, dir string, block reduce.Block, value *reduce.Value) bool {
	for name, table := range value.Outputs() {
		if want, isFiles := table.Digest(); isFiles {
			digests, err := inputs.KeptFolder(filepath.Join(dir, name)).DigestsWithout(value.FailedShards())(ctx, block.Start, block.End())
			if err != nil || contract.JoinAll(digests) != want {
				return false
			}
		}
	}
	return true
}
