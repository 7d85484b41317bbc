package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

// nextKeysDir holds new keys until every folder has them. They are several files
// in several folders, so without it a crash could leave no whole set of either.
const nextKeysDir = ".next-keys"

// ChangeKeys takes the plan in dir one step through replacing its keys, and rewrites its hosts' folders.
// step is [pki.Authority.Replace] or from [RetireAsDatedBy]. If the last call was cut short, it finishes that one instead.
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
	return p, removeAtOnce(pending)
}

// removeAtOnce leaves no part of a folder under its name, which could pass for a whole set of keys.
func removeAtOnce(dir string) error {
	spent := dir + "-spent"
	return errors.Join(os.RemoveAll(spent), atomicfile.Rename(dir, spent), os.RemoveAll(spent))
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

// CheckKeysArrived asks the pool whether its nodes have the keys that are in the plan in dir. Retiring the
// old ones before that would date their end while they still sign. Nothing needs asking if no step is left to take.
func CheckKeysArrived(dir string, ask func() (client.NodeKeysList, error)) (list client.NodeKeysList, err error) {
	p, err := LoadPlan(dir)
	if _, noneCutShort := pki.LoadAuthority(filepath.Join(dir, nextKeysDir)); noneCutShort == nil || err == nil && !p.authority.Replacing() {
		return list, nil
	} else if err != nil {
		return list, err
	}
	if list, err = ask(); err != nil {
		return list, fmt.Errorf("cannot ask the pool whether every node has the new keys: %w", err)
	}
	var old, silent []string
	hosts := slices.Concat(p.Gateways, p.Keepers)
	for _, node := range list.Nodes {
		if node.Role != string(pki.Coordinator) && !slices.ContainsFunc(hosts, func(h Host) bool { return h.Name == node.Name }) {
			continue // whoever has stolen the old key can make up any name
		}
		if node.Keys == "" {
			silent = append(silent, node.Name)
		} else if node.Keys != p.authority.KeysID() {
			old = append(old, node.Name)
		}
	}
	if len(old) > 0 {
		return list, fmt.Errorf("the new keys have not reached %s: copy *.pem, *.key and keys.toml from each one's folder in %s into its settings, and restart it",
			strings.Join(slices.Compact(slices.Sorted(slices.Values(old))), ", "), dir)
	} else if len(silent) > 0 {
		return list, fmt.Errorf("the leader does not hear %s, which may lack the new keys: start or remove it", strings.Join(silent, ", "))
	}
	return list, nil
}

// RetireAsDatedBy returns the second step for [ChangeKeys]. It takes the keys' periods from the pool, whose clocks date the seals, as this host's may be wrong.
func RetireAsDatedBy(pool client.NodeKeysList) func(*pki.Authority, time.Time) (*pki.Authority, error) {
	return func(a *pki.Authority, now time.Time) (*pki.Authority, error) {
		next, err := a.Retire(pool.OldUntil)
		if err != nil {
			return nil, err
		}
		from := &next.History[len(next.History)-1].From
		byPoolsClock := from.Add(pool.Now.Sub(now)) // for the seals of deleted jobs, which the pool no longer has
		*from = slices.MinFunc([]time.Time{*from, byPoolsClock, pool.NewFrom}, time.Time.Compare).UTC().Truncate(time.Second)
		return next, nil
	}
}

// Keys returns the pool's signing keys, and whether the last two both count.
func (p *Plan) Keys() (_ pki.History, replacing bool) {
	return p.authority.History, p.authority.Replacing()
}
