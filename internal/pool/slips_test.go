package pool

import (
	"fmt"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestASlipThatRepeatsStartsASearch(t *testing.T) {
	t.Run("as a catch does on a quiet fleet", func(t *testing.T) { wantSearchIfRepeated(t) })
	wantSearchIfRepeated(t, "fay", "gil", "hal")
}

func wantSearchIfRepeated(t *testing.T, slippers ...string) {
	for again, wantCaught := range map[string]bool{"wrong": true, "right": false} {
		s := scriptOf(t, "rule SearchPercent 300\ntrusted bug twin@bug ann bob cy dee fay gil hal\nsubmit 3")
		for shard, name := range slippers {
			s.steps(fmt.Sprintf("vote ann %[1]d right\nvote %[2]s %[1]d wrong drawn\nvote bob %[1]d right drawn\nvote cy %[1]d right drawn\nvote dee %[1]d right drawn", shard, name))
		}
		s.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: s.job}})
		s.steps("submit 1\nlead\nattach bug\nstart\nwork bug=wrong\nattach ann bob cy dee\nwait 10\nattach twin\nwork twin=wrong bug=" + again)
		if s.ledger.Job(2).Unsettled() > 0 || s.ledger.Noisy() != (slippers != nil) {
			t.Fatalf("the job is %q, and the fleet is noisy: %v", describeJob(s.ledger.Job(2)), s.ledger.Noisy())
		}
		twin := s.ledger.Worker(s.ids["twin"])
		if wasAsked := len(s.issued[twin.ID()]) > 0; wasAsked != wantCaught || twin.MayVote() == wantCaught {
			t.Errorf("the slip was %s when run again. The machine with the same bug was asked: %v, and may vote: %v", again, wasAsked, twin.MayVote())
		}
	}
}

func TestANewLeaderTakesUpTheSearchAfterASlip(t *testing.T) {
	for name, c := range map[string]struct {
		before, present string
		wantCaught      bool
	}{
		"it is yet to be repeated": {"wait 2", "bug", true},
		"it has been repeated":     {"answer bug 0 wrong", "bug", true},
		"its machine has gone":     {"wait 2", "", true},
		"it was a passing fault":   {"work", "bug", false},
	} {
		t.Run(name, func(t *testing.T) {
			s := scriptOf(t, "rule SearchPercent 300\ntrusted bug twin@bug ann bob cy dee")
			s.ledger.PrimeNoisy()
			s.do("submit 1 takes-a-minute; vote bug 0 wrong; lead; attach bug ann bob cy dee; start")
			s.do("vote ann 0 right drawn; vote bob 0 right drawn; vote cy 0 right drawn; vote dee 0 right drawn")
			if s.do(c.before); s.ledger.Worker(s.ids["bug"]).Slips() != 1 {
				t.Fatal("it has not slipped")
			}
			s.reload()
			s.do("forget bug; lead; attach ann bob cy dee twin " + c.present + "; start")
			if s.dispatcher.Searching(s.job) != c.wantCaught {
				t.Errorf("the seal waits for a search: %v", !c.wantCaught)
			}
			if s.do("work twin=wrong bug=wrong"); s.ledger.Worker(s.ids["twin"]).MayVote() == c.wantCaught {
				t.Errorf("the machine with the same bug may vote: %v", c.wantCaught)
			}
		})
	}
}
