// Package volunteer runs an agent on somebody's own machine, on their terms.
//
// Everything lives in one folder, the [Home]. Commands and the running agent
// talk only through its files, so the agent listens on no socket:
//
//	membership.json  the worker's key and its pool; deleting it stops the agent
//	settings.toml    the volunteer's terms, which the agent reads every second
//	status.json      what the agent is doing and has done, which only it writes
//	lock             held by the running agent
//	spool/, cache/   unfinished business with the pool; kernels and inputs
package volunteer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
)

const (
	membershipFile = "membership.json"
	settingsFile   = "settings.toml"
	statusFile     = "status.json"
	lockFile       = "lock"
	spoolDir       = "spool"
	cacheDir       = "cache"

	// formatVersion is that of every file in a home.
	formatVersion = 1

	// lockPatience outlasts a look at the lock by another command, and an agent that is stopping.
	lockPatience = 3 * time.Second
	lockRetry    = 20 * time.Millisecond
)

// Home is the folder of one worker.
type Home string

// DefaultHome returns this user's home, which is empty if the user has no folder.
func DefaultHome() Home {
	base, err := os.UserConfigDir()
	if runtime.GOOS == "windows" {
		base, err = os.UserCacheDir() // the config folder roams, which would clone the key
	}
	if err != nil {
		return ""
	}
	return Home(filepath.Join(base, "tidepool", "agent"))
}

func (h Home) path(name string) string { return filepath.Join(string(h), name) }

// lock keeps a second agent out of the home, until it is released.
func (h Home) lock(ctx context.Context) (release func(), err error) {
	if err := os.MkdirAll(string(h), 0o700); err != nil {
		return nil, fmt.Errorf("the agent needs a folder of its own (see --dir): %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, lockPatience)
	defer cancel()
	lock := flock.New(h.path(lockFile))
	if _, err := lock.TryLockContext(ctx, lockRetry); errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("an agent is already running in %s", h)
	} else if err != nil {
		return nil, err
	}
	return func() { _ = lock.Close() }, nil
}

func (h Home) running() bool {
	lock := flock.New(h.path(lockFile))
	defer lock.Close()
	free, err := lock.TryRLock()
	return err == nil && !free
}

// foreignFolder returns a spool or cache, such as /var/spool, that no agent made. An agent deletes files in both.
func (h Home) foreignFolder() string {
	var status Status
	if h.loadJSON(statusFile, &status) == nil && status.Version > 0 && status.State != "" {
		return ""
	}
	for _, name := range []string{spoolDir, cacheDir} {
		if files, _ := os.ReadDir(h.path(name)); len(files) > 0 {
			return h.path(name)
		}
	}
	return ""
}

// Leave stops the agent, deletes the worker's key and every other file that
// the agent made, and returns its last status.
func (h Home) Leave(ctx context.Context) (Status, error) {
	if err := os.Remove(h.path(membershipFile)); errors.Is(err, fs.ErrNotExist) {
		return Status{}, h.errNotJoined()
	} else if err != nil {
		return Status{}, err
	}
	release, err := h.lock(ctx)
	if err != nil {
		return Status{}, fmt.Errorf("the key is deleted, but the other files are not: %w", err)
	}
	release()
	last := h.lastStatus().stopped("this machine has left the pool")
	for _, name := range []string{membershipFile, settingsFile, statusFile, spoolDir, cacheDir, lockFile} {
		err = errors.Join(err, os.RemoveAll(h.path(name)))
	}
	_ = os.Remove(string(h)) // stays if it holds the volunteer's own files
	return last, err
}

func (h Home) saveJSON(name string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(h.path(name), content, 0o600)
}

func (h Home) loadJSON(name string, into any) error {
	content, err := os.ReadFile(h.path(name))
	if err != nil {
		return err
	}
	return json.Unmarshal(content, into)
}
