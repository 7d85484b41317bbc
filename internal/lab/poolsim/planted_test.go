package poolsim

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A plantedBug changes a line or two of the product, in a build that only this test makes.
type plantedBug struct {
	name string
	// caught matches the violation that the simulator must report.
	caught string
	edits  []edit
}

type edit struct{ file, sound, broken string }

var plantedBugs = []plantedBug{
	{"an acknowledgement before fsync", "promise 2", []edit{
		{"replica/wal/write.go", "if err := l.sync(); err != nil {", "if err := l.write(); err != nil {"},
	}},
	{"a vote from an empty disk", "promise 2|lost entries", []edit{
		{"replica/boot.go", "n.state.ID = n.newID()", "n.state.ID = 1 << (n.cfg.Name[1] - '0')"},
		{"replica/state.go", "return s.ID != 0 &&", "return false &&"},
	}},
	{"a vote from an earlier copy of a disk", "promise 2|lost entries", []edit{
		{"replica/boot.go", "n.state.Doubt = max(n.state.Doubt, doubtCopied)", ""},
	}},
	{"a stale status", "promise [45]", []edit{
		{"replica/reads.go", "n.office.readsWaiting = append(n.office.readsWaiting, done)", "n.addTask(func() { done(nil) })"},
	}},
	{"a late answer counted twice", "promise 3", []edit{
		{"pool/votes.go", "if !b.Accepted && t.hasQuorum() {", "if t.hasQuorum() {"},
	}},
	{"a block accepted before its value is on a majority", "promise 2: .* lacks a value", []edit{
		{"coordinator/core.go", "outcome := c.ledger.Apply(index, command, store)", `for _, v := range command.GetVotes().GetVotes() {
			if v.Value != nil && !c.leading {
				v.Value.Data = nil
			}
		}
		outcome := c.ledger.Apply(index, command, store)`},
	}},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the product once for each bug")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			test := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-count=1", "-overlay", bug.overlay(t), "-run", "TestPoolKeeps", ".", "-seeds", "3000")
			test.Env = append(os.Environ(), "GOMAXPROCS=2", "GOGC=800")
			output, _ := test.CombinedOutput()
			found := regexp.MustCompile(`seed \d+, at .*(` + bug.caught + `).*`).Find(output)
			if found == nil {
				t.Fatalf("not caught:\n%s", output)
			}
			t.Logf("%s", found)
		})
	}
}

func (bug plantedBug) overlay(t *testing.T) string {
	mutants := map[string]string{}
	for _, e := range bug.edits {
		original, err := filepath.Abs(filepath.Join("..", "..", e.file))
		must(t, err)
		source, err := os.ReadFile(original)
		must(t, err)
		if strings.Count(string(source), e.sound) != 1 {
			t.Fatalf("%s has changed: plant this bug anew, in place of %q", e.file, e.sound)
		}
		mutants[original] = filepath.Join(t.TempDir(), "mutant.go")
		must(t, os.WriteFile(mutants[original], []byte(strings.Replace(string(source), e.sound, e.broken, 1)), 0o600))
	}
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	replace, err := json.Marshal(map[string]any{"Replace": mutants})
	must(t, err)
	must(t, os.WriteFile(overlay, replace, 0o600))
	return overlay
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
