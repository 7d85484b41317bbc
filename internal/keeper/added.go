package keeper

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/timeline"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// Every coordinator is a keeper. An operator can add more, which have no vote, no log and no disk: they get
// values from the gateways, and read and put objects on the coordinators. So losing one loses nothing.
// An added keeper greets all coordinators again and again, and the leader gives tasks to those that it hears.

const (
	// Path is where a keeper takes a [Task], and answers with its outcomes. Let only coordinators in.
	Path = "/keeper/1"
	// GreetingPath is on coordinators. It takes a [Greeting] and answers with a [Roster]. Let only keepers in.
	GreetingPath = Path + "/greeting"
	// GreetingInterval is how often an added keeper greets.
	GreetingInterval = 400 * time.Millisecond
	// GreetingLife is how long it then counts as up.
	GreetingLife = 5 * GreetingInterval
)

// A Greeting says where an added keeper takes tasks, and how many it can take.
type Greeting struct {
	Address string
	Cores   int
	// ContractVersion is as in an agent's [wire.Capacity].
	ContractVersion int
}

// A Roster is the coordinators, as one of them sees them.
type Roster struct {
	Group objects.Group
	// Disks is what the tasks of a leader with this roster have.
	Disks []uint64
	// Origin is set by a leader.
	Origin Origin
	// Addresses has those of seats without a disk too.
	Addresses []string
}

// An Origin is the leader's [timeline.Timeline], under the names that gob knows it by.
type Origin struct{ Founded, Epoch uint64 }

// Check refuses a task that would have a keeper count its majority among other disks than the leader does.
func (r Roster) Check(task *Task) error {
	if task.Product.MayPut() && !task.WordOnly && !slices.Equal(task.Disks, r.Disks) {
		return errors.New("it has not heard of a change of coordinators")
	}
	return nil
}

// AddedConfig describes an added keeper.
type AddedConfig struct {
	Address string
	// Coordinators are addresses. One that answers is enough: it tells of the others.
	Coordinators []string
	// Dirs keep what it learns of the pool, which Keys stands for.
	Dirs   []string
	Keys   string
	TLS    *tls.Config
	Logger *slog.Logger
}

// An Added is a keeper that is no coordinator. It is safe for concurrent use.
type Added struct {
	Dock
	config AddedConfig
	store  *objects.Store
	client peer.Client
	pool   *peer.Directory

	mu sync.Mutex
	// roster is the last that a leader has sent, from that address at heard.
	roster Roster
	leader string
	heard  time.Time
}

// NewAdded returns a keeper that gets tasks once it is [Added.Run].
func NewAdded(config AddedConfig) *Added {
	a := &Added{config: config, client: peer.NewClient(config.TLS), pool: peer.OpenDirectory(config.Keys, config.Coordinators, config.Logger, config.Dirs...)}
	a.client = a.client.Telling(a.pool)
	a.store = objects.OpenRemote(func() objects.Group { return a.lastRoster().Group }, config.TLS, config.Logger)
	return a
}

// Run greets the coordinators until ctx ends.
func (a *Added) Run(ctx context.Context) {
	var parts sync.WaitGroup
	parts.Go(func() { a.store.Run(ctx) })
	parts.Go(func() { a.pool.Witness(ctx, a.client, a.followed) })
	for ok := true; ok; ok = wait.For(ctx, GreetingInterval) {
		for _, address := range a.Coordinators() {
			parts.Go(func() {
				if err := a.greet(ctx, address); err != nil {
					a.config.Logger.Debug("cannot greet a coordinator", "address", address, "error", err)
				}
			})
		}
	}
	parts.Wait()
	a.client.CloseIdleConnections()
}

// Coordinators returns the addresses of all that the keeper knows of.
func (a *Added) Coordinators() []string { return a.pool.Addresses() }

func (a *Added) greet(ctx context.Context, address string) error {
	ctx, stop := context.WithTimeout(ctx, GreetingLife)
	defer stop()
	var roster Roster
	if err := a.client.Call(ctx, address+GreetingPath, Greeting{a.config.Address, runtime.GOMAXPROCS(0), wire.ContractVersion}, &roster); err != nil {
		return err
	}
	addresses := roster.Addresses
	for _, member := range roster.Group.Members {
		addresses = append(addresses, member.Address)
	}
	if !roster.Group.Leading {
		a.pool.HearFollower(addresses)
		return nil
	}
	if err := a.pool.HearLeader(addresses, timeline.Timeline{Epoch: roster.Origin.Epoch, First: roster.Origin.Founded}); err != nil {
		a.pool.Show(ctx, a.client, address)
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.roster, a.leader, a.heard = roster, address, time.Now()
	return nil
}

func (a *Added) followed() (address string, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.leader, time.Since(a.heard) < GreetingLife
}

func (a *Added) lastRoster() Roster {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.roster
}

// Ready returns nil while the keeper hears a leader.
func (a *Added) Ready() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.heard) > GreetingLife {
		return errors.New("the keeper is heard by no leading coordinator: they are down or cut off, or it is revoked")
	}
	return nil
}

// DoTask is for [Path].
func (a *Added) DoTask(r *http.Request, task *Task) ([]Outcome, error) {
	if err := a.lastRoster().Check(task); err != nil {
		return nil, err
	} else if slices.ContainsFunc(task.Plans, Plan.ReadsStore) {
		return nil, errors.New("it has no log")
	}
	return ForTask(r.Context(), nil, Within(r.Context(), a.store), &a.Dock).Do(task), nil
}
