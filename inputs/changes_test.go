package inputs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
)

func TestAnInputThatChangesAfterItWasFoundIsRefused(t *testing.T) {
	write := func(path, text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for name, change := range map[string]func(file string){
		"nothing":   func(string) {},
		"grown":     func(file string) { write(file, "one more") },
		"rewritten": func(file string) { write(file, "two") },
		"joined":    func(file string) { write(file+"2", "") },
	} {
		for _, folder := range []bool{false, true} {
			root := t.TempDir()
			file := filepath.Join(root, "a")
			write(file, "one")
			if err := os.Chtimes(file, time.Time{}, time.Now().Add(-time.Hour)); err != nil {
				t.Fatal(err)
			}
			if !folder {
				root = file
			}
			content, err := FromPath(root)
			if err != nil {
				t.Fatal(err)
			}
			change(file)
			_, err = Describe([]contract.Input{content.Outline("x", false)}, []*Content{content})
			same := name == "nothing" || name == "joined" && !folder
			if (err == nil) != same || err != nil && !strings.Contains(err.Error(), "changed while") {
				t.Errorf("%s, in a folder: %v: got %v", name, folder, err)
			}
		}
	}
}
