package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A ledger stores each entry under its first eight bytes, and counts them in
// memory. An entry of one byte deletes those that start with it.
type ledger struct {
	count   atomic.Uint64
	leading atomic.Bool
	// applyTakes is a [time.Duration].
	applyTakes atomic.Int64
}

var countKey = []byte("count")

func entryKey(entry []byte) []byte { return append([]byte("e"), entry[:min(8, len(entry))]...) }

func (l *ledger) Load(r Reader) error {
	value, err := r.Get(countKey)
	if errors.Is(err, ErrNotFound) {
		value, err = make([]byte, 8), nil
	}
	if err == nil {
		l.count.Store(binary.BigEndian.Uint64(value))
	}
	return err
}

func (l *ledger) Apply(_ uint64, entry []byte, w Writer) any {
	time.Sleep(time.Duration(l.applyTakes.Load()))
	if len(entry) == 1 {
		w.DeletePrefix(entryKey(entry))
	} else {
		w.Set(entryKey(entry), entry)
	}
	return l.count.Add(1)
}

func (l *ledger) Checkpoint(w Writer) {
	w.Set(countKey, binary.BigEndian.AppendUint64(nil, l.count.Load()))
}

func (l *ledger) Lead()   { l.leading.Store(true) }
func (l *ledger) Follow() { l.leading.Store(false) }

// numbered returns the entry with that number: incompressible, and checkable.
func numbered(number uint64, size int) []byte {
	entry := make([]byte, size)
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], number)
	_, _ = rand.NewChaCha8(seed).Read(entry)
	copy(entry, seed[:8])
	return entry
}

func numberOf(entry []byte) uint64 { return binary.BigEndian.Uint64(entry) }

// A group is real hosts, on loopback.
type group struct {
	t       testing.TB
	sizes   Sizes
	peers   map[string]string
	members []*member
	// newMachine returns a machine, and the ledger inside it.
	newMachine func() (Machine, *ledger)
	// acknowledged is the size of each entry whose proposal succeeded.
	acknowledged map[uint64]int
	next         uint64
	// founded is set once the operator's permit is spent.
	founded atomic.Bool
}

type member struct {
	cfg     Config
	ledger  *ledger
	running atomic.Pointer[Host]
	stop    func() error
}

func (m *member) host() *Host { return m.running.Load() }

var smallSizes = Sizes{Segment: 64 << 10, Cache: 32 << 10, Keep: 128 << 10, Hold: 4 << 20, Flush: 256 << 10}

// newGroup prepares members, on the real disk unless fs says otherwise.
func newGroup(t testing.TB, size int, fs func() vfs.FS) *group {
	g := &group{t: t, sizes: smallSizes, peers: map[string]string{}, acknowledged: map[uint64]int{}}
	g.newMachine = func() (Machine, *ledger) { l := new(ledger); return l, l }
	for range size {
		m := g.newMember()
		g.peers[m.cfg.Name] = m.cfg.Address
		if fs != nil {
			m.cfg.FS, m.cfg.Dir = fs(), "/data"
		}
	}
	return g
}

func (g *group) newMember() *member {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(g.t, err)
	name := fmt.Sprintf("c%d", len(g.members)+1)
	m := &member{cfg: Config{Name: name, Address: listener.Addr().String(), Peers: g.peers, Dir: g.t.TempDir()}}
	if _, isTest := g.t.(*testing.T); isTest || testing.Verbose() {
		m.cfg.Logger = slog.New(slog.NewTextHandler(newTestLog(g.t), nil)).With("at", name)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if host := m.host(); host != nil {
			host.ServeHTTP(w, r)
		}
	})}
	go func() { _ = server.Serve(listener) }()
	g.t.Cleanup(func() {
		server.Close()
		if m.host() != nil {
			_ = m.stop()
		}
	})
	g.members = append(g.members, m)
	return m
}

// A testLog drops what goroutines log after their test.
type testLog struct {
	mu sync.Mutex
	t  testing.TB
}

func newTestLog(t testing.TB) *testLog {
	log := &testLog{t: t}
	t.Cleanup(func() {
		log.mu.Lock()
		defer log.mu.Unlock()
		log.t = nil
	})
	return log
}

