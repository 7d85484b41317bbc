package history

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
)

func hash(text string) contract.Hash { return contract.HashOf([]byte(text)) }

func seconds(began, ended float64) Span {
	return Span{time.Duration(began * float64(time.Second)), time.Duration(ended * float64(time.Second))}
}

// honest returns a clean history. Each call has a client of its own, by whose name a test finds it.
func honest() *History {
	seven := uint64(7)
	right := Answer{Result: hash("result"), Outputs: hash("outputs")}
	a := func(state client.State, accepted uint64) []View {
		view := View{Job: "A", Contract: hash("a"), State: state, Accepted: accepted, Screened: accepted, Runs: 2 * accepted}
		if state == client.Sealed {
			view.Answer = right
		}
		return []View{view}
	}
	b := View{Job: "B", Contract: hash("b"), State: client.Failed, Answer: Answer{FailedShard: &seven}}
	d := View{Job: "D", Contract: hash("d"), State: client.Failed, Answer: b.Answer}
	replay := func() *Replay { return &Replay{File: hash("file"), Sealed: right.Result, Result: right.Result} }
	return &History{
		Orders: []Order{
			{Key: "a", Contract: hash("a"), Shards: 100, Answer: right},
			{Key: "b", Contract: hash("b"), Shards: 10, Answer: b.Answer},
			{Key: "c", Contract: hash("c"), Shards: 10},
			{Key: "d", Contract: hash("d"), Shards: 10, Answer: b.Answer, Flooder: "flooder"},
		},
		Calls: []Call{
			{Span: seconds(0, 1), Client: "lost", Op: Submit, Key: "a", Outcome: Unknown},
			{Span: seconds(2, 3), Client: "submit", Op: Submit, Key: "a", Outcome: OK, Views: a(client.Running, 0)},
			{Span: seconds(4, 8), Client: "slow", Op: Status, Job: "A", Outcome: OK, Views: a(client.Running, 10)},
			{Span: seconds(5, 6), Client: "quick", Op: Status, Job: "A", Outcome: OK, Views: a(client.Running, 40)},
			{Span: seconds(11, 15), Client: "status in outage", Op: Status, Job: "A", Outcome: Refused},
			{Span: seconds(11, 15), Client: "submit in outage", Op: Submit, Key: "c", Outcome: Refused},
			{Span: seconds(19, 21), Client: "across healing", Op: Status, Job: "A", Outcome: OK, Views: a(client.Running, 50)},
			{Span: seconds(22, 23), Client: "again", Op: Submit, Key: "a", Outcome: OK, Views: a(client.Running, 60)},
			{Span: seconds(3, 30), Client: "wait", Op: Wait, Job: "A", Outcome: OK, Views: a(client.Sealed, 100)},
			{Span: seconds(31, 32), Client: "export", Op: Export, Job: "A", Outcome: OK, Replay: replay()},
			{Span: seconds(33, 34), Client: "failing", Op: Submit, Key: "b", Outcome: OK, Views: []View{b}},
			{Span: seconds(33, 34), Client: "flood", Flooder: "flooder", Op: Submit, Key: "d", Outcome: OK, Views: []View{d}},
			{Span: seconds(35, 36), Client: "flood's list", Flooder: "flooder", Op: List, Outcome: OK, Views: []View{d}},
			{Span: seconds(35, 36), Client: "delete", Op: Delete, Job: "B", Outcome: OK},
			{Span: seconds(37, 38), Client: "deleted", Op: Status, Job: "B", Outcome: Gone},
			{Span: seconds(39, 40), Client: "list", Op: List, Outcome: OK, Views: append(a(client.Sealed, 100), View{Job: "of another run"})},
			{Span: seconds(41, 42), Client: "export again", Op: Export, Job: "A", Outcome: OK, Replay: replay()},
		},
		Faults:  []Fault{{Span: seconds(9, 21), Kind: "kill", Leader: true}},
		Outages: []Span{seconds(10, 20)},
		End:     &End{At: 43 * time.Second},
	}
}

