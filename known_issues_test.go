package tidepool_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var (
	listedIssue = regexp.MustCompile(`(?m)^- \[([a-z0-9-]+)\]\(\.\./journal/bugs/`)
	failingTest = regexp.MustCompile(`(?m)^func TestKnownBug_(\w+)\(`)
)

func TestEachKnownIssueHasATestThatIsExpectedToFail(t *testing.T) {
	listed, tested := map[string]bool{}, map[string]bool{}
	addNames := func(to map[string]bool, pattern *regexp.Regexp, file string) {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range pattern.FindAllStringSubmatch(string(text), -1) {
			to[strings.ReplaceAll(match[1], "_", "-")] = true
		}
	}
	addNames(listed, listedIssue, "docs/known-issues.md")
	err := fs.WalkDir(os.DirFS("."), ".", func(file string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(file, "known_bugs_test.go") {
			addNames(tested, failingTest, file)
		} else if script, ok := strings.CutPrefix(file, "scenarios/known-bug-"); ok {
			tested[strings.TrimSuffix(script, ".py")] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for name := range listed {
		if !tested[name] {
			t.Errorf("the known issues list %s, which has no test", name)
		}
	}
	for name := range tested {
		if !listed[name] {
			t.Errorf("the known issues lack %s", name)
		}
	}
}
