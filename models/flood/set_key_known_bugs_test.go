//go:build knownbugs

package flood

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/folderid"
)

// A test cannot clone a disk. So it puts a copy in the original's place, and has its note name the copy's identity, as a clone's does.
func TestKnownBug_cloned_disk_shares_a_study(t *testing.T) {
	folder, unmounted := t.TempDir(), filepath.Join(t.TempDir(), "original")
	original, err := ownNote(t.Context(), nil, folder)
	err = errors.Join(err, os.Rename(folder, unmounted), os.CopyFS(folder, os.DirFS(unmounted)))
	original.FolderID, _ = folderid.Of(folder)
	if err = errors.Join(err, original.save(folder)); err != nil {
		t.Skip(err)
	}
	if clone, _ := ownNote(t.Context(), nil, folder); clone.Key == original.Key {
		t.Error("the clone has its original's set")
	}
}
