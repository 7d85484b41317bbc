package coordinator

import (
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestAJobThatEndsWhileItsValuesComeIsNotAnnouncedAgain(t *testing.T) {
	t.Parallel()
	m := newMapsRig(t, 200, 1, 2, 3)
	var sender *holder
	m.until("a holder was asked for two values", func() bool {
		i := slices.IndexFunc(m.core.reign.held.holders, func(h *holder) bool { return h != nil && len(h.asked) > 1 })
		if i >= 0 {
			sender = m.core.reign.held.holders[i]
		}
		return i >= 0
	})
	m.do(&schema.Command{Op: &schema.Command_Cancel{Cancel: testJob}})
	m.pass(2 * holderReview)
	if len(m.link.announced) > 0 || len(sender.values) > 0 {
		t.Errorf("the gateway still knows %d jobs, and the holder has %d values", len(m.link.announced), len(sender.values))
	}
}
