package coordinator

import (
	"cmp"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	bannedMessage = "the pool's operator has banned this machine"
	joinAgain     = ": ask the operator for a new invitation, and run `tidepool join` with that"
	cloneMessage  = "another running agent has this machine's identity. If its disk was cloned, " +
		"run `tidepool leave` on the copy and join again with an invitation"
	// retryAfter is how long an agent waits when the pool can take neither it nor its answer now.
	retryAfter = 2 * time.Second
)

// A session is one agent's connection to a gateway.
type session struct {
	link     *Link
	id       uint64
	instance uint64
	version  string
	// hello and handover are kept until the session has a worker.
	hello    *wire.Hello
	handover *handover
	worker   *ledger.Worker
	voteKey  *wire.VoteKey
	pending  *wire.ToAgent
	// window is how much of a value it is asked for at once.
	window uint64
	ended  bool
}

// frame returns what will next be sent to the agent.
func (s *session) frame() *wire.ToAgent {
	if s.pending == nil {
		d := new(struct { // one allocation for the usual frame
			wire.Delivery
			frame  wire.ToAgent
			acks   [1]*wire.Ack
			leases [1]*wire.Lease
		})
		d.Session, d.Frame, d.frame.Acks, d.frame.Leases = s.id, &d.frame, d.acks[:0], d.leases[:0]
		batch := s.link.frame()
		s.pending, batch.Deliveries = d.Frame, append(batch.Deliveries, &d.Delivery)
		s.link.spoken = append(s.link.spoken, s)
	}
	return s.pending
}

// A sessionTable has the sessions that a leader has admitted. It knows nothing of votes or values.
type sessionTable struct {
	*tenure
	sessions []*session // by worker id
	onAttach func(*session)
	// lastBans has, for each group, the log index at which a machine that may run its jobs was last banned.
	// It follows from the workers' records, so every leader gives the same secrets.
	lastBans map[string]uint64
}

func newSessionTable(t *tenure, onAttach func(*session)) sessionTable {
	table := sessionTable{tenure: t, onAttach: onAttach, lastBans: map[string]uint64{}}
	for _, w := range t.ledger.NotableWorkers() {
		table.noteBan(w)
	}
	return table
}

// applyToSessions is for a command that the ledger has carried out.
func (t *sessionTable) applyToSessions(outcome ledger.Outcome) {
	switch {
	case outcome.Repeated:
	case outcome.Dismissed && !outcome.Left:
		t.shutOut(t.ledger.Worker(outcome.Worker))
	case outcome.Left:
		// If the machine that left was a copy, the first one connects again, and so comes back.
		if s := t.sessionOf(outcome.Worker); s != nil {
			t.refuse(s, wire.Refusal_REASON_BUSY, "a copy of this machine has left the pool")
		}
	case outcome.Confirmed:
		// The dispatcher learns a machine's group as it attaches.
		if s := t.sessionOf(outcome.Worker); s != nil {
			t.refuse(s, wire.Refusal_REASON_BUSY, "an operator has confirmed this machine, so it connects again")
		}
	case outcome.Halted:
		for _, s := range t.sessions {
			if s != nil {
				t.refuseIfHalted(s)
			}
		}
	case outcome.AgentTerms:
		for _, s := range t.sessions {
			if s != nil && (outcome.OnlyOwner == nil || *outcome.OnlyOwner == s.worker.Owner()) && !t.refuseIfTooOld(s) {
				t.welcome(s)
			}
		}
	}
}

func (t *sessionTable) sessionOf(worker ledger.WorkerID) *session {
	if int(worker) >= len(t.sessions) {
		return nil
	}
	return t.sessions[worker]
}

func poolCapacity(capacity *wire.Capacity) dispatch.Capacity {
	return dispatch.Capacity{
		Slots: int(min(capacity.GetSlots(), wire.MaxSlots)), MemoryBytes: capacity.GetMemoryBytes(), DiskBytes: capacity.GetDiskBytes(),
		ContractVersion: int(capacity.GetContractVersion()), TermsDigest: capacity.GetTermsDigest(), Resting: strings.Clone(capacity.GetResting()),
	}
}

func (t *sessionTable) welcome(s *session) {
	w, frame, office := s.worker, s.frame(), t.ledger.OfficeOf(s.worker)
	frame.Welcome = &wire.Welcome{
		VoteKey: frame.Welcome.GetVoteKey(), // that of one which is yet to be sent
		Worker:  w.Number(), Owner: w.OwnerName(), Standing: string(t.ledger.Standing(w)),
		ConfirmedShards: w.ConfirmedShards(), HeartbeatMs: cmp.Or(t.ledger.Pool().HeartbeatMs, uint32(DefaultHeartbeat.Milliseconds())),
		BusyHeartbeatMs: t.busyHeartbeatMs(), OfficeTerms: office.GetTerms(), OfficeTermsLatest: t.ledger.HasLatestTerms(office),
	}
}

// busyHeartbeatMs keeps a huge fleet's heartbeats from being thirty times its votes. Its leases are long, so it can wait longer to leave a frozen gateway.
func (t *sessionTable) busyHeartbeatMs() uint32 {
	const agentsPerSecond, second = 40_000, 1000
	agents := 0
	for _, l := range t.links {
		agents += len(l.sessions)
	}
	return uint32(agents / agentsPerSecond * second)
}

func (t *sessionTable) refuse(s *session, reason wire.Refusal_Reason, message string) {
	s.pending = nil // a refusal ends the connection, so nothing may follow it in its frame
	s.frame().Refusal = &wire.Refusal{Reason: reason, Message: message, RetryAfterMs: uint32(retryAfter.Milliseconds())}
	t.detach(s)
}

func (t *sessionTable) detach(s *session) {
	s.ended = true
	delete(s.link.sessions, s.id)
	s.link.references.change(func() { delete(s.link.references.keys, s.id) })
	if s.worker != nil {
		t.dispatcher.Detach(t.config.Uptime(), s.worker.ID())
		t.sessions[s.worker.ID()], s.worker = nil, nil
	}
}
