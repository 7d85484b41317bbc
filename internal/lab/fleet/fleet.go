// Package fleet runs thousands of stand-in volunteers in one process.
//
// Each is the real agent, with its own key and connection, and runs the real
// kernel. The fleet only wraps its runner and its connection, to make it as slow,
// as unreliable and as dishonest as a [Profile] says. All share one blob cache
// and one compiled kernel. For loads that real agents cannot make, a profile can ask for [lean] ones.
package fleet

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// MaxAgentsInProcess leaves room, within 20,000 open files, for the sockets of agents that have left.
const MaxAgentsInProcess = 18_000

const (
	// joiningAtOnce keeps a starting fleet within a gateway's listen queue.
	joiningAtOnce = 256
	// The cache holds a few of the largest jobs, and kernels stay compiled for many analysts.
	cacheBytes  = 16 << 30
	idleKernels = 1024
)

// Config says which fleet joins which pool.
type Config struct {
	Profile Profile
	Part    Part
	// Invite must give each machine its own owner, and have uses to spare for newcomers.
	Invite pki.Invite
	// Operator is the client config that invites each office. A fleet without offices needs none.
	Operator client.Config
	// OperatorFile, if set, is where that came from. A restore ends the invitations, so the fleet makes new ones once the file has another token.
	OperatorFile string
	// Salt and the profile's seed decide the identities that the fleet starts with.
	Salt []byte
	// Tamper, if set, wraps each connection of the agent with a key.
	Tamper func(key ed25519.PrivateKey, conn agent.Conn) agent.Conn
	// Trace, if set, gets each [Lease] as it ends. It has them all once the fleet has stopped.
	Trace io.Writer
	// OnTrouble, if set, hears why agents cannot connect while the fleet starts.
	OnTrouble func(error)
}

// Fleet is a running fleet, or one part of it.
type Fleet struct {
	config    Config
	ctx       context.Context
	stop      context.CancelCauseFunc
	agents    sync.WaitGroup
	dir       string
	kernels   *agent.Kernels
	turns     kernelTurns
	leanJobs  leanJobs
	network   *agent.Network
	plot      *conspiracy
	downloads pacedDownloads
	secrets   [][]byte // of the invitations: the one for machines with their own owner, and then each office's

	seated  []atomic.Pointer[standIn]
	trace   *trace // nil unless the config asks for one
	joining chan struct{}
	waiting atomic.Int64 // seats that have not been welcomed yet
	ready   chan struct{}
	readyAt time.Time // set before ready is closed

	bytes, shards, connections, left, stalls atomic.Uint64
	waits, lags                              waitCounter
	slots                                    slotTotals

	inviting sync.Mutex // guards the secrets, once the fleet runs

	mu    sync.Mutex
	liars map[uint32]*Liar
}

// Invite makes an invitation for a fleet, with an operator's config.
func Invite(ctx context.Context, operator client.Config) (pki.Invite, error) {
	return invite(ctx, operator, client.NewInvitation{Owner: "stand-in", OwnerEach: true})
}

func invite(ctx context.Context, operator client.Config, request client.NewInvitation) (pki.Invite, error) {
	const uses, valid = math.MaxInt32, 30 * 24 * time.Hour
	pool, err := client.New(operator)
	if err != nil {
		return pki.Invite{}, err
	}
	defer pool.Close()
	request.MaxUses, request.ValidSeconds = uses, int64(valid.Seconds())
	invitation, err := pool.Invite(ctx, request)
	if err != nil {
		return pki.Invite{}, fmt.Errorf("inviting the fleet: %w", err)
	}
	return pki.ParseInvite(invitation.Word)
}

// Start returns once every agent has been welcomed, but for those of a rush. The fleet runs until ctx ends or it is stopped.
func Start(ctx context.Context, config Config) (*Fleet, error) {
	if err := config.Profile.Validate(); err != nil {
		return nil, err
	}
	f := &Fleet{config: config, joining: make(chan struct{}, joiningAtOnce), ready: make(chan struct{}), liars: map[uint32]*Liar{}}
	seats := slices.DeleteFunc(config.Profile.Seats(), func(s Seat) bool { return !config.Part.has(s) })
	if len(seats) > MaxAgentsInProcess {
		return nil, fmt.Errorf("one process can hold %d agents, not %d: split the fleet into more parts", MaxAgentsInProcess, len(seats))
	}
	if err := f.inviteOffices(ctx); err != nil {
		return nil, err
	}
	if err := f.open(); err != nil {
		return nil, err
	}
	f.ctx, f.stop = context.WithCancelCause(ctx)
	f.seated, f.plot = make([]atomic.Pointer[standIn], len(seats)), newConspiracy()
	if config.Trace != nil {
		f.trace = &trace{buffer: bufio.NewWriter(config.Trace)}
	}
	f.paceDownloads()
	f.agents.Go(f.watchLags)
	f.waiting.Store(int64(len(seats)) + 1)
	for i, s := range seats {
		if s.JoinsAt > 0 {
			f.agents.Go(func() { f.fillLater(s, &f.seated[i]) })
			f.noteWelcomed()
			continue
		}
		select {
		case f.joining <- struct{}{}:
			f.agents.Go(func() { f.fill(s, &f.seated[i]) })
		case <-f.ctx.Done():
		}
	}
	f.noteWelcomed()
	select {
	case <-f.ready:
		return f, nil
	case <-f.ctx.Done():
		f.Stop()
		return nil, context.Cause(f.ctx)
	}
}

