package agent

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/sandbox"
)

const (
	// programLinger keeps a compiled kernel through the gaps in a job, and then
	// lets an idle agent shrink.
	programLinger = 30 * time.Second
	// startUp is time enough to connect, after which an agent with no work shrinks too.
	startUp = time.Second
)

// KernelsConfig says where and how kernels run.
type KernelsConfig struct {
	Engine sandbox.Engine
	// CacheDir holds kernels and inputs, up to CacheBytes. No other process may use it.
	CacheDir   string
	CacheBytes uint64
	// MaxIdle bounds the compiled kernels that are kept while none of their shards run.
	MaxIdle int
}

// Kernels is the real [Runner]. It fetches and compiles a job's kernel once,
// and runs its shards in the sandbox. Many agents may share one.
type Kernels struct {
	config KernelsConfig
	cache  *cache

	mu       sync.Mutex
	programs map[contract.Hash]*program
	// loading has a channel for each program that is being loaded, which is closed when that ends.
	loading map[contract.Hash]chan struct{}
}

type program struct {
	*sandbox.Program
	users     int
	idleSince time.Time
	expiry    *time.Timer
}

// SelfTest runs the known-answer test.
func SelfTest(engine sandbox.Engine) error {
	if err := sandbox.SelfTest(engine); err != nil {
		return fmt.Errorf("this machine cannot compute for a pool: %w", err)
	}
	return nil
}

// OpenKernels starts with [SelfTest], so a machine that miscomputes never takes work.
func OpenKernels(config KernelsConfig) (*Kernels, error) {
	prepareCHeap()
	if err := SelfTest(config.Engine); err != nil {
		return nil, err
	}
	cache, err := openCache(config.CacheDir, config.CacheBytes)
	if err != nil {
		return nil, err
	}
	k := &Kernels{config: config, cache: cache, programs: map[contract.Hash]*program{}, loading: map[contract.Hash]chan struct{}{}}
	time.AfterFunc(startUp, k.expire)
	return k, nil
}

// SetCacheBytes changes the cache's limit.
func (k *Kernels) SetCacheBytes(limit uint64) { k.cache.setLimit(limit) }

// Close frees the compiled kernels. Call it once no shard runs.
func (k *Kernels) Close() { k.closeIdle(0, 0) }

// Run implements [Runner].
func (k *Kernels) Run(ctx context.Context, shard Shard) (sandbox.Result, error) {
	ctx = fetchingFor(ctx, shard)
	p, err := k.acquire(ctx, shard)
	if err != nil {
		return sandbox.Result{}, err
	}
	defer k.release(p)
	return p.Run(ctx, shard.Index, sandbox.RunOptions{Timeout: shard.Job.Timeout, Gate: shard.Gate})
}

// acquire loads a job's program once for all its shards. Other jobs do not wait for that.
func (k *Kernels) acquire(ctx context.Context, shard Shard) (*program, error) {
	hash := shard.Job.ContractHash
	for {
		k.mu.Lock()
		p, loading := k.programs[hash], k.loading[hash]
		if p != nil {
			p.users++
		} else if loading == nil {
			k.loading[hash] = make(chan struct{})
		}
		k.mu.Unlock()
		if p != nil {
			return p, nil
		}
		if loading == nil {
			return k.add(ctx, shard.Job)
		}
		done := Loading(ctx)
		select {
		case <-loading:
		case <-ctx.Done():
		}
		if done(); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

func (k *Kernels) add(ctx context.Context, job *Job) (*program, error) {
	defer Loading(ctx)()
	k.closeIdle(k.config.MaxIdle, 0)
	p, err := k.load(ctx, job.Contract)
	k.mu.Lock()
	defer k.mu.Unlock()
	close(k.loading[job.ContractHash])
	delete(k.loading, job.ContractHash)
	if err != nil {
		return nil, err
	}
	p.users, p.expiry = 1, time.AfterFunc(programLinger, k.expire)
	k.programs[job.ContractHash] = p
	return p, nil
}

func (k *Kernels) release(p *program) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if p.users--; p.users == 0 {
		p.idleSince = time.Now()
		p.expiry.Reset(programLinger)
	}
}

func (k *Kernels) load(ctx context.Context, c *contract.Contract) (*program, error) {
	kernel, set, err := newJobFiles(k.cache).open(ctx, c)
	if err != nil {
		return nil, err
	}
	loaded, err := sandbox.Load(k.config.Engine, c, kernel, set)
	return &program{Program: loaded}, err
}

// expire closes the programs that have lingered, and shrinks the process once none is left.
func (k *Kernels) expire() {
	k.closeIdle(0, programLinger)
	k.mu.Lock()
	idle := len(k.programs) == 0 && len(k.loading) == 0
	k.mu.Unlock()
	if idle {
		shrink()
	}
}

// closeIdle closes the programs that have been idle for at least age, but for
// the keep newest of them.
func (k *Kernels) closeIdle(keep int, age time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	var idle []contract.Hash
	for hash, p := range k.programs {
		if p.users == 0 && time.Since(p.idleSince) >= age {
			idle = append(idle, hash)
		}
	}
	slices.SortFunc(idle, func(a, b contract.Hash) int { return k.programs[b].idleSince.Compare(k.programs[a].idleSince) })
	for _, hash := range idle[min(keep, len(idle)):] {
		p := k.programs[hash]
		delete(k.programs, hash)
		p.expiry.Stop()
		p.Close()
	}
}