func (l *testLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.t == nil {
		return len(line), nil
	}
	return l.t.Output().Write(line)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (g *group) start(members ...*member) {
	g.t.Helper()
	for _, m := range members {
		var machine Machine
		machine, m.ledger = g.newMachine()
		m.cfg.Sizes = g.sizes
		host, err := Open(m.cfg, machine)
		must(g.t, err)
		ctx, cancel := context.WithCancel(context.Background())
		ended := make(chan error, 1)
		go func() { ended <- host.Run(ctx) }()
		go func() {
			for !g.founded.Load() && wait.For(ctx, TickInterval) {
				if host.Found() == nil {
					g.founded.Store(true)
				}
			}
		}()
		m.running.Store(host)
		m.stop = func() error {
			m.running.Store(nil)
			cancel()
			return <-ended
		}
	}
}

// confirm lets a restore begin, with one more entry.
func (g *group) confirm(m *member) {
	g.t.Helper()
	const number = 1001
	g.goOnFromCopies(m)
	must(g.t, m.host().Confirm(g.t.Context(), numbered(number, 16), Surveyed{}))
	g.acknowledged[number] = 16
}

// goOnFromCopies gives an operator's word to some members at once.
func (g *group) goOnFromCopies(members ...*member) {
	var names []string
	for _, m := range members {
		names = append(names, m.cfg.Name)
	}
	var words errgroup.Group
	for _, m := range members {
		words.Go(func() error { return m.host().GoOnFromCopies(g.t.Context(), names) })
	}
	must(g.t, words.Wait())
}

func (g *group) stop(members ...*member) {
	g.t.Helper()
	for _, m := range members {
		must(g.t, m.stop())
	}
}

func (g *group) others(but ...*member) []*member {
	return slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return slices.Contains(but, m) })
}

func (g *group) eventually(what string, holds func() bool) {
	g.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			for _, m := range g.members {
				if m.host() != nil {
					g.t.Logf("%+v", m.host().Status())
				}
			}
			g.t.Fatalf("never happened: %s", what)
		}
	}
}

func (g *group) says(m *member, words string) {
	g.t.Helper()
	g.eventually(m.cfg.Name+" says "+words, func() bool { return strings.Contains(m.host().Status().Why, words) })
}

func (g *group) leaderNow() *member {
	for _, m := range g.members {
		if m.host() != nil && m.ledger.leading.Load() {
			return m
		}
	}
	return nil
}

func (g *group) leader() (leader *member) {
	g.t.Helper()
	g.eventually("a leader", func() bool { leader = g.leaderNow(); return leader != nil })
	return leader
}

// onLeader repeats a request until a leader takes it.
func (g *group) onLeader(request func(*Host) error) (err error) {
	g.t.Helper()
	g.eventually("a leader answers", func() bool {
		err = request(g.leader().host())
		return !errors.Is(err, ErrNotLeader) && !errors.Is(err, ErrUnknown)
	})
	return err
}

func (g *group) propose(entry []byte) {
	g.t.Helper()
	must(g.t, g.onLeader(func(h *Host) error {
		return await(g.t.Context(), func(done func(error)) { h.Propose(entry, func(_ any, err error) { done(err) }) })
	}))
}

func (g *group) write(count, size int) {
	g.t.Helper()
	for range count {
		g.next++
		g.propose(numbered(g.next, size))
		g.acknowledged[g.next] = size
	}
}

// converge waits until every running member votes and agrees, and checks their stores.
func (g *group) converge() {
	g.t.Helper()
	g.write(1, 8)
	g.eventually("all members agree", func() bool {
		leader := g.leader()
		want := leader.host().Status()
		return !slices.ContainsFunc(g.members, func(m *member) bool {
			if m.host() == nil {
				return false
			}
			got := m.host().Status()
			return got.Why != "" || got.Applied != want.Committed || m.ledger.count.Load() != leader.ledger.count.Load() ||
				got.Applied != m.host().node.runnerIndex()
		})
	})
	for _, m := range g.members {
		if m.host() != nil {
			g.checkStore(m)
		}
	}
}

// runnerIndex waits for the machine lane, and returns what it has applied.
func (n *Node) runnerIndex() uint64 {
	index := make(chan uint64)
	n.do(func() { n.addTask(func() { index <- n.runner.at.Applied.Index }) })
	return <-index
}

func (g *group) checkStore(m *member) {
	g.t.Helper()
	for number, size := range g.acknowledged {
		want := numbered(number, size)
		if got, err := m.host().Store().Get(entryKey(want)); err != nil || !slices.Equal(got, want) {
			g.t.Fatalf("%s has lost entry %d: %v", m.cfg.Name, number, err)
		}
	}
}

func (m *member) id() (id uint64) {
	n := m.host().node
	n.locked(func() { id = n.state.ID })
	return id
}

func (n *Node) locked(read func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	read()
}
