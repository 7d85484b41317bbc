package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/gofrs/flock"
)

func TestAFolderHasOneHolderAtATime(t *testing.T) {
	withLocks := tryLock
	defer func() { tryLock = withLocks }()
	for name, lock := range map[string]func(*flock.Flock) (bool, error){
		"with locks":    withLocks,
		"without locks": func(*flock.Flock) (bool, error) { return false, syscall.ENOLCK },
	} {
		tryLock = lock
		dir := filepath.Join(t.TempDir(), "results")
		var holders, turns atomic.Int64
		var all sync.WaitGroup
		for range 4 {
			all.Go(func() {
				for range 300 {
					release, err := HoldFolder(dir)
					if errors.Is(err, ErrHeld) {
						continue
					} else if err != nil {
						t.Errorf("%s: %v", name, err)
						return
					}
					turns.Add(1)
					holders.Add(1)
					if _, err := HoldFolder(dir); !errors.Is(err, ErrHeld) || holders.Add(-1) != 0 {
						t.Errorf("%s: a second holder got %v", name, err)
					}
					release()
				}
			})
		}
		all.Wait()
		release, err := HoldFolder(dir)
		if err != nil {
			t.Fatalf("%s: once all are done: %v", name, err)
		}
		release()
		if left, _ := os.ReadDir(dir); turns.Load() == 0 || len(left) > 0 {
			t.Errorf("%s: %d turns left %v", name, turns.Load(), left)
		}
	}
}
