package poolsim

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/mutant"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// A plantedBug changes a line or two of the product, in a build that only this test makes.
type plantedBug struct {
	name string
	// caught matches the violation that the simulator must report.
	caught string
	edits  []mutant.Edit
}

var plantedBugs = []plantedBug{
	{"an acknowledgement before fsync", "promise 2", []mutant.Edit{
		{File: "replica/wal/write.go", Sound: "if err := l.sync(); err != nil {", Broken: "if err := l.write(); err != nil {"},
	}},
	{"a vote from an empty disk", "promise 2|lost entries", []mutant.Edit{
		{File: "replica/boot.go", Sound: "n.state.ID = n.newID()", Broken: "n.state.ID = 1 << (n.cfg.Name[1] - '0')"},
		{File: "replica/state.go", Sound: "return s.ID != 0 &&", Broken: "return false &&"},
	}},
	{"a vote from an earlier copy of a disk", "promise 2|lost entries", []mutant.Edit{
		{File: "replica/boot.go", Sound: "n.state.Doubt = max(n.state.Doubt, doubtCopied)", Broken: ""},
	}},
	{"a stale status", "promise [45]", []mutant.Edit{
		{File: "replica/reads.go", Sound: "n.office.readsWaiting = append(n.office.readsWaiting, done)", Broken: "n.addTask(func() { done(nil) })"},
	}},
	{"a late answer counted twice", "promise 3", []mutant.Edit{
		{File: "pool/ledger/votes.go", Sound: "if !b.Accepted && t.Reached() &&", Broken: "if t.Reached() &&"},
	}},
	{"a large value taken as safe on one disk", "promise 2: .* counts on a value", []mutant.Edit{
		{File: "objects/store.go", Sound: "safe = 2*m.stored > m.Voters", Broken: "safe = m.stored > 0"},
	}},
	{"a block accepted before its large value has come", "promise 2: .* lacks a value", []mutant.Edit{
		{File: "pool/ledger/tally.go", Sound: "decided && j.safe(b, int(b.Votes[t.First].Answer))", Broken: "decided"},
	}},
	{"a vote from a disk that has not fetched its objects", "promise 2: .* counts on a value", []mutant.Edit{
		{File: "replica/membership.go", Sound: "!p.hello.Incomplete", Broken: "true"},
	}},
	{"an object deleted while its vote is on its way", "promise 2: .* counts on a value", []mutant.Edit{
		{File: "objects/inventory.go", Sound: "return name.Stamp >= v.floor", Broken: "return false"},
	}},
	{"a merged value kept after an overturn", "promise 1", []mutant.Edit{
		{File: "pool/ledger/subtrees.go", Sound: "book.unmerge(p, spanOf(b))", Broken: ""},
	}},
	{"a block accepted before its files have come", "promise 2: .* 0 crates", []mutant.Edit{
		{File: "pool/ledger/values.go", Sound: "(!b.Answers[answer].Uncrated || !j.Open())", Broken: "true"},
	}},
	{"files taken without a look at their hashes", "promise 2: .* right files", []mutant.Edit{
		{File: "keeper/crates.go", Sound: "contract.JoinAll(digests[i]) != value.Digest(place)", Broken: "len(digests[i]) < 0 && value.Digest(place).Size > 0"},
	}},
	{"a liar's files kept after an overturn", "promise 2: .* 2 crates", []mutant.Edit{
		{File: "pool/ledger/crates.go", Sound: "return uint64(pack(span)) == outvoted", Broken: "return false"},
	}},
	{"a sum taken on one keeper's word", "promise 1", []mutant.Edit{
		{File: "keeper/agree.go", Sound: "answered[len(answered)-1])", Broken: "answered[0])"},
	}},
	{"a value added up without a look at its hash", "promise 1|lost a kept subtree", []mutant.Edit{
		{File: "keeper/read.go", Sound: "contract.HashOf(value) != piece.Hash {\n\t\treturn fmt", Broken: "false {\n\t\treturn fmt"},
	}},
	{"a result taken on the leader's word", "promise 1", []mutant.Edit{
		{File: "pool/ledger/ending.go", Sound: "return book.checkResult(j, finish)", Broken: "return nil"},
	}},
	{"a block accepted before its value is on a majority", "promise 2: .* lacks a value", []mutant.Edit{
		{File: "coordinator/core.go", Sound: "outcome := c.ledger.Apply(index, command, store)", Broken: `for _, v := range command.GetVotes().GetVotes() {
			if v.Value != nil && !c.leading {
				v.Value.Data = nil
			}
		}
		outcome := c.ledger.Apply(index, command, store)`},
	}},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it builds the product again")
	}
	bugs := mutant.Bugs{}
	for _, bug := range plantedBugs {
		if os.Args[0] == bug.name {
			seek(t, bug)
			return
		}
		bugs[bug.name] = bug.edits
	}
	tests, self := bugs.BuildTests(t, "../..", "."), t.Name()
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			output := tests.Run(t, bug.name, ".", self)
			found := bug.find(output)
			if found == nil {
				t.Fatalf("not caught:\n%s", output)
			}
			t.Logf("%s", found)
		})
	}
}

func (b plantedBug) find(output []byte) (violation []byte) {
	return regexp.MustCompile(`seed \d+, at .*(` + b.caught + `).*`).Find(output)
}

// seek runs in the build with the bugs. It goes as far as a sweep of 3,000 seeds would, unless the bug shows sooner.
func seek(t *testing.T, bug plantedBug) {
	for seed, violations := uint64(1), 0; seed <= 3000 && violations < maxViolations; seed++ {
		if violation := Run(seed, Options{}).Violation; violation != nil {
			t.Log(violation)
			if violations++; bug.find(fmt.Append(nil, violation)) != nil {
				return
			}
		}
	}
}
