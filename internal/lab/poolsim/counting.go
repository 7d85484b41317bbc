package poolsim

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

// counting is the plainest workload: numbered writes, and reads.
type counting struct {
	s                     *sim
	next                  uint64
	acknowledged, refused []uint64
	sinceHealing          int
}

func newCounting(s *sim) *counting {
	c := &counting{s: s}
	s.every(60*time.Millisecond, c.request)
	return c
}

func numberKey(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte("n"), number) }

func (c *counting) request() {
	p := c.s.leader()
	if p == nil || c.unfinished() == "" {
		return
	}
	p.do(func() {
		if c.s.chance(0.3) {
			p.watch.Read(func(error) {})
			return
		}
		for range 1 + c.s.rand.IntN(3) {
			c.write(p)
		}
	})
}

func (c *counting) write(p *process) {
	c.next++
	number := c.next
	p.watch.Propose(append(numberKey(number), make([]byte, c.s.rand.IntN(200))...), func(_ any, err error) {
		switch {
		case err == nil:
			c.s.count("write")
			c.acknowledged = append(c.acknowledged, number)
			if c.s.healed {
				c.sinceHealing++
			}
		case errors.Is(err, replica.ErrNotLeader):
			c.refused = append(c.refused, number)
		}
	})
}

func (c *counting) unfinished() string {
	if c.sinceHealing < 3 {
		return "no write is acknowledged"
	}
	return ""
}

func (c *counting) verify(p *process) {
	for _, number := range c.acknowledged {
		if _, stored := p.contents()[string(numberKey(number))]; !stored {
			c.s.violate("promise 2: %s lacks write %d, which was acknowledged", p.name, number)
		}
	}
	for _, number := range c.refused {
		if _, stored := p.contents()[string(numberKey(number))]; stored {
			c.s.violate("promise 5: %s has write %d, which was refused", p.name, number)
		}
	}
}

func (*counting) boot(*process) app { return counter{} }

// A counter keeps all its state in the store.
type counter struct{}

func (counter) Apply(_ uint64, entry []byte, w replica.Writer) any {
	w.Set(entry[:len(numberKey(0))], nil)
	return nil
}

func (counter) Load(replica.Reader) error { return nil }
func (counter) Checkpoint(replica.Writer) {}
func (counter) Lead()                     {}
func (counter) Follow()                   {}
func (counter) tick()                     {}
func (counter) ended(bool)                {}
