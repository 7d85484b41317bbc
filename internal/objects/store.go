package objects

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/peer"
)

// A Member is one coordinator.
type Member struct {
	Name, Address string
	Voter         bool
}

// A Group is the coordinators, as one of them sees them now.
type Group struct {
	Members []Member
	// Leading says that this one leads.
	Leading bool
	// Teacher names the leader, if this one is catching up from it, and has no vote until then.
	Teacher string
	// Cramped says that it has no room for its teacher's ledger.
	Cramped bool
}

// Config describes one coordinator's part in the store.
type Config struct {
	Name   string
	Folder *Folder
	// Bucket, if set, takes the place of all the coordinators' folders.
	Bucket    *Bucket
	Inventory *Inventory
	Group     func() Group
	// Lead returns nil once this coordinator's inventory is known to have all that any leader had committed before the call.
	Lead func(context.Context) error
	// CheckLedger, if set, reads all else that this coordinator stores, and returns any damage.
	CheckLedger func(context.Context) error
	// TLS is for dialling the others. Without it, they are dialled in the clear.
	TLS    *tls.Config
	Logger *slog.Logger
}

// A Store is one coordinator's way to the pool's objects. It is safe for
// concurrent use, and is the [http.Handler] for the other coordinators.
type Store struct {
	Config
	home   Backend
	client peer.Client
	routes *http.ServeMux
	// lateBytes are on their way to a minority, after their puts have returned.
	lateBytes atomic.Int64
	cutOff    atomic.Bool
	// objectVanished says that an object has gone from the backend since it was last listed. What took one may have taken more.
	objectVanished atomic.Bool
	timeout        AdaptiveTimeout
	streak         streak

	claim         claim
	proof         proof
	writes, reads watchdog

	mu       sync.Mutex
	troubles map[access]trouble
	reports  map[string]Report
	// buckets has the last that each coordinator named. It outlasts their reports.
	buckets map[string]string
	// turns has a token for each copy that is on its way to a coordinator.
	turns map[string]chan struct{}
}

const (
	// transferPatience, and a second for each slowestBytes, is how long one copy may take.
	transferPatience = 10 * time.Second
	slowestBytes     = 1 << 20
	// exemptionPatience is how long a put tries to do without the coordinator that it is to exempt.
	exemptionPatience = 300 * time.Millisecond
	// maxLateBytes bounds the memory that a slow coordinator costs the leader. It fetches the rest itself.
	maxLateBytes = 128 << 20
	// copiesAtOnce is how many objects are on their way to one coordinator. Each takes a connection,
	// and hundreds of those on a slow link leave nothing for the log's own.
	copiesAtOnce = 16
)

func patienceFor(bytes uint64) time.Duration {
	return transferPatience + time.Duration(bytes/slowestBytes)*time.Second
}

func patienceIn(ctx context.Context, bytes uint64) time.Duration {
	return Stretch(ctx, patienceFor(bytes))
}

// Open returns the store. It mends and deletes once it is [Store.Run].
func Open(ctx context.Context, config Config) (*Store, error) {
	s := newStore(config, config.Folder)
	s.routes = s.newRoutes()
	if s.Bucket != nil {
		s.home, s.Bucket.epoch = s.Bucket, s.Inventory.currentEpoch
		s.Inventory.useBackendPerEpoch()
		return s, nil
	}
	return s, s.survey(ctx)
}

// OpenRemote returns the store for a server that is no coordinator. It holds nothing, and serves nobody.
func OpenRemote(group func() Group, config *tls.Config, logger *slog.Logger) *Store {
	return newStore(Config{Inventory: NewInventory(), Group: group, TLS: config, Logger: logger}, noBackend{})
}

func newStore(config Config, home Backend) *Store {
	return &Store{
		Config: config, home: home, client: peer.NewClient(config.TLS),
		troubles: map[access]trouble{}, reports: map[string]Report{}, buckets: map[string]string{}, turns: map[string]chan struct{}{},
	}
}

// noBackend is only ever read.
type noBackend struct{ Backend }

func (noBackend) Read(context.Context, Name, Range) ([]byte, error) { return nil, ErrNotFound }
