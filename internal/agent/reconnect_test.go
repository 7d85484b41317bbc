package agent

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestHelloProvesTheKeyAndShowsTheInvitationOnlyUntilWelcomed(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		first, secretHash := w.welcome(), sha256.Sum256([]byte("secret"))
		if h := first.hello; !ed25519.Verify(h.PublicKey, wire.ChallengeText([]byte("challenge")), h.Signature) || !h.InvitationProof.Admits(secretHash[:], h.PublicKey) {
			w.Fatalf("the first Hello is %v", h)
		}
		first.close()
		if h := w.challenge().hello; h.InvitationProof != nil || h.Instance != first.hello.Instance {
			w.Fatalf("the second Hello is %v", h)
		}
	})
}

func TestTheFormerProofIsShownOnlyToAPoolThatHasForgottenTheKey(t *testing.T) {
	inBubble(t, func(w *world) {
		former := &wire.InvitationProof{Id: []byte("office")}
		w.start(func(c *Config) { c.Invitation, c.FormerProof = nil, former })
		first := w.challenge()
		first.tell(&wire.ToAgent{Refusal: &wire.Refusal{Reason: wire.Refusal_REASON_NOT_INVITED, RetryAfterMs: 1}})
		second := w.welcome()
		second.close()
		if third := w.challenge(); first.hello.InvitationProof != nil || string(second.hello.InvitationProof.GetId()) != "office" || third.hello.InvitationProof != nil {
			w.Fatalf("the Hellos are %v, %v and %v", first.hello, second.hello, third.hello)
		}
	})
}

func TestLostGatewayCostsAMomentAndNoWork(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		first, l := w.welcome(), leaseOf(0, 3)
		first.lease(l)
		w.pass(provenAfter)
		first.die()
		lost := time.Now()
		second := w.welcome()
		if away := time.Since(lost); away > firstRetry || second.gateway == first.gateway || len(second.hello.Held) != 1 {
			w.Fatalf("moved from %s to %s after %v, holding %v", first.gateway, second.gateway, away, second.hello.Held)
		}
		w.pass(8*shardTime - provenAfter - time.Since(lost))
		second.wantAnswers(l)
	})
}

func TestEachGatewayInTurnIsLostInAMoment(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p := w.welcome()
		for range 10 {
			w.pass(provenAfter)
			p.die()
			lost := time.Now()
			if p = w.welcome(); time.Since(lost) > firstRetry {
				w.Fatalf("reached %s after %v", p.gateway, time.Since(lost))
			}
		}
	})
}

func TestAnAgentStaysWithAGatewayThatOnlyHungUp(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		first := w.welcome()
		w.pass(provenAfter)
		first.close()
		if second := w.welcome(); second.gateway != first.gateway {
			w.Fatalf("moved from %s to %s", first.gateway, second.gateway)
		}
	})
}

// silenceUntilNext has a gateway promise a heartbeat each second, and freeze after a time. It returns how long the agent stayed.
func (w *world) silenceUntilNext(p *pipe, after time.Duration) (next *pipe, stayed time.Duration) {
	p.tell(&wire.ToAgent{
		Welcome: &wire.Welcome{HeartbeatMs: uint32(heartbeat.Milliseconds()), BusyHeartbeatMs: 1000},
		Jobs:    []*wire.Job{{Id: testJob, Contract: testContract.Encode()}},
	})
	for range after / time.Second {
		w.pass(time.Second)
		p.tell(new(wire.ToAgent))
	}
	froze := time.Now()
	next = w.challenge()
	return next, time.Since(froze)
}

func TestAnAgentWithAJobSoonLeavesAFrozenGateway(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p := w.challenge()
		for range 3 {
			next, stayed := w.silenceUntilNext(p, time.Minute)
			if stayed < 3*time.Second || stayed > 3*time.Second+firstRetry || next.gateway == p.gateway {
				w.Fatalf("moved from %s to %s after %v", p.gateway, next.gateway, stayed)
			}
			p = next
		}
	})
}

func TestAnAgentOnALinkThatKeepsGoingSilentGrowsPatient(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p, stayed := w.challenge(), time.Duration(0)
		for range 1 + maxEarlySilences {
			p, stayed = w.silenceUntilNext(p, time.Second)
		}
		if stayed < 30*time.Second {
			w.Fatalf("it still leaves after %v", stayed)
		}
	})
}

