package backup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// fillGaps takes what a draft's store has lost from the other sources, and makes its ledger do without the rest.
func (r *restoration) fillGaps(draft replica.Draft) (harm ledger.Harm, err error) {
	var donors []func(visit func(key, value []byte))
	for _, s := range r.ledgers {
		if len(draft.Gaps) > 0 && s.IsTwinOf(r.newest.Store) {
			if draft.Gaps, err = fillFromTwin(draft, s); err != nil {
				return harm, err
			}
		} else if s != r.newest.Store && !slices.Contains(r.newest.Parted, s) {
			donors = append(donors, s.EachSoundRecord)
		}
	}
	if len(draft.Gaps) == 0 {
		return harm, nil
	}
	if harm, err = ledger.Salvage(draft, draft.Gaps, donors); err != nil {
		return harm, fmt.Errorf("%w (%w)", err, draft.Damage)
	}
	return harm, nil
}

// fillFromTwin returns the gaps that both stores have.
func fillFromTwin(draft replica.Draft, twin *replica.Source) (left keyvalue.Gaps, err error) {
	failed := draft.Change(func(store replica.Writer) {
		gaps := ledger.WidenGaps(draft.Gaps, store)
		err = twin.Records(func(key, value []byte) error {
			if gaps.Have(key) {
				store.Set(key, value)
			}
			return nil
		}, func(gap keyvalue.Gap, _ error) error {
			left = append(left, gaps.Within(gap)...)
			return nil
		})
	})
	return left, cmp.Or(failed, err)
}
