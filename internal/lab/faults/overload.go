package faults

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/jobfile"
)

const (
	// floodJobs is more than a pool lets one analyst queue, and fewer than they may have open.
	floodJobs = 600
	// A slow node runs for only slowRun of each slowPeriod, which is too short a silence to start an election.
	slowRun, slowPeriod = 20 * time.Millisecond, 200 * time.Millisecond
	// Slowness lasts long enough for queues to build up, and at times for a leader to give way.
	shortestSlowness, longestSlowness = 4 * time.Second, 20 * time.Second
)

// slow starves its victims of processor time.
func slow(s *strike) error {
	s.struck()
	lasting, stop := context.WithTimeout(s.ctx, between(s.random, shortestSlowness, longestSlowness))
	defer stop()
	for lasting.Err() == nil {
		s.victims.each((*server).pause)
		time.Sleep(slowPeriod - slowRun)
		s.victims.each((*server).resume)
		time.Sleep(slowRun)
	}
	return nil
}

// slowFollowers leaves the leader no quick majority, and no quick keeper.
func slowFollowers(s *strike) error {
	s.victims, s.Leader = s.coordinators().without(s.leader()), false
	return slow(s)
}

func overload(s *strike) error { return s.flood(func() error { s.struck(); return nil }) }

// overloadWithoutMajority takes the majority away while requests stand in line.
func overloadWithoutMajority(s *strike) error {
	return s.flood(func() error {
		s.idle(0, 2*time.Second)
		return loseMajority(s)
	})
}

// flood has a new analyst submit many jobs at once, and wait for them all. Their calls are judged as any others are.
func (s *strike) flood(meanwhile func() error) error {
	flooder, err := s.newFlooder()
	if err != nil {
		return err
	}
	files, orders := make([]*jobfile.Job, floodJobs), make([]history.Order, floodJobs)
	for i := range floodJobs {
		if files[i], orders[i], err = prepare(s.ctx, drawJob(s.random, tiny, fmt.Sprint(flooder.name, "-", i)), tiny); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, endPatience)
	defer cancel()
	var commands sync.WaitGroup
	for i, order := range orders {
		a := &analyst{witness: flooder, random: split(s.random)}
		commands.Go(func() {
			send := func(pool *client.Client) (client.Job, error) {
				return pool.Submit(ctx, files[i], client.SubmitOptions{Key: order.Key})
			}
			if id, made := a.place(ctx, order, history.Call{Op: history.Submit}, send); made {
				a.wait(ctx, id)
			}
		})
	}
	err = meanwhile()
	commands.Wait()
	insist(ctx, func() history.Call { return flooder.list(ctx) }) // which shows any job that was made twice, or though it was refused
	flooder.user.client().Close()
	if err == nil && ctx.Err() != nil {
		err = fmt.Errorf("the flood's jobs had not ended after %v", endPatience)
	}
	return err
}

// newFlooder tries a new name each time, since a token is shown only once.
func (s *strike) newFlooder() (witness, error) {
	ctx, cancel := context.WithTimeout(s.ctx, recoveryPatience)
	defer cancel()
	for {
		name := "flooder-" + strconv.FormatInt(time.Now().UnixMicro(), 36)
		account, err := s.operator.client().AddAccount(ctx, client.NewAccount{Name: name})
		if err == nil {
			config := s.plan.ClientConfig(account.Token)
			user, err := newLogin(config).through(config.Gateways)
			return witness{name: name, flooder: name, user: user, record: s.record}, err
		}
		if !wait.For(ctx, probeEvery) {
			return witness{}, err
		}
	}
}
