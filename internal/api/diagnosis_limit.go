package api

import (
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

// fullyBusy is the share of busy slots from which more machines would help. Some are always between two leases.
const fullyBusy = 0.8

// checkLimit says what keeps the pool from doing more. Something always does, so that is never a fault.
// The servers come before the fleet, since agents seem busy while they wait for those.
func checkLimit(load dispatch.Load, health *coordinator.Health, thinLinks []string) client.Finding {
	limit := func(format string, args ...any) client.Finding { return finding(client.Fine, "limit", format, args...) }
	switch busy, leader := 100*load.BusyShare, 100*load.LeaderShare; {
	case health.Full:
		return limit("disk: the coordinators' disks are full, so make room or delete jobs")
	case !load.HasJobs:
		return limit("no work: no job is running")
	case len(thinLinks) > 0:
		return limit("links: leases and votes take seconds between the leader and gateway %s, so give them more bandwidth", strings.Join(thinLinks, ", "))
	case load.Slots == 0:
		return limit("machines: none is at work")
	case load.ShortOfVotes:
		return limit("the leader's votes: the fleet could answer faster than the leader can count, so use longer shards or a faster leader")
	case health.KeepersBehind:
		return limit("keepers: large outputs wait to be added up, so add a keeper")
	case health.SealingBehind:
		return limit("coordinators: jobs wait for their outputs to be added up, so look for one whose processor, disk or link is slow")
	case load.BusyShare >= fullyBusy:
		return limit("machines: %.0f%% of the slots are busy, and the leader works %.0f%% of the time", busy, leader)
	case len(health.Hindrances) > 0:
		return limit("disk: %.0f%% of the slots are busy, and storage holds back %d of the running jobs", busy, len(health.Hindrances))
	case load.HasWorkLeft:
		return limit("machines: %.0f%% of the slots are busy, and the others do not suit the work that is left", busy)
	default:
		return limit("no work: the running jobs have shards for only %.0f%% of the slots", busy)
	}
}
