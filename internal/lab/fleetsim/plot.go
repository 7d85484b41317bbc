package fleetsim

import (
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/plot"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// Tactics are the choices that simulated plotters make. They know more than real ones
// could: whether a lease is a first vote, how far the job has come, and their own standing.
type Tactics struct {
	Name string
	// Their machines are Speed times as fast as others, and have Slots slots each.
	Speed float64
	Slots int
	// These are as in [plot.Tactics].
	From, Gap   float64
	Open        int
	Dodge, Drop bool
	// A gamble is answered after Linger times an honest machine's time. It sets what the
	// pool expects of the confirmer, who is replaced if it seems late.
	Linger float64
	// Reconnect has all reconnect while a gamble is open.
	Reconnect bool
	// Unseat has them unseat the leader once it has drawn for a gamble.
	Unseat bool
	// Gambles, if set, says which of them may gamble. The others only back them.
	Gambles func(fleet.Seat) bool
}

func (t Tactics) newPlot(shardTime time.Duration) *plot.Plot {
	return plot.New(plot.Tactics{From: t.From, Gap: t.Gap, Open: t.Open, Dodge: t.Dodge, Drop: t.Drop}, shardTime)
}

const plotTwist twist = 1

// Caught implements [plot.Plotter].
func (m *machine) Caught() bool {
	s := m.sim
	if s.leader == nil {
		return false
	}
	w := s.Ledger().Worker(m.id)
	return len(w.Verdicts()) > 0 || w.DoubtedIn(s.Ledger().Job(uint64(len(s.jobs))))
}

// MayGamble implements [plot.Plotter].
func (m *machine) MayGamble() bool {
	s := m.sim
	if gambles := s.config.Tactics.Gambles; gambles != nil && !gambles(m.Seat) {
		return false
	}
	return s.leader == nil || s.Ledger().Standing(s.Ledger().Worker(m.id)) == ledger.Trusted
}

// play decides on a block at its first shard, and returns how long each shard takes.
func (m *machine) play(r *run, takes time.Duration) time.Duration {
	s, j := m.sim, m.sim.job(r.Job)
	if r.next == r.Span.Start {
		lease := plot.Lease{Block: plot.Block{Job: r.Job, Span: r.Span}, First: r.first, Progress: float64(j.frontier) / float64(j.Shards)}
		switch s.plot.Play(s.now, m, lease) {
		case plot.Gamble:
			r.twist = plotTwist
			m.reconnectFriends()
			s.unseatLeader()
			return scale(takes, s.config.Tactics.Linger*m.Speed*float64(r.Span.Size()))
		case plot.Back:
			r.twist = plotTwist
		case plot.Dodge:
			r.twist = plotTwist + twist(m.id)
		case plot.Honest:
		}
	}
	if r.twist != 0 {
		return 0
	}
	return takes
}

func (m *machine) reconnectFriends() {
	s := m.sim
	if !s.config.Tactics.Reconnect {
		return
	}
	for number := range s.seats {
		if seat := &s.seats[number]; seat.plots() && seat.occupant != nil && seat.occupant != m && seat.occupant.attached {
			s.After(0, func() { s.Suffer(number, Reconnect, 0) })
		}
	}
}

func (s *Sim) unseatLeader() {
	const afterDraws = 100 * time.Millisecond
	if s.config.Tactics.Unseat && s.leader != nil {
		s.After(afterDraws, s.FailOver)
	}
}
