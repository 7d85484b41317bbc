package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

const (
	// A keeper is asked last for silentPause after it has given no outcome, and for faultPause after a wrong one.
	silentPause = 15 * time.Second
	faultPause  = 10 * time.Minute
	// A coordinator lags for lagPause after it has taken a whole review to log an entry.
	lagPause = 15 * time.Second
	// bytesPerCoreSecond is a quarter of the large values that a core can take in, with all their sums, merges and copies.
	// A job ends on confirmations, so its values then come twice as fast, and a block may be half of the size that is asked for.
	bytesPerCoreSecond = 30e6
	// faultInterval is how often one keeper's faults are put in the log.
	faultInterval = 10 * time.Second
	// No chore starts while mostChores are under way, of all jobs together, since each takes a connection to two keepers.
	// Sealing stops sooner, which leaves room for the values that votes wait for.
	mostChores, mostForSealing = 128, 96
)

// A keeperPool hands out chores, and keeps the objects that they put from being deleted meanwhile.
type keeperPool struct {
	*tenure
	keepers keepers
	stamps  stamps
}

// keepers is what a leader knows of the servers that do its chores, by name.
type keepers struct {
	tasks        map[string]int // under way
	shunnedUntil map[string]time.Duration
	nextFault    map[string]time.Duration
	lagsUntil    map[string]time.Duration
	turn, cores  int
	// chores counts those that are under way.
	chores int
	// shipping counts the chores that each gateway ships parcels for.
	shipping map[uint64]int
	// shippedBytes has what each has lately shipped, as it stood at fadedAt and since.
	shippedBytes map[uint64]uint64
	fadedAt      time.Duration
	slowUntil    map[way]time.Duration
	// committed is as of the last review.
	committed uint64
}

func newKeepers() keepers {
	type times = map[string]time.Duration
	return keepers{tasks: map[string]int{}, shipping: map[uint64]int{}, shippedBytes: map[uint64]uint64{}, slowUntil: map[way]time.Duration{}, shunnedUntil: times{}, nextFault: times{}, lagsUntil: times{}}
}

// book adds a chore to the tasks of those who are asked first, or with a sign of -1 takes it off.
func (k *keepers) book(chore *Chore, sign int) {
	k.chores += sign
	for _, name := range chore.panel.Pick(chore.task.Product, 0) {
		k.tasks[name] += sign
	}
}

// addedKeepers are those that have greeted this coordinator. They are safe for concurrent use.
type addedKeepers struct {
	mu    sync.Mutex
	heard map[string]greeted
}

type greeted struct {
	keeper.Greeting
	at time.Time
}

// HearKeeper notes an added keeper's greeting. Unlike all other methods, it may be called at any time.
func (c *Core) HearKeeper(name string, greeting keeper.Greeting, now time.Time) {
	c.added.mu.Lock()
	defer c.added.mu.Unlock()
	if c.added.heard == nil {
		c.added.heard = map[string]greeted{}
	}
	c.added.heard[name] = greeted{greeting, now}
}

// forget keeps a revoked keeper from being given tasks while its last greeting still counts.
func (a *addedKeepers) forget(name string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.heard, name)
}

// up returns their greetings, by name.
func (a *addedKeepers) up(now time.Time) map[string]keeper.Greeting {
	a.mu.Lock()
	defer a.mu.Unlock()
	greetings := map[string]keeper.Greeting{}
	for name, last := range a.heard {
		if now.Sub(last.at) < keeper.GreetingLife {
			greetings[name] = last.Greeting
		}
	}
	return greetings
}

// reviewKeepers has blocks cut large enough for the keepers to keep up. It takes all coordinators to be like this one.
func (r *keeperPool) reviewKeepers() {
	r.noteWhoLags()
	r.keepers.fadeShipped(r.config.Uptime())
	maps.DeleteFunc(r.keepers.slowUntil, func(_ way, until time.Duration) bool { return until <= r.config.Uptime() })
	cores := r.config.Cores * len(r.members)
	for _, greeting := range r.added.up(r.config.Date()) {
		cores += greeting.Cores
	}
	r.keepers.cores = cores
	if cores > 0 {
		r.dispatcher.SetKeeperBytesPerSecond(float64(cores) * bytesPerCoreSecond)
	}
}

// noteWhoLags finds the coordinators whose disks or links are slow. The log shows that without making any job wait for them.
func (r *keeperPool) noteWhoLags() {
	status, k := r.log.Status(), &r.keepers
	for _, m := range status.Members {
		if m.Voter && m.Reachable && m.Name != status.Name && m.Logged > 0 && m.Logged < k.committed {
			k.lagsUntil[m.Name] = r.config.Uptime() + lagPause
		}
	}
	k.committed = status.Committed
}

