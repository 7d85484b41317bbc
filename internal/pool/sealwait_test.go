package pool

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

const largeShards, largeBlockLevel = 1 << 15, 7

// caughtOnALargeBlock has a job whose first shards have their votes, and a new leader that has yet to start. The first block has caught bug.
func caughtOnALargeBlock(t *testing.T, voted uint64) *script {
	s := scriptOf(t, "rule SearchPercent 300\ntrusted bug twin ann bob cy dee")
	if err := s.submit(largeShards); err != nil {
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
	for start := uint64(0); start < voted; start += 1 << largeBlockLevel {
		for _, name := range []string{"ann", "bob", "cy", "dee"} {
			vote(name, "right", start)
		}
	}
	if j := s.ledger.Job(s.job); j.Accepted() != voted || len(s.ledger.CatchesIn(j)) != 1 {
		t.Fatalf("the job is %q, with %d catches", describeJob(j), len(s.ledger.CatchesIn(j)))
	}
	s.do("skip 1; lead")
	return s
}

func (s *script) wantSearching(want bool, when string) {
	s.t.Helper()
	if s.dispatcher.Searching(s.job) != want {
		s.t.Errorf("%s, the seal waits for a search: %v", when, !want)
	}
}

func TestAJobSaysWhyItsSealIsLate(t *testing.T) {
	s := caughtOnALargeBlock(t, largeShards)
	s.do("attach bug twin ann bob cy dee; start")
	wantWhy := func(want string) {
		t.Helper()
		if why := s.dispatcher.Finishing(s.job); !strings.Contains(why, want) {
			t.Errorf("the job says %q, and not %q", why, want)
		}
	}
	s.wait(5 * time.Minute)
	s.wantSearching(true, "while no probe is answered")
	wantWhy("searching")
	s.do("work")
	wantWhy("added up")
	s.do("ban ann; ban bob; ban cy; wait 1")
	wantWhy("need more votes")
}

func TestASearchWaitsOutItsLiarsPauseWhileTheJobGoesOn(t *testing.T) {
	for name, steps := range map[string]string{
		"before it narrows": "pause bug; start",
		"while it narrows":  "start; pause bug",
	} {
		t.Run(name, func(t *testing.T) {
			s := caughtOnALargeBlock(t, largeShards-1<<largeBlockLevel)
			s.do("attach bug twin ann bob cy; " + steps)
			for range 60 {
				s.answerProbes()
			}
			s.do("attach bug")
			for range 60 {
				s.answerProbes()
			}
			s.wantNoWholeBlockSent()
			s.wantSearching(false, "once the liar is back")
		})
	}
}

// answerProbes lets a second pass, in which those at work answer their leases of the first block rightly.
func (s *script) answerProbes() {
	s.wait(time.Second)
	for id, leases := range s.holds {
		presence, _, _ := s.dispatcher.Presence(id)
		for _, l := range slices.Clone(leases) {
			if l.Span.Start < 1<<largeBlockLevel && presence.Capacity.Slots > 0 {
				s.answerLease(id, l, "right", 1)
			}
		}
	}
}

func TestProbesGoFirstOnceASealWaitsForThem(t *testing.T) {
	s := caughtOnALargeBlock(t, largeShards)
	s.do("attach twin; start")
	s.do("wait 20")
	if leases := s.holds[s.ids["twin"]]; len(leases) != 1 || !leases[0].Urgent {
		t.Errorf("it holds %v", leases)
	}
}

func TestANewLeaderRepeatsNoSearchThatIsOver(t *testing.T) {
	for name, c := range map[string]struct {
		steps      string
		isRepeated bool
	}{
		"it is over":              {"work", false},
		"it is under way":         {"wait 10", true},
		"the rules cannot log it": {"version 6; work", true},
	} {
		s := caughtOnALargeBlock(t, largeShards)
		s.do("attach bug twin ann bob cy dee; start")
		s.do(c.steps)
		s.reload()
		s.do("lead; attach bug twin ann bob cy dee; start")
		s.wantSearching(c.isRepeated, "if "+name)
	}
}

func (s *script) wantNoWholeBlockSent() {
	s.t.Helper()
	for id, leases := range s.issued {
		for _, l := range leases {
			if l.Span.Start == 0 && l.Span.Level == largeBlockLevel {
				s.t.Errorf("%s was sent the whole block", s.ledger.Worker(id).Name())
			}
		}
	}
}

func TestANewLeaderMeetsALiarBeforeItSendsOthersItsWholeBlock(t *testing.T) {
	s := caughtOnALargeBlock(t, largeShards)
	s.do("attach twin ann bob cy dee; start")
	s.do("wait 5; attach bug; wait 1")
	s.wantNoWholeBlockSent()
	if len(s.issued[s.ids["bug"]]) == 0 {
		t.Error("the liar was sent no part of it")
	}
}
