package volunteer

import (
	"bytes"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestAnEarlierReleasesMemberLearnsItsPoolsMark(t *testing.T) {
	tier.Long(t)
	operator := pooltest.Client(t, pooltest.Start(t, launch.Options{Coordinators: 1}).Operator)
	invite := must(pki.ParseInvite(must(operator.Invite(t.Context(), client.NewInvitation{Owner: "library"})).Word))
	home := runMember(t, invite, func(home Home) {
		must(home.Join(t.Context(), invite, sameTerms))
		must(0, home.editMembership(func(m *membership) { m.Pool = nil }))
	})
	pooltest.Eventually(t, "it had the mark", func() bool { return bytes.Equal(must(home.membership()).Pool, invite.PoolMark()) })
}
