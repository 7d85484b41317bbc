package api

import (
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// checkFleet takes the largest owners, in order.
func checkFleet(fleet client.Fleet, owners []ownerActivity, load dispatch.Load) client.Finding {
	switch {
	case fleet.Owners < quorum.Full:
		return finding(client.Warning, "fleet", "a quorum may need %d owners, and %d have agents at work: invite more", quorum.Full, fleet.Owners)
	case len(owners) > 0 && holdsFleetBack(owners[0].Slots, fleet.Slots, load):
		return finding(client.Warning, "fleet", "only %.0f%% of the slots are busy, because each owner has one vote on a shard: %q has %d of the %d slots, "+
			"and the other %d must confirm all its answers. Invite more machines of other owners. If different people control its machines, "+
			"give each of them an invitation of their own, and have those machines leave and join again",
			100*load.BusyShare, owners[0].Name, owners[0].Slots, fleet.Slots, fleet.Slots-owners[0].Slots)
	}
	return finding(client.Fine, "fleet", "%d of %d workers are connected, from %d owners", fleet.Connected, fleet.Enrolled, fleet.Owners)
}

// holdsFleetBack reports whether work waits beside an owner's idle slots. Each of the others' slots can confirm one of its own at best.
func holdsFleetBack(own, all int, load dispatch.Load) bool {
	mostBusy := quorum.Trusted * float64(all-own) / float64(max(all, 1))
	return mostBusy < fullyBusy && load.BusyShare < fullyBusy && load.HasWorkLeft && !load.ShortOfVotes
}
