package faults

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// Between faults a pool gets some work done. Gateways rest longer, so that many fail-overs are measured alone.
	longestRest, longestGatewayRest = 4 * time.Second, 30 * time.Second
	// Floods are rarer still, since each holds up the faults on the whole pool.
	longestFloodRest = 2 * time.Minute
	// Of three faults on a coordinator, leaderInThree aim at the leader.
	leaderInThree = 2
)

// A storm strikes a cluster with random faults, in lanes that run side by side.
type storm struct {
	*cluster
	// striking ends when no new fault is to start. Those under way go on until ctx ends.
	ctx, striking context.Context
	log           io.Writer

	// calm is held by each fault on a coordinator, and alone by one on the whole pool.
	calm   sync.RWMutex
	claims sync.Mutex
	held   map[*server]bool
}

// runStorm returns once the last fault is undone, or after the first from which the pool does not recover.
func runStorm(ctx context.Context, c *cluster, options Options) {
	striking, stop := context.WithTimeout(ctx, options.Duration)
	defer stop()
	s := &storm{cluster: c, ctx: ctx, striking: striking, log: options.Log, held: map[*server]bool{}}
	random := rand.New(rand.NewPCG(options.Seed, 1))
	var lanes sync.WaitGroup
	lane := func(rest time.Duration, reaches ...reach) {
		random := split(random)
		cards := slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool {
			return !slices.Contains(reaches, k.reach) || len(options.Only) > 0 && !slices.Contains(options.Only, k.name)
		})
		lanes.Go(func() {
			for faults := (deck[kind]{cards: cards}); len(cards) > 0 && wait.For(striking, between(random, 0, rest)); {
				if err := s.strike(random, faults.draw(random)); err != nil && ctx.Err() == nil {
					c.record.Troublef("%v", err)
					stop()
				}
			}
		})
	}
	lane(longestGatewayRest, someGateways)
	lane(longestRest, oneCoordinator, wholePool)
	for range (options.Coordinators-1)/2 - 1 {
		lane(longestRest, oneCoordinator)
	}
	lane(longestFloodRest, noServer)
	<-striking.Done()
	lanes.Wait()
}

func (s *storm) strike(random *rand.Rand, k kind) error {
	switch k.reach {
	case oneCoordinator, noServer:
		s.calm.RLock()
		defer s.calm.RUnlock()
	case wholePool:
		s.calm.Lock()
		defer s.calm.Unlock()
	}
	if s.striking.Err() != nil {
		return nil
	}
	st := &strike{storm: s, random: random, Fault: history.Fault{Kind: k.name}}
	st.aim(k.reach)
	claimed := st.victims
	err := k.strike(st)
	if k.reach == someGateways {
		s.release(claimed) // they cannot be back before the coordinators are, which may be waiting for them
	} else {
		defer s.release(claimed)
	}
	if err == nil {
		err = s.awaitBack(s.ctx, st.victims)
	}
	st.Ended = s.record.Now()
	s.record.Add(history.Entry{Fault: &st.Fault})
	fmt.Fprintf(s.log, "%7.1f s  %-18s %v for %.1f s %s\n", st.Began.Seconds(), k.name, st.Nodes, st.Took().Seconds(), st.Detail)
	if err != nil {
		return fmt.Errorf("after %s: %w", k.name, err)
	}
	return nil
}

func (s *storm) tryClaim(nodes servers) bool {
	s.claims.Lock()
	defer s.claims.Unlock()
	if slices.ContainsFunc(nodes, func(n *server) bool { return s.held[n] }) {
		return false
	}
	nodes.each(func(n *server) { s.held[n] = true })
	return true
}

// claim waits for other faults to let go of the nodes.
func (s *storm) claim(nodes servers) servers {
	for !s.tryClaim(nodes) {
		time.Sleep(probeEvery)
	}
	return nodes
}

func (s *storm) release(nodes servers) {
	s.claims.Lock()
	defer s.claims.Unlock()
	nodes.each(func(n *server) { delete(s.held, n) })
}

func (s *storm) coordinators() servers { return s.role(launch.Coordinator) }

// leader returns nil if none answers.
func (s *storm) leader() *server {
	members := s.members(s.ctx)
	for _, c := range s.coordinators() {
		if slices.ContainsFunc(members, func(m client.Coordinator) bool { return m.Name == c.Name && m.Role == "leader" }) {
			return c
		}
	}
	return nil
}
