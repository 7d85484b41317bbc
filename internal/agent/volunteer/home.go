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
//	updates/         newer versions of this program
//	agent.log        where the system keeps no log for it
package volunteer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"

	"github.com/rogpeppe/go-internal/robustio"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
)

const (
	membershipFile = "membership.json"
	settingsFile   = "settings.toml"
	statusFile     = "status.json"
	lockFile       = "lock"
	spoolDir       = "spool"
	cacheDir       = "cache"
	updatesDir     = "updates"
	logFile        = "agent.log"
	oldLogFile     = "agent.old.log"
	// stopFile stops an agent that no service manager can.
	stopFile = "stop"
	// settingsLockFile is apart from the settings, since each change replaces their file.
	settingsLockFile = "settings.lock"

	// formatVersion is that of every file in a home.
	formatVersion = 1
)

// Home is the folder of one worker.
type Home string

// homeFiles are all that an agent makes in its home.
var homeFiles = []string{membershipFile, settingsFile, statusFile, spoolDir, cacheDir, updatesDir, logFile, oldLogFile, stopFile, settingsLockFile, lockFile}

// draft matches what a crash leaves of a file that was being saved.
var draft = regexp.MustCompile(`^\.(membership\.json|settings\.toml|status\.json)-[A-Z2-7]{10}$`)

func isHomeFile(name string) bool { return slices.Contains(homeFiles, name) || draft.MatchString(name) }

// DefaultHome returns this user's home or, if only that has joined a pool, the one of the machine's service.
func DefaultHome() Home {
	if userHome().checkJoined() != nil && machineHome().checkJoined() == nil {
		return machineHome()
	}
	return userHome()
}

// userHome is empty if the user has no folder.
func userHome() Home {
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

// checkOwn refuses a folder that is not yet an agent's, if it holds something under a name that an agent writes or deletes.
func (h Home) checkOwn() error {
	if _, err := h.membership(); !errors.Is(err, ErrNotJoined) && !errors.Is(err, errDamaged) {
		return nil
	}
	if _, err := h.settings(); h.hasAgentsStatus() || err == nil && h.checkJoined() == nil {
		return nil // beside an agent's status or terms, a damaged key is the agent's too
	}
	for _, name := range homeFiles {
		if h.isForeign(name) {
			return fmt.Errorf("the agent would replace or delete %s: give --dir a folder of its own", h.path(name))
		}
	}
	return nil
}

func (h Home) hasAgentsStatus() bool {
	var status struct {
		State           State
		ConfirmedShards *uint64 `json:"confirmed_shards"`
	}
	return h.loadJSON(statusFile, &status) == nil && status.State != "" && status.ConfirmedShards != nil
}

// ownLog matches the start of an agent's log, and an empty one, which a shell makes before join starts.
var ownLog = regexp.MustCompile(`\A(\z|tidepool: |time=\S+ level=[A-Z]+ msg=)`)

// isForeign passes what a failed join leaves, and the log of an agent that had not joined.
func (h Home) isForeign(name string) bool {
	info, err := os.Lstat(h.path(name))
	if err != nil {
		return false
	}
	switch name {
	case spoolDir, cacheDir, updatesDir:
		files, err := os.ReadDir(h.path(name))
		return err != nil || len(files) > 0
	case lockFile, settingsLockFile:
		return !info.Mode().IsRegular() || info.Size() > 0
	case logFile, oldLogFile:
		if !info.Mode().IsRegular() || info.Size() > maxLogBytes {
			return true
		}
		text, err := h.load(name)
		return err != nil || !ownLog.Match(text)
	case settingsFile:
		_, err := h.settings()
		return err != nil
	}
	return true
}

// Departure is a machine's last status.
type Departure struct {
	Status
	// Untold says why the pool may not know that it has left.
	Untold string `json:"untold,omitempty"`
}

// Leave stops the agent, tells the pool if it can, and deletes the worker's key and every other file that the agent made.
func (h Home) Leave(ctx context.Context) (Departure, error) {
	if h.checkJoined() == nil && h.checkOwn() != nil {
		return Departure{}, fmt.Errorf("%w: no agent made %s", ErrNotJoined, h.path(membershipFile))
	}
	m, untold := h.membership()
	if err := os.Remove(h.path(membershipFile)); errors.Is(err, fs.ErrNotExist) {
		return Departure{}, h.errNotJoined()
	} else if err != nil {
		return Departure{}, err
	}
	if !h.awaitRunning(false, stopPatience) {
		return Departure{}, fmt.Errorf("the key is deleted, but the other files are not: an agent still runs in %s", h)
	}
	last := Departure{Status: h.lastStatus().stopped("this machine has left the pool")}
	if untold != nil {
		last.Untold = "its key could not be read"
	} else if err := h.sayFarewell(ctx, m); err != nil {
		last.Untold = err.Error()
	}
	return last, h.removeFiles()
}

func (h Home) removeFiles() error {
	store, _ := h.updates()
	entries, err := os.ReadDir(string(h))
	for _, entry := range entries {
		if entry.Name() == updatesDir { // earlier releases joined beside a volunteer's own folder of that name
			err = errors.Join(err, store.Clear())
		} else if isHomeFile(entry.Name()) {
			err = errors.Join(err, robustio.RemoveAll(h.path(entry.Name())))
		}
	}
	_ = os.Remove(string(h)) // stays if it holds the volunteer's own files
	return err
}

func (h Home) save(name string, content []byte) error {
	err := h.asAccount(func() error { return atomicfile.Write(h.path(name), content, 0o600) })
	switch {
	case name != settingsFile && name != statusFile:
	case err == nil:
		h.share(name)
	case h.asAccount(func() error { return overwrite(h.path(name), content) }) == nil:
		return nil
	}
	return err
}

// overwrite needs no new block for a small file, so a full disk hides no status and refuses no pause.
// Spaces cover what is left of the old text.
func overwrite(path string, content []byte) error {
	old, err := os.Lstat(path)
	if err != nil {
		return err
	} else if !old.Mode().IsRegular() {
		return fs.ErrInvalid
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Concat(content, bytes.Repeat([]byte(" "), max(int(old.Size())-len(content), 0))))
	return errors.Join(err, file.Sync(), file.Close())
}

// load waits out a rename, during which Windows opens the file for nobody.
func (h Home) load(name string) (content []byte, err error) {
	err = h.asAccount(func() (err error) {
		content, err = robustio.ReadFile(h.path(name))
		return err
	})
	return content, err
}

func (h Home) saveJSON(name string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return h.save(name, content)
}

func (h Home) loadJSON(name string, into any) error {
	content, err := h.load(name)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, into)
}

// maxLogBytes bounds the log, and the one before it.
const maxLogBytes = 1 << 20

// Log returns the log of an agent that has no terminal or journal. It holds no file open, so others may delete it.
func (h Home) Log() io.Writer { return logWriter{h} }

type logWriter struct{ home Home }

func (w logWriter) Write(line []byte) (int, error) {
	path := w.home.path(logFile)
	if info, err := os.Stat(path); err == nil && info.Size()+int64(len(line)) > maxLogBytes {
		if err := os.Rename(path, w.home.path(oldLogFile)); err != nil {
			return 0, err
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Write(line)
}
