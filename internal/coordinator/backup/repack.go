package backup

import (
	"context"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// repack makes the packs that no source has from earlier ones. When a job is deleted, the chunks
// that others still need move to a new pack. A source from before then has them in the old one.
func (in *intake) repack(ctx context.Context, l *ledger.Ledger, sources []*source) error {
	recipes := l.RecipesFor(in.lasting)
	if recipes == nil {
		return nil
	}
	for _, s := range sources {
		s.EachSoundRecord(recipes.Learn)
	}
	isOfUse := func(name objects.Name) bool { return recipes.Uses(ledger.ObjectName(name)) }
	take := func(earlier objects.Name, data []byte) error {
		for pack := range recipes.Cut(ledger.ObjectName(earlier), data) {
			if err := in.takeAlike(ctx, objects.NameOf(0, pack), pack); err != nil {
				return err
			}
		}
		return nil
	}
	for _, s := range sources {
		if err := s.eachObject(ctx, isOfUse, take); err != nil {
			return err
		}
	}
	return nil
}
