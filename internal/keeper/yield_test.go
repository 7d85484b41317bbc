package keeper

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A partStore gives so many whole parts, and then an empty one.
type partStore struct {
	replica.Reader
	part []byte
	left int
}

func (s *partStore) Get([]byte) ([]byte, error) {
	if s.left--; s.left < 0 {
		return nil, nil
	}
	return s.part, nil
}

func TestOthersRunWhileALargeValueIsRead(t *testing.T) {
	const parts = 64
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var turns atomic.Int64
	var read atomic.Bool
	defer read.Store(true)
	go func() {
		for ; !read.Load(); runtime.Gosched() {
			turns.Add(1)
		}
	}()
	value, err := ReadValue(&partStore{part: make([]byte, ledger.PartBytes), left: parts}, []byte("root"))
	if err != nil || len(value) != parts*ledger.PartBytes || turns.Load() < parts*3/4 {
		t.Errorf("it read %d bytes, and gave way %d times: %v", len(value), turns.Load(), err)
	}
}
