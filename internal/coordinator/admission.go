package coordinator

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/mod/semver"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func (t *sessionTable) admit(s *session) {
	if s.hello.Protocol < wire.OldestProtocol {
		t.refuse(s, wire.Refusal_REASON_TOO_OLD,
			fmt.Sprintf("this agent speaks protocol %d, and the pool needs %d: upgrade it", s.hello.Protocol, wire.OldestProtocol))
		return
	}
	if t.refuseIfHalted(s) {
		return
	}
	w, invitation := t.ledger.WorkerByKey(s.hello.PublicKey), t.invitationOf(s.hello)
	// Strangers are turned away here, so that they cannot fill the log.
	var refusal error
	switch date := t.Date().Unix(); {
	case s.hello.Farewell != nil:
		t.seeOff(s, w)
		return
	case w != nil && w.Left() && !w.Banned():
		t.proposeFor(s, &schema.Command{Op: &schema.Command_ComeBack{ComeBack: uint32(w.ID())}}, func(*ledger.Worker) { t.admit(s) })
		return
	case w == nil && s.hello.InvitationProof == nil:
		refusal = errors.New("the pool does not know this machine, perhaps since it was restored from a backup" + joinAgain)
	case w == nil:
		if err := ledger.CheckInvitation(invitation, date); err != nil {
			refusal = fmt.Errorf("%w%s", err, joinAgain)
		}
	case w.Banned() || !w.IsInvitedToGroup(invitation):
		t.attach(s, w)
		return
	default:
		refusal = w.CheckGroupInvitation(invitation, date)
	}
	if refusal != nil {
		t.refuse(s, wire.Refusal_REASON_NOT_INVITED, refusal.Error())
		return
	}
	if t.refuseIfTooOld(s) { // before it uses up the invitation
		return
	}
	enrol := &schema.Enrol{PublicKey: s.hello.PublicKey, InvitationHash: invitation.Hash, Name: s.hello.Name}
	t.proposeFor(s, &schema.Command{Op: &schema.Command_Enrol{Enrol: enrol}}, func(w *ledger.Worker) { t.attach(s, w) })
}

// seeOff is for a machine that runs `tidepool leave`. w is nil if the pool does not know it.
func (t *sessionTable) seeOff(s *session, w *ledger.Worker) {
	const left = "this machine has left the pool"
	switch farewell := s.hello.Farewell; {
	case w == nil:
		t.refuse(s, wire.Refusal_REASON_LEFT, left)
	case !farewell.IsFrom(w.PublicKey()):
		t.refuse(s, wire.Refusal_REASON_UNPROVEN, "the farewell is not the worker's")
	default:
		leave := &schema.Leave{Worker: uint32(w.ID()), UnixNanos: farewell.UnixNanos}
		t.proposeFor(s, &schema.Command{Op: &schema.Command_Leave{Leave: leave}}, func(*ledger.Worker) { t.refuse(s, wire.Refusal_REASON_LEFT, left) })
	}
}

// proposeFor logs a command about a session's worker, and refuses the session if that fails.
func (t *sessionTable) proposeFor(s *session, command *schema.Command, then func(*ledger.Worker)) {
	t.Propose(command, func(outcome ledger.Outcome) {
		switch {
		case t.over() || s.ended:
		case outcome.Err == nil:
			then(t.ledger.Worker(outcome.Worker))
		case errors.As(outcome.Err, new(ledger.Refusal)):
			t.refuse(s, wire.Refusal_REASON_NOT_INVITED, outcome.Err.Error())
		default:
			t.refuse(s, wire.Refusal_REASON_BUSY, outcome.Err.Error())
		}
	})
}

