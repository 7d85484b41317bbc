package coordinator

import (
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// lastBans has, for each group, the log index at which a machine that may run its jobs was last banned.
// It follows from the workers' records, so every leader gives the same secrets.
type lastBans map[string]uint64

func lastBansOf(workers []*ledger.Worker) lastBans {
	bans := lastBans{}
	for _, w := range workers {
		bans.note(w)
	}
	return bans
}

func (b lastBans) note(w *ledger.Worker) {
	for _, group := range []string{"", w.Group()} { // any machine may run the jobs of no group
		b[group] = max(b[group], w.BannedAt())
	}
}

func (r *reign) cacheSecret(group string) wire.CacheSecret {
	return wire.DeriveCacheSecret(r.ledger.Pool().Secret, group, r.lastBans[group])
}

// shutOut ends a banned machine's session, and replaces the cache secrets that it may know.
func (r *reign) shutOut(w *ledger.Worker) {
	if s := r.sessionOf(w.ID()); s != nil {
		r.refuse(s, wire.Refusal_REASON_BANNED, bannedMessage)
	}
	r.lastBans.note(w)
	for _, l := range r.links {
		for _, id := range slices.Sorted(maps.Keys(l.announced)) {
			if j := r.ledger.Job(id); j.Order().Group == "" || j.Order().Group == w.Group() {
				delete(l.announced, id)
				l.announce(j)
			}
		}
	}
}
