package cacheusers

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
)

func TestEachFileHasOneOfItsJobsThroughRestarts(t *testing.T) {
	const files, jobs = 8, 5
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	first, last := map[contract.Hash]uint64{}, map[contract.Hash]uint64{}
	has := func(file contract.Hash) bool { return first[file] != 0 }
	users := Open(dir, has)
	for step := range 500 {
		file, job := contract.Hash{byte(random.IntN(files))}, 1+random.Uint64N(jobs)
		switch random.IntN(6) {
		case 0:
			users.Forget(file)
			delete(first, file)
			delete(last, file)
		case 1: // somebody removes it while the machine is off
			delete(first, file)
			users, last = Open(dir, has), maps.Clone(first)
		default:
			users.Note(file, job)
			if last[file] = job; !has(file) {
				first[file] = job
			}
		}
		got := map[contract.Hash]uint64{}
		for _, job := range users.SomeJobs(jobs) {
			for _, file := range users.FilesOf(job) {
				got[file] += job
			}
		}
		if !maps.Equal(got, last) {
			t.Fatalf("after step %d the users are %v, not %v", step, got, last)
		}
	}
}
