package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// watchersEach gateway poll every pollEvery, which is how finely a pause in the work is measured.
	watchersEach = 2
	pollEvery    = 30 * time.Millisecond
	// After pollPatience the next poll starts beside the last, so that every moment of a fault meets a new one.
	pollPatience = 500 * time.Millisecond
	// One poll in outputsOneIn asks for the outputs too.
	outputsOneIn = 50
	listEvery    = 5 * time.Second
	// Analysts mostly wait. As many again send tiny jobs up to tinyRest apart, so that submissions meet every fault.
	tinyRest = 5 * time.Second
	// endPatience is how long a healed pool has to end its jobs, which take seconds.
	endPatience = 3 * time.Minute
)

// A load is the clients of one run.
type load struct {
	// name sets this run's keys and seeds apart from those of others on the same pool.
	name   string
	login  *login
	record *history.Recorder
	board  board
}

// runLoad keeps a pool busy while during runs. It then sees all jobs to their end, and reads the kept ones again.
func runLoad(ctx context.Context, account *login, options Options, record *history.Recorder, during func()) error {
	config := account.current()
	l := &load{name: strconv.FormatInt(time.Now().UnixMicro(), 36), login: account, record: record}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	ctx, stop := context.WithCancel(ctx)
	var watching, working sync.WaitGroup
	defer watching.Wait()
	defer stop()

	lister, err := l.newWitness("lister", config.Gateways)
	if err != nil {
		return err
	}
	watching.Go(func() {
		for wait.For(ctx, listEvery) {
			lister.list(ctx)
		}
	})
	for i := range watchersEach * len(config.Gateways) {
		gateway, random := i%len(config.Gateways), split(random)
		w, err := l.newWitness(fmt.Sprint("watcher", i+1), config.Gateways[gateway:gateway+1])
		if err != nil {
			return err
		}
		watching.Go(func() { l.watch(ctx, w, random) })
	}
	enough := make(chan struct{})
	for i := range 2 * options.Analysts {
		w, err := l.newWitness(fmt.Sprint("analyst", i+1), shuffled(random, config.Gateways))
		if err != nil {
			return err
		}
		a := &analyst{witness: w, load: l, random: split(random), kinds: deck[string]{cards: jobKinds}}
		if i >= options.Analysts {
			a.kinds.cards, a.rest = []string{tiny}, tinyRest
		}
		working.Go(func() {
			if err := a.work(ctx, enough); err != nil && ctx.Err() == nil {
				record.Troublef("%s could not run a job locally: %v", a.name, err)
			}
			a.reread(ctx)
		})
	}

	during()
	close(enough)
	defer time.AfterFunc(endPatience, func() {
		record.Troublef("the clients were not done %v after the last fault", endPatience)
		stop()
	}).Stop()
	working.Wait()
	insist(ctx, func() history.Call { return lister.list(ctx) })
	return nil
}

func (l *load) newWitness(name string, gateways []string) (witness, error) {
	user, err := l.login.through(gateways)
	return witness{name: name, user: user, record: l.record}, err
}

// watch polls running jobs through one gateway.
func (l *load) watch(ctx context.Context, w witness, random *rand.Rand) {
	var polls sync.WaitGroup
	defer polls.Wait()
	for wait.For(ctx, pollEvery) {
		id, ok := l.board.draw(random)
		if !ok {
			continue
		}
		op, method := history.Status, (*client.Client).Status
		if random.IntN(outputsOneIn) == 0 {
			op, method = history.Outputs, (*client.Client).Outputs
		}
		waiting, answered := context.WithCancel(ctx)
		polls.Go(func() {
			defer answered()
			w.about(ctx, op, id, method)
		})
		wait.For(waiting, pollPatience)
	}
}

// A board lists the jobs that analysts are waiting for.
type board struct {
	mu   sync.Mutex
	jobs []string
}

func (b *board) add(id string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.jobs = append(b.jobs, id)
}

func (b *board) remove(id string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.jobs = slices.DeleteFunc(b.jobs, func(other string) bool { return other == id })
}

func (b *board) draw(random *rand.Rand) (id string, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.jobs) == 0 {
		return "", false
	}
	return pick(random, b.jobs), true
}
