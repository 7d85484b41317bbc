package peer

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/timeline"
)

func TestANoteThatCouldNotBeWrittenIsWrittenLater(t *testing.T) {
	dir := t.TempDir()
	open := func() *Directory { return OpenDirectory("keys", []string{"c1"}, slog.New(slog.DiscardHandler), dir) }
	d, obstacle := open(), filepath.Join(dir, addressesFile)
	hear := func() error { return d.HearLeader([]string{"c2"}, timeline.Timeline{}) }
	if err := errors.Join(os.MkdirAll(filepath.Join(obstacle, "x"), 0o700), hear(), os.RemoveAll(obstacle), hear()); err != nil {
		t.Fatal(err)
	}
	if got := open().Addresses(); !slices.Contains(got, "c2") {
		t.Errorf("after a restart it knows %v", got)
	}
}
