// Package cacheusers remembers which job each file of a cache is there for, so that the file can go once that job is deleted.
//
// One job for each file is enough. While it lives, the cache may keep the file. Once it is deleted,
// another job that needs the file fetches it again, in its own name.
//
// On disk, each note is an empty file named FILE.JOB. It takes no room, and cannot be half written.
package cacheusers

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidepool-compute/tidepool/contract"
)

// Users is safe for concurrent use. It ignores a failing disk, as a cache does.
type Users struct {
	dir string

	mu     sync.Mutex
	byFile map[contract.Hash]user
	byJob  map[uint64]map[contract.Hash]bool
}

// Only the first is on disk, since jobs that run side by side take turns at being the last.
type user struct{ first, last uint64 }

// Open reads the notes in a folder of their own, and removes those of files that the cache no longer has.
func Open(dir string, has func(file contract.Hash) bool) *Users {
	u := &Users{dir: dir, byFile: map[contract.Hash]user{}, byJob: map[uint64]map[contract.Hash]bool{}}
	notes, _ := os.ReadDir(u.dir)
	for _, note := range notes {
		name, digits, _ := strings.Cut(note.Name(), ".")
		file, badName := contract.ParseHash(name)
		job, badJob := strconv.ParseUint(digits, 16, 64)
		if badName != nil || badJob != nil {
			continue
		}
		if _, isKnown := u.byFile[file]; !isKnown && has(file) {
			u.add(file, user{job, job})
		} else {
			_ = os.Remove(u.path(file, job))
		}
	}
	return u
}

func (u *Users) path(file contract.Hash, job uint64) string {
	return filepath.Join(u.dir, fmt.Sprintf("%s.%016x", file, job))
}

// Note says that a job uses a file. Call it before the file is written.
func (u *Users) Note(file contract.Hash, job uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if was, isKnown := u.byFile[file]; !isKnown {
		_ = os.MkdirAll(u.dir, 0o700)
		_ = os.WriteFile(u.path(file, job), nil, 0o600)
		u.add(file, user{job, job})
	} else if was.last != job {
		u.remove(file, was)
		u.add(file, user{was.first, job})
	}
}

// Forget is for a file that has left the cache.
func (u *Users) Forget(file contract.Hash) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if was, isKnown := u.byFile[file]; isKnown {
		_ = os.Remove(u.path(file, was.first))
		u.remove(file, was)
	}
}

func (u *Users) add(file contract.Hash, by user) {
	if u.byJob[by.last] == nil {
		u.byJob[by.last] = map[contract.Hash]bool{}
	}
	u.byFile[file], u.byJob[by.last][file] = by, true
}

func (u *Users) remove(file contract.Hash, by user) {
	delete(u.byFile, file)
	delete(u.byJob[by.last], file)
	if len(u.byJob[by.last]) == 0 {
		delete(u.byJob, by.last)
	}
}

// SomeJobs draws at most so many of the jobs that have files. To ask after those again and again covers any number at a fixed cost.
func (u *Users) SomeJobs(most int) []uint64 {
	u.mu.Lock()
	jobs := slices.Collect(maps.Keys(u.byJob))
	u.mu.Unlock()
	rand.Shuffle(len(jobs), func(i, j int) { jobs[i], jobs[j] = jobs[j], jobs[i] })
	return jobs[:min(len(jobs), most)]
}

// FilesOf returns the files that are there for a job.
func (u *Users) FilesOf(job uint64) []contract.Hash {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Collect(maps.Keys(u.byJob[job]))
}
