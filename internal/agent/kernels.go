package agent

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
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
	config     KernelsConfig
	cache      cache
	cacheBytes atomic.Uint64
	loading    chan struct{} // held by the one goroutine that uses the cache

	mu       sync.Mutex
	programs map[contract.Hash]*program
}

type program struct {
	*sandbox.Program
	blobs     []blob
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
	k := &Kernels{config: config, loading: make(chan struct{}, 1), programs: make(map[contract.Hash]*program)}
	k.cacheBytes.Store(config.CacheBytes)
	k.cache = cache{
		dir:        config.CacheDir,
		limitBytes: k.cacheBytes.Load,
		makeRoom:   func() bool { return k.closeIdle(0, 0) },
		open:       make(map[contract.Hash]int),
	}
	time.AfterFunc(startUp, k.expire)
	return k, os.MkdirAll(config.CacheDir, 0o700)
}

// SetCacheBytes changes the cache's limit. If a download is under way, or
// running shards need more, the cache shrinks at the next download.
func (k *Kernels) SetCacheBytes(limit uint64) {
	if k.cacheBytes.Swap(limit) <= limit {
		return
	}
	select {
	case k.loading <- struct{}{}:
		_ = k.cache.reserve(0, "")
		<-k.loading
	default:
	}
}

// Close frees the compiled kernels. Call it once no shard runs.
func (k *Kernels) Close() { k.closeIdle(0, 0) }

// Run implements [Runner].
func (k *Kernels) Run(ctx context.Context, shard Shard) (sandbox.Result, error) {
	p, err := k.acquire(ctx, shard)
	if err != nil {
		return sandbox.Result{}, err
	}
	defer k.release(p)
	return p.Run(ctx, shard.Index, sandbox.RunOptions{Timeout: shard.Job.Timeout, Gate: shard.Gate})
}

func (k *Kernels) acquire(ctx context.Context, shard Shard) (*program, error) {
	if p := k.use(shard.Job); p != nil {
		return p, nil
	}
	defer Loading(ctx)()
	select {
	case k.loading <- struct{}{}:
		defer func() { <-k.loading }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if p := k.use(shard.Job); p != nil { // loaded while we waited
		return p, nil
	}
	k.closeIdle(k.config.MaxIdle, 0)
	p, err := k.load(ctx, shard.Job.Contract, shard.Blobs)
	if err != nil {
		return nil, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	p.users, p.expiry = 1, time.AfterFunc(programLinger, k.expire)
	k.programs[shard.Job.ContractHash] = p
	return p, nil
}

func (k *Kernels) use(job *Job) *program {
	k.mu.Lock()
	defer k.mu.Unlock()
	p := k.programs[job.ContractHash]
	if p != nil {
		p.users++
	}
	return p
}

func (k *Kernels) release(p *program) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if p.users--; p.users == 0 {
		p.idleSince = time.Now()
		p.expiry.Reset(programLinger)
	}
}

func (k *Kernels) load(ctx context.Context, c *contract.Contract, source BlobSource) (_ *program, err error) {
	p := new(program)
	defer func() {
		if err != nil {
			k.closeBlobs(p)
		}
	}()
	inputs := make(map[string][]byte, len(c.Inputs))
	for _, input := range c.Inputs {
		b, err := k.cache.get(ctx, source, input.Hash, input.Size)
		if err != nil {
			return nil, fmt.Errorf("input %s: %w", input.Name, err)
		}
		p.blobs, inputs[input.Name] = append(p.blobs, b), b.bytes
	}
	kernel, err := k.cache.get(ctx, source, c.Kernel, contract.MaxKernelBytes)
	if err != nil {
		return nil, fmt.Errorf("kernel: %w", err)
	}
	p.blobs = append(p.blobs, kernel)
	if p.Program, err = sandbox.Load(k.config.Engine, c, kernel.bytes, inputs); err != nil {
		return nil, err
	}
	return p, nil
}

func (k *Kernels) closeBlobs(p *program) {
	for _, b := range p.blobs {
		k.cache.close(b)
	}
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
// the keep newest of them. It reports whether it closed any.
func (k *Kernels) closeIdle(keep int, age time.Duration) bool {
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
		k.closeBlobs(p)
	}
	return len(idle) > keep
}