// panel returns the keepers that are up and can do a task, those that will answer soonest first.
func (r *keeperPool) panel(j *ledger.Job, task *keeper.Task) keeper.Panel {
	status, k, now := r.log.Status(), &r.keepers, r.config.Uptime()
	names, voters := []string{status.Name}, 1
	for _, m := range status.Members {
		if m.Voter && m.Name != status.Name {
			voters++
			if m.Reachable {
				names = append(names, m.Name)
			}
		}
	}
	// Small values are best read where they are.
	if task.Product.MayPut() && !slices.ContainsFunc(task.Plans, keeper.Plan.HasSmallValues) {
		added := r.added.up(r.config.Date())
		maps.DeleteFunc(added, func(_ string, g keeper.Greeting) bool { return g.ContractVersion < j.VersionNeeded() })
		names = append(names, slices.Sorted(maps.Keys(added))...)
	}
	k.turn++
	names = slices.Concat(names[k.turn%len(names):], names[:k.turn%len(names)])
	load := func(name string) int {
		if name == status.Name && isSlight(task) {
			return -1
		} else if name == status.Name {
			return 2*k.tasks[name] + 1 // it has the votes to count too
		}
		return k.tasks[name]
	}
	lag := func(name string) time.Duration {
		if task.Applied == 0 { // it need not wait for the log
			return 0
		}
		return max(k.lagsUntil[name], now)
	}
	slices.SortStableFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(max(k.shunnedUntil[a], now), max(k.shunnedUntil[b], now)), cmp.Compare(lag(a), lag(b)), cmp.Compare(load(a), load(b)))
	})
	panel := keeper.Panel{Names: names, Twice: voters == 1}
	if r.rooms.InBucket {
		panel.Writer = status.Name // it alone keeps track of what the bucket holds
	}
	return panel
}

// isSlight reports whether a task costs the leader less than to ask another for it would.
func isSlight(task *keeper.Task) bool {
	const slightBytes = 64 << 10
	return task.Product == keeper.Root && len(task.Plans[0].Pieces)*keeper.MostRootBytes(task.Contract) <= slightBytes
}

// coordinatorToSpare returns one that is down, which then has less to fetch when it is back, or else one that lags. Otherwise the leader
// is spared all batches, so that the others can add them up from their own disks. Large values fill disks' time, so there all take turns.
func (r *keeperPool) coordinatorToSpare(product keeper.Product) string {
	status := r.log.Status()
	// No learner, since its vote may count on a copy that a smaller majority did without.
	voters := slices.DeleteFunc(slices.Clone(status.Members), func(m replica.Member) bool { return !m.Voter })
	if len(voters) == 0 {
		return ""
	}
	lagsUntil := r.keepers.lagsUntil
	slowest := slices.MaxFunc(voters, func(a, b replica.Member) int { return cmp.Compare(lagsUntil[a.Name], lagsUntil[b.Name]) })
	switch down := slices.IndexFunc(voters, func(m replica.Member) bool { return !m.Reachable }); {
	case down >= 0:
		return voters[down].Name
	case lagsUntil[slowest.Name] > r.config.Uptime():
		return slowest.Name
	case product == keeper.Batch:
		return status.Name
	}
	return voters[r.keepers.turn%len(voters)].Name
}

func (r *keeperPool) judgeKeepers(j *ledger.Job, verdict keeper.Verdict) {
	for _, name := range verdict.Silent {
		r.keepers.shunnedUntil[name] = max(r.keepers.shunnedUntil[name], r.config.Uptime()+silentPause)
	}
	for _, fault := range verdict.Faults {
		if j.Open() { // otherwise its values were being deleted
			r.blame(fault.Keeper, j, fault.Err)
		}
	}
}

// shunUnreached has keepers that a gateway cannot reach asked last, for long enough that all the others get their turn.
// A gateway that has gone says nothing of them.
func (r *keeperPool) shunUnreached(chore *Chore) {
	for _, name := range chore.verdict.Unreached {
		for gateway := range chore.task.Shipments() {
			if r.linkNumbered(gateway) == nil {
				return
			}
		}
		now := r.config.Uptime()
		if r.keepers.shunnedUntil[name] <= now {
			r.config.Logger.Warn("a gateway's values did not reach a server: check the route between them", "server", name)
		}
		r.keepers.shunnedUntil[name] = max(r.keepers.shunnedUntil[name], now+silentPause*time.Duration(len(chore.panel.Names)))
	}
}

// blame tells the operator that a server has got a value wrong.
func (r *keeperPool) blame(name string, j *ledger.Job, fault error) {
	k, now := &r.keepers, r.config.Uptime()
	k.shunnedUntil[name] = now + faultPause
	if now < k.nextFault[name] {
		return
	}
	k.nextFault[name] = now + faultInterval
	r.config.Logger.Error("a server got a value wrong, and was overruled: check its memory", "server", name, "job", ledger.JobName(j.ID()), "error", fault)
	noted := &schema.KeeperFault{Keeper: name, What: fmt.Sprintf("in job %s, %v", ledger.JobName(j.ID()), fault)}
	r.Propose(&schema.Command{Actor: ledger.PoolActor, Op: &schema.Command_KeeperFault{KeeperFault: noted}}, nil)
}

// proposeAgreed is [Core.Propose] for what keepers have made. If the ledger finds that it has changed since, it has changed here.
func (r *keeperPool) proposeAgreed(j *ledger.Job, command *schema.Command, done func()) {
	r.Propose(command, func(outcome ledger.Outcome) {
		if errors.Is(outcome.Err, ledger.ErrUnwitnessed) && !r.over() {
			r.blame(r.log.Status().Name, j, outcome.Err)
		}
		done()
	})
}
