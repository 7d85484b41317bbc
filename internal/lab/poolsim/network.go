package poolsim

import (
	"bytes"
	"errors"
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A network carries messages between coordinators. It is worse than TCP: it also
// repeats and reorders them.
type network struct {
	latency time.Duration // one way, at best
	// cuts counts the faults that stop each way between two names.
	cuts map[route]int
	// storms counts the spells of loss and delay that are under way.
	storms int
}

type route struct{ from, to string }

func (s *sim) open(from, to string) bool { return s.net.cuts[route{from, to}] == 0 }

func (s *sim) delay() time.Duration {
	delay := s.net.latency + s.upTo(s.net.latency/4)
	if s.net.storms > 0 && s.chance(0.2) {
		delay += s.upTo(pick(&s.world, 20*time.Millisecond, 200*time.Millisecond, 3*time.Second))
	}
	return delay
}

func (s *sim) send(from *process, address string, m replica.Message) {
	from.watch.checkSynced(m.Raft)
	stormy := s.net.storms > 0
	to := s.byAddress[address]
	if !from.running() || to.process == nil || !s.open(from.name, to.name) || stormy && s.chance(0.15) {
		return
	}
	sentAt := s.now
	deliver := func() {
		if p := to.process; p != nil {
			p.do(func() {
				if m.Raft != nil {
					p.watch.heard(from.name, sentAt)
				}
				p.node.Step(m)
			})
		}
	}
	s.after(s.delay()+from.lag+to.lag, deliver)
	if stormy && s.chance(0.05) {
		s.after(s.delay()+from.lag+to.lag, deliver)
	}
}

var errBroken = errors.New("the connection broke")

// sendSnapshot takes its time, and may break off anywhere.
func (s *sim) sendSnapshot(from *process, address string, snapshot *replica.Snapshot) {
	to := s.byAddress[address]
	from.after(s.delay()+s.upTo(pick(&s.world, time.Millisecond, 300*time.Millisecond)), func() {
		var stream bytes.Buffer
		err := snapshot.Stream(&stream)
		if err == nil && s.net.storms > 0 && s.chance(0.3) {
			stream.Truncate(s.rand.IntN(stream.Len()))
		}
		if p := to.process; err == nil && p != nil && p.awake() && s.open(from.name, to.name) && s.open(to.name, from.name) {
			if err = p.node.ReceiveSnapshot(&stream); err == nil {
				s.count("snapshot")
			}
			p.checkPower()
		} else if err == nil {
			err = errBroken
		}
		from.after(s.delay(), func() { snapshot.Finish(err) })
	})
}