func TestWorkGoesOnThroughAnOutage(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p, first, second := w.welcome(), leaseOf(0, 1), leaseOf(2, 0)
		p.lease(first, second)
		w.locked(func() { w.down = true })
		p.close()
		w.pass(24 * time.Hour)
		w.wantRan(0, 1, 2)

		w.locked(func() { w.down = false })
		back := time.Now()
		p = w.challenge()
		if len(p.hello.Held) != 2 || time.Since(back) > longestRetry {
			w.Fatalf("came back after %v, holding %v", time.Since(back), p.hello.Held)
		}
		p.welcome()
		p.wantAnswers(first, second)
	})
}

func TestHeartbeatsAndSilence(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p := w.welcome()
		w.pass(wire.MissedHeartbeats*heartbeat - time.Second)
		if len(p.up) != wire.MissedHeartbeats-1 || len(w.dials) != 0 {
			w.Fatalf("sent %d heartbeats, and dialled %d times", len(p.up), len(w.dials))
		}
		w.pass(time.Second + firstRetry)
		if len(w.dials) != 1 || (<-w.dials).gateway == p.gateway {
			w.Fatal("stayed with a silent gateway")
		}
	})
}

// A gateway that answers and then fails must not bring a fleet back at full rate.
func TestWaitsGrowEvenIfEachConnectionStartsWell(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		const attempts = 20
		for range attempts {
			w.welcome().close()
		}
		w.stop()
		distinct := map[time.Duration]bool{}
		for i := 1; i < attempts; i++ {
			wait, least := w.dialled[i].at.Sub(w.dialled[i-1].at), min(firstRetry<<i>>2, longestRetry/2)
			distinct[wait] = true
			if i > 1 && wait < least || wait > longestRetry || w.dialled[i].gateway == w.dialled[i-1].gateway {
				w.Errorf("attempt %d went from %s to %s after %v", i, w.dialled[i-1].gateway, w.dialled[i].gateway, wait)
			}
		}
		if len(distinct) < attempts/2 {
			w.Errorf("the waits have no spread: %v", distinct)
		}
	})
}

func TestRefusalIsReportedAndWaitedOut(t *testing.T) {
	for refusal, least := range map[*wire.Refusal]time.Duration{
		{Reason: wire.Refusal_REASON_TOO_OLD}:                     refusedRetry,
		{Reason: wire.Refusal_REASON_CLONE, RetryAfterMs: 60_000}: time.Minute,
	} {
		inBubble(t, func(w *world) {
			links := make(chan Link, 10)
			w.start(func(c *Config) { c.OnLink = func(link Link) { links <- link } })
			w.challenge().tell(&wire.ToAgent{Refusal: refusal})
			refused := time.Now()
			if got, ok := errors.AsType[*Refusal]((<-links).Err); !ok || got.Reason != refusal.Reason {
				w.Fatalf("reported %v", got)
			}
			if w.challenge(); time.Since(refused) < least || time.Since(refused) > 2*least {
				w.Fatalf("came back %v after %v", time.Since(refused), refusal)
			}
		})
	}
}

func TestAMemberGoesOnAtOnceWithoutAnInvitationThatIsRefused(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start(func(c *Config) { c.Member = true })
		began := time.Now()
		w.challenge().tell(&wire.ToAgent{Refusal: &wire.Refusal{Reason: wire.Refusal_REASON_NOT_INVITED}})
		if proof := w.challenge().hello.InvitationProof; proof != nil || time.Since(began) > time.Second {
			w.Fatalf("after %v it shows %v", time.Since(began), proof)
		}
	})
}

// On a full network no attempt is refused. Each goes silent, and has added to the load.
func TestAnAgentRestsWhileAllItsAttemptsTimeOut(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		for range 8 {
			w.challenge()
		}
		last := time.Now()
		p := w.challenge()
		if gap := time.Since(last); gap < longestRest || gap > patience+2*longestRest+longestRetry {
			w.Fatalf("it tries every %v", gap)
		}
		if _, stayed := w.silenceUntilNext(p, time.Hour); stayed > 3*time.Second+firstRetry {
			w.Fatalf("after a steady connection it still took %v to move", stayed)
		}
	})
}
