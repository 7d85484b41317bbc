package objects

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
)

func TestOnlyPutsThatKeepFailingCountAgainstALeader(t *testing.T) {
	type put struct {
		from, to time.Duration // in seconds
		err      error
	}
	cut, full := errors.New("c2 is cut off"), fmt.Errorf("c3: %w", ErrFull)
	twice := func(err error) []put { return []put{{0, 1, err}, {12, 13, err}} }
	for name, test := range map[string]struct {
		puts    []put
		failing bool
	}{
		"refused again and again":       {twice(minio.ErrorResponse{StatusCode: 404}), true},
		"cut off beside a full disk":    {twice(errors.Join(errors.Join(cut), full)), true},
		"given up by those who wait":    {[]put{{0, 30, context.Canceled}, {31, 61, context.Canceled}}, true},
		"most disks are full":           {twice(errors.Join(errors.Join(full), full)), false},
		"the bucket is full":            {twice(minio.ErrorResponse{StatusCode: 507}), false},
		"callers hang up":               {twice(context.Canceled), false},
		"a blip":                        {[]put{{0, 1, cut}, {2, 3, cut}}, false},
		"two blips":                     {[]put{{0, 1, cut}, {500, 501, cut}}, false},
		"some succeed":                  {[]put{{0, 1, cut}, {5, 6, nil}, {12, 13, cut}}, false},
		"all share a link that is slow": {[]put{{0, 10, context.DeadlineExceeded}, {5, 15, context.DeadlineExceeded}}, false},
	} {
		s, start := new(Store), time.Now().Add(-test.puts[len(test.puts)-1].to*time.Second)
		for _, p := range test.puts {
			s.streak.notePut(start.Add(p.from*time.Second), start.Add(p.to*time.Second), p.err)
		}
		if err := s.Failing(); (err != nil) != test.failing {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACoordinatorKnowsWhetherItReachesAMajorityWithRoom(t *testing.T) {
	holders := startHolders(t, 3, nil)
	leader, follower := holders[0], holders[1]
	follower.disk.full.Store(true)
	holders[2].down.Store(true)
	eventually(t, "both would fail", func() bool { return leader.Failing() != nil && follower.Failing() != nil })
	holders[2].down.Store(false)
	eventually(t, "both could store", func() bool { return leader.Failing() == nil && follower.Failing() == nil })
}

func TestALeaderFailsIfMostOfItsPutsDo(t *testing.T) {
	for failuresInTen, want := range map[int]bool{1: false, 4: false, 7: true, 9: true} {
		s, began := new(Store), time.Now().Add(-time.Minute)
		for second := range 60 {
			var err error
			if second*3%10 < failuresInTen {
				err = errors.New("the bucket refuses")
			}
			at := began.Add(time.Duration(second) * time.Second)
			s.streak.notePut(at, at.Add(time.Second/2), err)
			if failing := s.streak.failing != nil; second > 40 && failing != want {
				t.Fatalf("with %d failures in ten, at second %d it counts as failing: %v", failuresInTen, second, failing)
			}
		}
		for range mostOwed {
			s.streak.notePut(time.Now(), time.Now(), nil)
		}
		if err := s.Failing(); err != nil {
			t.Errorf("the bucket is back, and yet: %v", err)
		}
	}
}
