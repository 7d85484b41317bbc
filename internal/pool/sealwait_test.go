package pool

import (
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

const (
	largeBlockLevel = 7
	// longestBlockWait is 32 times the shards' two seconds.
	longestBlockWait = 64 * time.Second
)

// caughtOnALargeBlock has a job with all its votes, and a new leader that has yet to start. The first block has caught bug.
func caughtOnALargeBlock(t *testing.T, attached string) *script {
	const shards = 1 << 15
	s := scriptOf(t, "rule SearchPercent 300\ntrusted bug twin ann bob cy dee")
	if err := s.submit(shards); err != nil {
		t.Fatal(err)
	}
	vote := func(name, value string, start uint64) {
		hash := answerOf(value).Hash
		s.count(&schema.Vote{
			Worker: uint32(s.ids[name]), Job: s.job, Start: start, Level: largeBlockLevel, Hash: hash[:], Value: &schema.Tail{},
			Drawn: s.ledger.Pool().Applied, Seconds: 2 << largeBlockLevel,
		})
	}
	vote("bug", "wrong", 0)
	for start := uint64(0); start < shards; start += 1 << largeBlockLevel {
		for _, name := range []string{"ann", "bob", "cy", "dee"} {
			vote(name, "right", start)
		}
	}
	if j := s.ledger.Job(s.job); j.Unsettled() > 0 || len(s.ledger.CatchesIn(j)) != 1 {
		t.Fatalf("the job is %q, with %d catches", describeJob(j), len(s.ledger.CatchesIn(j)))
	}
	s.do("skip 1; lead; attach " + attached + "; start")
	return s
}

func (s *script) wantSearching(want bool, when string) {
	s.t.Helper()
	if s.dispatcher.Searching(s.job) != want {
		s.t.Errorf("%s, the seal waits for a search: %v", when, !want)
	}
}

// Each step of a search allows three times as long as one slot needs for the block, which is a quarter of an hour here.
func TestASlowSearchHoldsASealOnlyAsLongAsABlockMay(t *testing.T) {
	for name, attached := range map[string]string{"the liar is slow": "bug twin ann bob cy dee", "the liar has gone": "twin ann bob cy dee"} {
		t.Run(name, func(t *testing.T) {
			s := caughtOnALargeBlock(t, attached)
			s.wait(longestBlockWait - time.Second)
			s.wantSearching(true, "within the wait")
			if why := s.dispatcher.Finishing(s.job); !strings.Contains(why, "searching") {
				t.Errorf("the job says %q", why)
			}
			s.wait(20 * time.Second)
			s.wantSearching(false, "after the wait")
			if why := s.dispatcher.Finishing(s.job); !strings.Contains(why, "added up") {
				t.Errorf("the job says %q", why)
			}
		})
	}
}

func TestASealWaitsLongerForAMachineThatHasRepeatedALie(t *testing.T) {
	s := caughtOnALargeBlock(t, "twin")
	s.do("wait 30; answer twin 0-127 wrong")
	s.wait(longestBlockWait)
	s.wantSearching(true, "while the twin runs the block")
	s.wait(2 * longestBlockWait)
	s.wantSearching(false, "though the twin never answers")
}

func TestANewLeaderMeetsALiarBeforeItSendsOthersItsWholeBlock(t *testing.T) {
	s := caughtOnALargeBlock(t, "twin ann bob cy dee")
	s.do("wait 5; attach bug; wait 1")
	for id, leases := range s.issued {
		for _, l := range leases {
			if l.Span.Level == largeBlockLevel {
				t.Errorf("%s was sent the whole block", s.ledger.Worker(id).Name())
			}
		}
	}
	if len(s.issued[s.ids["bug"]]) == 0 {
		t.Error("the liar was sent no part of it")
	}
}

func TestAJobWhoseVotesWereVoidedSaysSo(t *testing.T) {
	s := caughtOnALargeBlock(t, "cy dee")
	s.do("ban ann; ban bob; ban cy; wait 5")
	if why := s.dispatcher.Finishing(s.job); !strings.Contains(why, "need more votes") {
		t.Errorf("the job says %q", why)
	}
}
