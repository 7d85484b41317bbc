package agent

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/contract"
)

const (
	// thriftPeriod is how long a job's downloads are held against it.
	thriftPeriod = 24 * time.Hour
	// trivialBytes are not worth giving a job up for, if other jobs push its small inputs out of the cache.
	trivialBytes = 16 << 20
)

// thrift keeps a machine whose traffic is capped from spending it on the same bytes. If a job's shards read more than the cache
// holds, or jobs that take turns do together, each fetches them anew. So a job may download its inputs twice, and no more.
type thrift struct {
	on atomic.Bool

	mu      sync.Mutex
	since   time.Time
	fetched map[contract.Hash]uint64 // by each contract
	// largestCache is the largest limit in this period. A larger one may hold what that did not, so the count starts again.
	largestCache uint64
}

// allow is asked before each of a job's downloads. A nil thrift allows all.
func (t *thrift) allow(job *Job, cacheBytes uint64) error {
	if t == nil {
		return nil
	}
	var inputBytes uint64
	for _, input := range job.Contract.Inputs {
		inputBytes += input.Size
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fetched == nil || time.Since(t.since) > thriftPeriod || cacheBytes > t.largestCache {
		t.fetched, t.since, t.largestCache = map[contract.Hash]uint64{}, time.Now(), cacheBytes
	}
	if t.on.Load() && t.fetched[job.ContractHash] >= max(2*inputBytes, min(trivialBytes, cacheBytes)) {
		return fmt.Errorf("it has downloaded a job's %s of inputs twice, since the disk cap does not hold all that its jobs read: to run that job, raise --disk", humanize.IBytes(inputBytes))
	}
	return nil
}

// spend follows a download that allow let through.
func (t *thrift) spend(job *Job, bytes uint64) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fetched[job.ContractHash] += bytes
}
