package node

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

// nextKeysDir holds new keys until every folder has them. They are several files
// in several folders, so without it a crash could leave no whole set of either.
const nextKeysDir = ".next-keys"

// ChangeKeys takes the plan in dir one step through replacing its keys, and rewrites its hosts' folders.
// step is [pki.Authority.Replace] or [pki.Authority.Retire]. If the last call was cut short, it finishes that one instead.
func ChangeKeys(dir string, step func(*pki.Authority, time.Time) (*pki.Authority, error)) (*Plan, error) {
	pending := filepath.Join(dir, nextKeysDir)
	next, err := pki.LoadAuthority(pending)
	if errors.Is(err, os.ErrNotExist) {
		next, err = prepareKeys(dir, pending, step)
	}
	if err != nil {
		return nil, err
	}
	if err := next.Save(dir); err != nil {
		return nil, err
	}
	p, err := LoadPlan(dir)
	if err != nil {
		return nil, err
	}
	if err := p.saveCredentials(p.Coordinators, p.Gateways, p.Keepers); err != nil {
		return nil, err
	}
	return p, os.RemoveAll(pending)
}

func prepareKeys(dir, pending string, step func(*pki.Authority, time.Time) (*pki.Authority, error)) (*pki.Authority, error) {
	p, err := LoadPlan(dir)
	if err != nil {
		return nil, err
	}
	next, err := step(p.authority, time.Now())
	if err != nil {
		return nil, err
	}
	draft, err := os.MkdirTemp(dir, nextKeysDir+"-*")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(draft)
	if err := errors.Join(next.Save(draft), os.RemoveAll(pending)); err != nil {
		return nil, err
	}
	return next, atomicfile.Rename(draft, pending)
}

// Keys returns the pool's signing keys, and whether the last two both count.
func (p *Plan) Keys() (_ pki.History, replacing bool) {
	return p.authority.History, p.authority.Replacing()
}
