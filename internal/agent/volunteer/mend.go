package volunteer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// troubleLasts keeps a fault in the status while the pool holds work back from an agent that returns it.
const troubleLasts = 15 * time.Minute

// mend puts back what a cleaner, a virus scanner or a bad disk has taken from a running agent's folder.
func (d *daemon) mend() error {
	if _, err := os.Stat(d.home.path(statusFile)); err != nil {
		d.saved = Status{}
	}
	if m, err := d.home.membership(); errors.Is(err, errDamaged) {
		if err := d.home.saveJSON(membershipFile, d.membership); err != nil {
			return err
		}
	} else if err == nil {
		d.membership = m // its pin moves with the pool's keys
		if d.membership.sentTerms = d.governor.office.sent; m.sentTerms != d.membership.sentTerms {
			if err := d.home.editMembership(func(m *membership) { m.sentTerms = d.membership.sentTerms }); err != nil {
				return err
			}
		}
	}
	// Writing for no cause would keep a resting laptop's disk awake.
	suspect := d.sensedAt.IsZero() || d.broken != nil || d.runner.trouble() != ""
	return cmp.Or(d.lock.renew(), mendFolder(d.home.path(spoolDir), suspect), mendFolder(d.home.path(cacheDir), suspect))
}

// mendFolder makes dir a folder. If it is suspect, it also sees to it that the agent can write there, or says why not.
func mendFolder(dir string, suspect bool) error {
	if info, err := os.Lstat(dir); err == nil && info.Mode().IsRegular() {
		_ = os.Remove(dir)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil || !suspect {
		return err
	}
	probe := filepath.Join(dir, ".probe")
	defer os.Remove(probe)
	err := os.WriteFile(probe, []byte{0}, 0o600)
	if errors.Is(err, fs.ErrPermission) && os.Chmod(dir, 0o700) == nil {
		err = os.WriteFile(probe, []byte{0}, 0o600)
	}
	return err
}

// watchedRunner remembers why the machine last failed to run a shard, until it runs one.
type watchedRunner struct {
	agent.Runner
	last atomic.Pointer[trouble]
}

type trouble struct {
	err error
	at  time.Time
}

func (w *watchedRunner) Run(ctx context.Context, shard agent.Shard) (sandbox.Result, error) {
	result, err := w.Runner.Run(ctx, shard)
	switch {
	case ctx.Err() != nil, errors.Is(err, agent.ErrCrowded):
	case agent.IsMachinesFault(err):
		w.last.Store(&trouble{err, time.Now()})
	default:
		w.last.Store(nil)
	}
	return result, err
}

// trouble is empty if the machine has none.
func (w *watchedRunner) trouble() string {
	if t := w.last.Load(); t != nil && time.Since(t.at) < troubleLasts {
		return fmt.Sprintf("this machine had to give its work back: %v", t.err)
	}
	return ""
}
