package agent

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/contract"
)

// thriftPeriod is how long a job's downloads are held against it.
const thriftPeriod = 24 * time.Hour

// thrift keeps a machine whose traffic is capped from spending it on the same bytes. If a job's shards read
// more than the cache holds, each fetches them anew. So a job may download its inputs twice, and no more.
type thrift struct {
	on atomic.Bool

	mu      sync.Mutex
	since   time.Time
	fetched map[contract.Hash]uint64 // by each contract
}

// allow is asked before each of a job's downloads.
func (t *thrift) allow(job *Job, cacheBytes uint64) error {
	var inputBytes uint64
	for _, input := range job.Contract.Inputs {
		inputBytes += input.Size
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fetched == nil || time.Since(t.since) > thriftPeriod {
		t.fetched, t.since = map[contract.Hash]uint64{}, time.Now()
	}
	if t.on.Load() && inputBytes > cacheBytes && t.fetched[job.ContractHash] >= 2*inputBytes {
		return fmt.Errorf("it has downloaded a job's %s of inputs twice, since they do not fit the disk cap: to run that job, raise --disk", humanize.IBytes(inputBytes))
	}
	return nil
}

// spend follows a download that allow let through.
func (t *thrift) spend(job *Job, bytes uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fetched[job.ContractHash] += bytes
}