func (t *sessionTable) attach(s *session, w *ledger.Worker) {
	if t.refuseIfTooOld(s) {
		return
	}
	if strings.HasSuffix(s.hello.Platform, faultyEngine) {
		t.refuse(s, wire.Refusal_REASON_TOO_OLD, "this agent's engine miscompiles some kernels, so the pool asks for version 0.5.0 or later")
		return
	}
	h := s.handover
	if secret := t.ledger.Pool().Secret; !bytes.Equal(h.secret, secret) {
		h = newHandover(secret, s.hello)
	}
	s.voteKey, s.handover = h.key, nil
	switch old := t.sessionOf(w.ID()); {
	case h.err != nil:
		t.refuse(s, wire.Refusal_REASON_UNPROVEN, h.err.Error())
		return
	case w.Banned():
		t.refuse(s, wire.Refusal_REASON_BANNED, bannedMessage)
		return
	case old != nil && old.instance != s.instance:
		// The first keeps its place, so two copies never knock each other off.
		t.refuse(s, wire.Refusal_REASON_CLONE, cloneMessage)
		return
	case old != nil:
		old.worker = nil // its leases pass to the new connection
		t.refuse(old, wire.Refusal_REASON_BUSY, "this agent has connected again")
	}

	if missing := int(w.ID()) + 1 - len(t.sessions); missing > 0 {
		t.sessions = append(t.sessions, make([]*session, missing)...)
	}
	hello := s.hello
	t.sessions[w.ID()], s.worker, s.hello = s, w, nil
	s.link.references.change(func() { s.link.references.keys[s.id] = s.voteKey })
	t.welcome(s)
	s.frame().Welcome.VoteKey = h.encrypted

	held := make([]dispatch.Lease, len(hello.Held))
	for i, lease := range hello.Held {
		held[i] = poolLease(lease)
	}
	// Copies, since these outlive the frame that they came in.
	presence := dispatch.Presence{
		Capacity: poolCapacity(hello.Capacity), Platform: strings.Clone(hello.Platform), Version: s.version,
		Maker: hello.Maker, Cached: hello.Cached,
	}
	presence.Engine, presence.Engines = enginesOf(hello)
	t.dispatcher.Attach(t.config.Uptime(), w, presence, held)
	t.onAttach(s)
}

// faultyEngine ends the platform of an agent of 0.3.0 or 0.4.0 that was built without cgo, as for macOS.
// Such agents agree on wrong answers, so no number of their votes is evidence.
const faultyEngine = "/wazero-1.12"

// refuseIfTooOld takes an agent's word for its version. The rule protects volunteers
// from a flawed release, and the pool from its bugs, but a liar is stopped only by votes.
func (t *sessionTable) refuseIfTooOld(s *session) (refused bool) {
	oldest := t.ledger.Pool().OldestAgent
	if semver.Compare(s.version, oldest) >= 0 { // what is no version comes before all that are
		return false
	}
	t.refuse(s, wire.Refusal_REASON_TOO_OLD, fmt.Sprintf("the pool's operator asks for version %s or later", oldest))
	return true
}

// refuseIfHalted lets no machine read a job's files, since what the pool has lost may be its ban. The agent keeps its answers.
func (t *sessionTable) refuseIfHalted(s *session) (refused bool) {
	if refused = t.ledger.Pool().Halted != ""; refused {
		t.refuse(s, wire.Refusal_REASON_BUSY, "the pool has halted, and waits for its operator")
	}
	return refused
}

// invitationOf returns the invitation that an agent has proved that it holds, or nil.
func (t *sessionTable) invitationOf(hello *wire.Hello) *schema.Invitation {
	proof := hello.InvitationProof
	if invitation := t.ledger.InvitationByID(proof.GetId()); invitation != nil && proof.Admits(invitation.Hash, hello.PublicKey) {
		return invitation
	}
	return nil
}

func (t *sessionTable) noteBan(w *ledger.Worker) {
	for _, group := range []string{"", w.Group()} { // any machine may run the jobs of no group
		t.lastBans[group] = max(t.lastBans[group], w.BannedAt())
	}
}

func (t *sessionTable) cacheSecret(group string) wire.CacheSecret {
	return wire.DeriveCacheSecret(t.ledger.Pool().Secret, group, t.lastBans[group])
}

// shutOut ends a banned machine's session, and replaces the cache secrets that it may know.
func (t *sessionTable) shutOut(w *ledger.Worker) {
	if s := t.sessionOf(w.ID()); s != nil {
		t.refuse(s, wire.Refusal_REASON_BANNED, bannedMessage)
	}
	t.noteBan(w)
	for _, l := range t.links {
		for _, id := range slices.Sorted(maps.Keys(l.announced)) {
			if j := t.ledger.Job(id); j.Contract() == nil { // it has been deleted
				l.retire(id)
			} else if group := t.ledger.GroupOf(j); group == "" || group == w.Group() {
				l.announceAfresh(j)
			}
		}
	}
}
