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

// A plantedBug changes one line of the product, in a build that only this test makes.
type plantedBug struct {
	name, file, sound, broken string
	// caught matches the violation that the simulator must report.
	caught string
}

var plantedBugs = []plantedBug{
	{
		"an acknowledgement before fsync", "replica/wal/write.go",
		"if err := l.sync(); err != nil {", "if err := l.write(); err != nil {",
		"promise 2|lost entries",
	},
	{
		"a vote from an empty disk", "replica/recovery.go",
		"standing := n.standing()", `standing := n.standing()
		if hello := n.peers[0].hello; standing == Blank && hello.Roster.find(n.cfg.Name) >= 0 {
			n.state.ID = max(hello.Roster.Seats[hello.Roster.find(n.cfg.Name)].Voter, 1)
			n.state.Boots, n.nonce = 1<<20, hello.Seen.Nonce
		}`,
		"promise 2|lost entries",
	},
	{
		"a vote from an earlier copy of a disk", "replica/boot.go",
		"n.state.Doubt = max(n.state.Doubt, doubtCopied)", "",
		"promise 2|lost entries",
	},
	{
		"a stale status", "replica/office.go",
		"n.office.readsWaiting = append(n.office.readsWaiting, done)", "n.addTask(func() { done(nil) })",
		"promise [45]",
	},
	{
		"a late answer counted twice", "pool/votes.go",
		"if !b.Accepted && t.hasQuorum() {", "if t.hasQuorum() {",
		"promise 3",
	},
	{
		"a block accepted before its value is on a majority", "coordinator/core.go",
		"outcome := c.ledger.Apply(index, command, store)", `for _, v := range command.GetVotes().GetVotes() {
			if v.Value != nil && !c.leading {
				v.Value.Data = nil
			}
		}
		outcome := c.ledger.Apply(index, command, store)`,
		"promise 2: .* lacks a value",
	},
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
	original, err := filepath.Abs(filepath.Join("..", "..", bug.file))
	must(t, err)
	source, err := os.ReadFile(original)
	must(t, err)
	if strings.Count(string(source), bug.sound) != 1 {
		t.Fatalf("%s has changed: plant this bug anew, in place of %q", bug.file, bug.sound)
	}
	mutant, overlay := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
	must(t, os.WriteFile(mutant, []byte(strings.Replace(string(source), bug.sound, bug.broken, 1)), 0o600))
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {original: mutant}})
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