// inviteOffices names each office's owner, so the invitations of a fleet's several parts lead to the same owners.
func (f *Fleet) inviteOffices(ctx context.Context) error {
	f.secrets = [][]byte{f.config.Invite.Secret}
	for office := range f.config.Profile.Offices.Count {
		if f.config.Operator.Token == "" {
			return errors.New("a fleet with offices needs an operator's config, to invite each of them")
		}
		invitation, err := invite(ctx, f.config.Operator, client.NewInvitation{Owner: fmt.Sprint("office-", office+1)})
		if err != nil {
			return err
		}
		f.secrets = append(f.secrets, invitation.Secret)
	}
	return nil
}

func (f *Fleet) open() (err error) {
	if f.dir, err = os.MkdirTemp("", "tidelab-fleet-"); err != nil {
		return err
	}
	f.kernels, err = agent.OpenKernels(agent.KernelsConfig{Engine: sandbox.DefaultEngine, CacheDir: filepath.Join(f.dir, "cache"), CacheBytes: cacheBytes, MaxIdle: idleKernels, InProcess: true})
	if err = errors.Join(err, os.Mkdir(f.spoolDir(), 0o700)); err != nil {
		return errors.Join(err, os.RemoveAll(f.dir))
	}
	tlsConfig := pki.ClientTLS(f.config.Invite.CAPin)
	tlsConfig.CurvePreferences = []tls.CurveID{tls.X25519}        // the cheapest, for thousands of handshakes on one machine
	tlsConfig.DynamicRecordSizingDisabled = f.config.Profile.Lean // or each of its first answers takes several writes
	transport := agent.NewTransport(tlsConfig)
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return meteredConn{conn, &f.bytes}, nil
	}
	f.network = agent.NewNetwork(transport)
	return nil
}

func (f *Fleet) spoolDir() string { return filepath.Join(f.dir, "spool") }

// Err is nil while the fleet runs.
func (f *Fleet) Err() error { return context.Cause(f.ctx) }

// Stop closes every connection, and waits for the agents to end.
func (f *Fleet) Stop() {
	f.stop(nil)
	f.agents.Wait()
	f.kernels.Close()
	if f.trace != nil {
		f.trace.flush()
	}
	_ = os.RemoveAll(f.dir)
}

func (f *Fleet) noteWelcomed() {
	if f.waiting.Add(-1) == 0 {
		f.readyAt = time.Now()
		close(f.ready)
	}
}

// sinceReady is zero until the fleet is ready.
func (f *Fleet) sinceReady() time.Duration {
	select {
	case <-f.ready:
		return time.Since(f.readyAt)
	default:
		return 0
	}
}

// fillLater is for a seat of the rush.
func (f *Fleet) fillLater(s Seat, seated *atomic.Pointer[standIn]) {
	select {
	case <-f.ready:
	case <-f.ctx.Done():
	}
	if wait.For(f.ctx, s.JoinsAt-f.sinceReady()) && f.ctx.Err() == nil {
		f.fill(s, seated)
	}
}

// fill keeps an agent in a seat, until the fleet stops or the seat's exodus comes.
func (f *Fleet) fill(s Seat, seated *atomic.Pointer[standIn]) {
	fate := f.config.Profile.random(forFate, uint64(s.Number))
	seed := contract.HashOf(fmt.Appendf(nil, "tidelab/key/%x/%d/%d", f.config.Salt, f.config.Profile.Seed, s.Number))
	key := ed25519.NewKeyFromSeed(seed[:])
	for generation := 0; ; generation++ {
		if generation > 0 {
			f.inviteAnewIfRestored()
		}
		in := f.newStandIn(s, generation, key)
		seated.Store(in)
		if !in.live(fate) {
			return
		}
		f.left.Add(1)
		_, key, _ = ed25519.GenerateKey(nil) // at random, or a second run's newcomers would have records
	}
}