func (h *History) call(name string) *Call {
	return &h.Calls[slices.IndexFunc(h.Calls, func(c Call) bool { return c.Client == name })]
}

func (h *History) view(name string) *View { return &h.call(name).Views[0] }

func (h *History) list(view View) { h.call("list").Views = append(h.call("list").Views, view) }

func TestAnHonestHistoryIsClean(t *testing.T) {
	if violations := Check(honest()); len(violations) > 0 {
		t.Fatal(violations)
	}
}

func TestDoctoredHistoriesAreCaught(t *testing.T) {
	for _, test := range []struct {
		claim  Claim
		says   string
		doctor func(*History)
	}{
		{RightResult, "a local run gives", func(h *History) { h.view("wait").Result = hash("wrong") }},
		{RightResult, "without its outputs", func(h *History) { h.view("wait").Outputs = contract.Hash{} }},
		{RightResult, "fewer than two runs", func(h *History) { h.view("wait").Runs = 199 }},
		{RightResult, "though it is running", func(h *History) { h.view("quick").Result = hash("result") }},
		{RightResult, "disputed", func(h *History) { h.view("list").Disputed = true }},
		{RightResult, "not as it does in a local run", func(h *History) { h.view("failing").FailedShard = new(uint64(8)) }},
		{RightResult, "not as it does in a local run", func(h *History) { h.view("again").State = client.Failed }},
		{RightResult, "replays to", func(h *History) { h.call("export").Replay.Result = hash("wrong") }},
		{RightResult, "does not replay", func(h *History) { h.call("export").Replay.Error = "an input is missing" }},
		{RightResult, "another contract than a local run", func(h *History) { h.view("failing").Contract = hash("wrong") }},

		{NothingLost, "there is no job A", func(h *History) { h.call("status in outage").Outcome, h.Outages = Gone, nil }},
		{NothingLost, "there is no job B", func(h *History) { h.call("delete").Outcome = Refused }},
		{NothingLost, "lacks job A", func(h *History) { h.call("list").Views = nil }},
		{NothingLost, "lacks job D", func(h *History) { h.call("flood's list").Views = nil }},
		{NothingLost, "another contract than before", func(h *History) { h.view("quick").Contract = hash("b") }},
		{NothingLost, "was sealed", func(h *History) { h.view("list").State, h.view("list").Answer = client.Running, Answer{} }},
		{NothingLost, "nobody had asked", func(h *History) { h.view("again").State = client.Cancelled }},
		{NothingLost, "came back", func(h *History) { h.list(*h.view("failing")) }},
		{NothingLost, "two different files", func(h *History) { h.call("export again").Replay.File = hash("other") }},
		{NothingLost, "halted", func(h *History) { h.call("deleted").Outcome, h.call("deleted").Error = Halted, "halted" }},
		{NothingLost, "to be sealed", func(h *History) { h.call("quick").Op, h.view("again").State = Seal, client.Screened }},

		{CountedOnce, "more shards done", func(h *History) { h.view("again").Accepted = 101 }},
		{CountedOnce, "without all its shards", func(h *History) { h.view("wait").Accepted = 99 }},
		{CountedOnce, "each shard once", func(h *History) { h.view("wait").Outputs = hash("one shard twice") }},

		{NeverBackward, "40 accepted for quick, and then 39", func(h *History) { h.view("across healing").Accepted = 39 }},
		{NeverBackward, "50 screened", func(h *History) { h.view("again").Screened = 49 }},
		{NeverBackward, "and then 10 for slow", func(h *History) { h.call("slow").Span = seconds(6.001, 8) }},

		{NoMajority, "while there was no majority", func(h *History) { h.call("across healing").Span = seconds(18, 19) }},
		{NoMajority, "while there was no majority", func(h *History) { h.call("again").Span = seconds(18, 19) }},
		{NoMajority, "5.10 s for status", func(h *History) { h.call("status in outage").Span = seconds(11, 16.1) }},
		{NoMajority, "5.10 s for submit", func(h *History) { h.call("submit in outage").Span = seconds(11, 16.1) }},
		{NoMajority, "gave up", func(h *History) { h.call("status in outage").Op = Wait }},
		{NoMajority, "as having no effect", func(h *History) { h.list(View{Job: "C", Contract: hash("c")}) }},

		{OneJobForAKey, "jobs A and A2", func(h *History) { h.view("again").Job = "A2" }},
		{OneJobForAKey, "jobs A and A2", func(h *History) { h.list(View{Job: "A2", Contract: hash("a")}) }},

		{Fair, "another analyst's flood", func(h *History) { h.Faults[0].Kind, h.Outages = Overload, nil }},

		{Recovers, "never ended", func(h *History) { h.view("failing").State = client.Running }},
		{Recovers, "internal error", func(h *History) { h.call("deleted").Outcome, h.call("deleted").Error = Other, "internal error" }},
		{Recovers, "c1 ended by itself", func(h *History) { h.Troubles = []Trouble{{What: "c1 ended by itself"}} }},
		{Recovers, "cut short", func(h *History) { h.End = nil }},
		{Recovers, "no job was sealed", func(h *History) { h.Calls = nil }},
	} {
		h := honest()
		test.doctor(h)
		violations := Check(h)
		if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Claim == test.claim && strings.Contains(v.What, test.says) }) {
			t.Errorf("want %s: %q, got %v", test.claim, test.says, violations)
		}
	}
}

