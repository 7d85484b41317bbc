package coordinator

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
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
	// hello is kept until the session has a worker.
	hello   *wire.Hello
	worker  *ledger.Worker
	voteKey *wire.VoteKey
	pending *wire.ToAgent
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

func (r *reign) sessionOf(worker ledger.WorkerID) *session {
	if int(worker) >= len(r.sessions) {
		return nil
	}
	return r.sessions[worker]
}

func (r *reign) handle(l *Link, event *wire.Event, findings []finding) {
	if event.Attach != nil && l.sessions[event.Session] == nil {
		s := &session{link: l, id: event.Session, instance: event.Attach.Instance, hello: event.Attach, window: firstWindow}
		l.sessions[s.id] = s
		s.version = strings.Clone(s.hello.Version)
		r.admit(s)
	}
	s := l.sessions[event.Session]
	switch {
	case s == nil:
		return
	case s.worker != nil:
		r.hear(s, event, findings)
	case event.Capacity != nil:
		s.hello.Capacity = event.Capacity
	}
	if event.Detach {
		r.detach(s)
	}
}

func (r *reign) hear(s *session, event *wire.Event, findings []finding) {
	now := r.config.Uptime()
	for i, answer := range event.Answers {
		if i%prefetch.Batch == 0 {
			r.prefetchAnswers(event.Answers[i:])
		}
		if r.takeAnswer(now, s, answer, findings[i]); s.ended {
			return
		}
	}
	if event.Capacity != nil {
		r.dispatcher.SetCapacity(now, s.worker.ID(), poolCapacity(event.Capacity))
	}
	for _, piece := range event.Pieces {
		r.takePiece(now, s, piece)
	}
	for _, progress := range event.Progress {
		block := progress.GetBlock()
		r.dispatcher.Progress(now, s.worker.ID(), block.GetJob(), poolSpan(block), float64(progress.GetRunSeconds()), progress.GetLoading())
	}
	for _, block := range event.Released {
		r.giveUpValue(s, block)
		r.dispatcher.Release(now, s.worker.ID(), block.GetJob(), poolSpan(block))
	}
}

func poolCapacity(capacity *wire.Capacity) dispatch.Capacity {
	return dispatch.Capacity{
		Slots: int(min(capacity.GetSlots(), wire.MaxSlots)), MemoryBytes: capacity.GetMemoryBytes(), DiskBytes: capacity.GetDiskBytes(),
	}
}

func (r *reign) admit(s *session) {
	if s.hello.Protocol < wire.OldestProtocol {
		r.refuse(s, wire.Refusal_REASON_TOO_OLD,
			fmt.Sprintf("this agent speaks protocol %d, and the pool needs %d: upgrade it", s.hello.Protocol, wire.OldestProtocol))
		return
	}
	w, invitation := r.ledger.WorkerByKey(s.hello.PublicKey), r.invitationOf(s.hello)
	// Strangers are turned away here, so that they cannot fill the log.
	var refusal error
	switch date := r.config.Date().Unix(); {
	case w == nil && s.hello.InvitationProof == nil:
		refusal = errors.New("the pool does not know this machine, perhaps since it was restored from a backup" + joinAgain)
	case w == nil:
		if err := ledger.CheckInvitation(invitation, date); err != nil {
			refusal = fmt.Errorf("%w%s", err, joinAgain)
		}
	case w.Banned() || !w.IsInvitedToGroup(invitation):
		r.attach(s, w)
		return
	default:
		refusal = w.CheckGroupInvitation(invitation, date)
	}
	if refusal != nil {
		r.refuse(s, wire.Refusal_REASON_NOT_INVITED, refusal.Error())
		return
	}
	enrol := &schema.Enrol{PublicKey: s.hello.PublicKey, InvitationHash: invitation.Hash, Name: s.hello.Name}
	r.Propose(&schema.Command{Op: &schema.Command_Enrol{Enrol: enrol}}, func(outcome ledger.Outcome) {
		switch {
		case r.over() || s.ended:
		case outcome.Err == nil:
			r.attach(s, r.ledger.Worker(outcome.Worker))
		case errors.As(outcome.Err, new(ledger.Refusal)):
			r.refuse(s, wire.Refusal_REASON_NOT_INVITED, outcome.Err.Error())
		default:
			r.refuse(s, wire.Refusal_REASON_BUSY, outcome.Err.Error())
		}
	})
}

func (r *reign) attach(s *session, w *ledger.Worker) {
	if r.refuseIfTooOld(s) {
		return
	}
	s.voteKey = wire.DeriveVoteKey(r.ledger.Pool().Secret, s.hello.PublicKey)
	var encryptedKey []byte
	var err error
	if request := s.hello.KeyRequest; request != nil {
		encryptedKey, err = s.voteKey.Encrypt(s.hello.PublicKey, request)
	}
	switch old := r.sessionOf(w.ID()); {
	case err != nil:
		r.refuse(s, wire.Refusal_REASON_UNPROVEN, err.Error())
		return
	case w.Banned():
		r.refuse(s, wire.Refusal_REASON_BANNED, bannedMessage)
		return
	case old != nil && old.instance != s.instance:
		// The first keeps its place, so two copies never knock each other off.
		r.refuse(s, wire.Refusal_REASON_CLONE, cloneMessage)
		return
	case old != nil:
		old.worker = nil // its leases pass to the new connection
		r.refuse(old, wire.Refusal_REASON_BUSY, "this agent has connected again")
	}

	if missing := int(w.ID()) + 1 - len(r.sessions); missing > 0 {
		r.sessions = append(r.sessions, make([]*session, missing)...)
	}
	hello := s.hello
	r.sessions[w.ID()], s.worker, s.hello = s, w, nil
	s.link.references.change(func() { s.link.references.keys[s.id] = s.voteKey })
	r.welcome(s)
	s.frame().Welcome.VoteKey = encryptedKey

	held := make([]dispatch.Lease, len(hello.Held))
	for i, lease := range hello.Held {
		held[i] = poolLease(lease)
	}
	// Copies, since these outlive the frame that they came in.
	presence := dispatch.Presence{
		Capacity: poolCapacity(hello.Capacity), Platform: strings.Clone(hello.Platform), Version: s.version,
		Maker: hello.Maker, Cached: hello.Cached,
	}
	r.dispatcher.Attach(r.config.Uptime(), w, presence, held)
	r.resumeUpload(s)
}

func (r *reign) welcome(s *session) {
	w, frame := s.worker, s.frame()
	frame.Welcome = &wire.Welcome{
		VoteKey: frame.Welcome.GetVoteKey(), // that of one which is yet to be sent
		Worker:  uint32(w.ID()), Owner: w.OwnerName(), Standing: string(r.ledger.Standing(w)),
		ConfirmedShards: w.ConfirmedShards(), HeartbeatMs: uint32(r.heartbeat().Milliseconds()),
	}
}

func (r *reign) refuse(s *session, reason wire.Refusal_Reason, message string) {
	s.pending = nil // a refusal ends the connection, so nothing may follow it in its frame
	s.frame().Refusal = &wire.Refusal{Reason: reason, Message: message, RetryAfterMs: uint32(retryAfter.Milliseconds())}
	r.detach(s)
}

func (r *reign) detach(s *session) {
	s.ended = true
	delete(s.link.sessions, s.id)
	s.link.references.change(func() { delete(s.link.references.keys, s.id) })
	if s.worker != nil {
		r.dispatcher.Detach(r.config.Uptime(), s.worker.ID())
		r.sessions[s.worker.ID()], s.worker = nil, nil
	}
}