func TestOnlyNewWorkCountsAsResumed(t *testing.T) {
	h := honest()
	// The rise to 50 may be from before the fault at 9 s. The rise to 60, seen at 23 s, is not.
	if got := Measure(h).Resumed["kill"]; !slices.Equal(got, []float64{14}) {
		t.Errorf("resumed after %v s, want 14", got)
	}
	h.Faults = append(h.Faults, Fault{Span: seconds(12, 13), Kind: "gateway-kill"})
	if got := Measure(h).Resumed; len(got) > 0 {
		t.Errorf("measured %v across another fault", got)
	}
}

// save returns h as a recorder writes it.
func save(t testing.TB, h *History) []byte {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	record, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, order := range h.Orders {
		record.Add(Entry{Order: &order})
	}
	for _, call := range h.Calls {
		record.Add(Entry{Call: &call})
	}
	record.Add(Entry{Fault: &h.Faults[0]})
	record.Add(Entry{Outage: &h.Outages[0]})
	record.Add(Entry{End: h.End})
	if err := record.Close(); err != nil {
		t.Fatal(err)
	}
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestAFileReadsBack(t *testing.T) {
	want := honest()
	file := save(t, want)
	got, err := Read(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	if want.Start = got.Start; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if cut, err := Read(bytes.NewReader(file[:len(file)-5])); err != nil || cut.End != nil || len(cut.Calls) != len(want.Calls) {
		t.Errorf("a file that was cut short gave %+v, %v", cut, err)
	}
	if _, err := Read(strings.NewReader(`{"header":{"format":2}}`)); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("a later format gave %v", err)
	}
}

func FuzzCheck(f *testing.F) {
	f.Add(save(f, honest()))
	f.Fuzz(func(_ *testing.T, file []byte) {
		if h, err := Read(bytes.NewReader(file)); err == nil {
			Check(h)
			Measure(h)
		}
	})
}

func TestOnlyFullDisksExcuseARefusalForRoom(t *testing.T) {
	const full = "the coordinators' disks are full"
	for _, test := range []struct {
		op         Op
		message    string
		fullDisks  Span
		violations int
	}{
		{Submit, full, seconds(50, 60), 0},
		{Submit, full, seconds(40, 50), 1},
		{Submit, "internal error", seconds(50, 60), 1},
		{List, full, seconds(50, 60), 1},
	} {
		h := honest()
		h.Calls = append(h.Calls, Call{Span: seconds(55, 56), Client: "late", Op: test.op, Key: "c", Outcome: Other, Error: test.message})
		h.FullDisks = []Span{test.fullDisks}
		if got := Check(h); len(got) != test.violations {
			t.Errorf("%+v: %v", test, got)
		}
	}
}
