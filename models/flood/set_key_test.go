package flood

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/folderid"
)

// Folders are copied, renamed, deleted and run among four names, so copies often get a name that their original has had.
func TestAMovedFolderKeepsItsSetAndACopyGetsItsOwn(t *testing.T) {
	t.Parallel()
	type folder struct{ key string }
	root, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	anyName := func() string { return filepath.Join(root, fmt.Sprint(random.IntN(4))) }
	at, owners := map[string]*folder{}, map[string]*folder{}
	for step := range 400 {
		var err error
		switch from, to, move := anyName(), anyName(), random.IntN(5); {
		case len(at) == 0:
			at[from], err = &folder{}, os.Mkdir(from, 0o755)
		case at[from] == nil:
		case move == 0:
			delete(at, from)
			err = os.RemoveAll(from)
		case move <= 2 && at[to] == nil:
			at[to], err = &folder{}, os.CopyFS(to, os.DirFS(from))
		case move == 3 && at[to] == nil:
			at[to], err = at[from], os.Rename(from, to)
			delete(at, from)
		default:
			var note keyNote
			note, err = ownNote(t.Context(), nil, from)
			if f := at[from]; f.key != note.Key && (f.key != "" || owners[note.Key] != nil) {
				t.Fatalf("step %d: a folder with the set %q now has %q, which is another's: %t", step, f.key, note.Key, owners[note.Key] != nil)
			}
			at[from].key, owners[note.Key] = note.Key, at[from]
			time.Sleep(10 * time.Millisecond) // the file system dates its folders by the kernel's tick
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestALinkToAFolderIsThatFolder(t *testing.T) {
	t.Parallel()
	folder, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(folder, link); err != nil {
		t.Skip(err)
	}
	own, _ := ownNote(t.Context(), nil, folder)
	if linked, err := ownNote(t.Context(), nil, link); err != nil || linked.Key != own.Key {
		t.Errorf("the link has the set %q, and the folder %q: %v", linked.Key, own.Key, err)
	}
}

// The folder itself may be older than the set, if the copy was made over an earlier trial.
func TestANoteOfAnEarlierReleaseCountsOnlyIfItIsAsOldAsWhatItNames(t *testing.T) {
	t.Parallel()
	stored := fstest.MapFS{keyNoteFile: {Data: []byte(`{"key":"old","host":"another host","folder":"/another"}`)}, "flows/job.id": {Data: []byte("\n00000000000000aa")}}
	for _, poolsClock := range []time.Duration{0, -time.Minute, time.Minute} {
		for _, since := range []time.Duration{0, 20 * time.Second, -20 * time.Second} { // the original may have been run again since
			folder, isCopy := t.TempDir(), since != 0
			if err := os.CopyFS(folder, stored); err != nil {
				t.Fatal(err)
			}
			submitted := folderid.WrittenAt(filepath.Join(folder, keyNoteFile)).Add(poolsClock - since).Truncate(time.Second)
			pool := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Date", time.Now().Add(poolsClock).UTC().Format(http.TimeFormat))
				_ = json.NewEncoder(w).Encode(client.Job{ID: "1", Submitted: submitted})
			}))
			for range 2 {
				note, err := ownNote(t.Context(), pool, folder)
				if err != nil || (note.Key == "old") == isCopy || slices.Contains(note.Jobs, "00000000000000aa") == isCopy {
					t.Errorf("with the pool's clock off by %v, a folder (a copy: %t) owns %+v: %v", poolsClock, isCopy, note, err)
				}
			}
		}
	}
}

// Release 0.6.0 wrote its note again before it asked the pool, and 0.5.0 added to its note. So both can be younger than what they name.
func TestAFolderThatIsOlderThanItsJobsKeepsThemThoughItsNotesAreYounger(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	host, _ := os.Hostname()
	key, _ := json.Marshal(keyNote{Key: "old", Host: host, Folder: folder})
	stored := fstest.MapFS{keyNoteFile: {Data: key}, "flows/job.id": {Data: []byte("original earlier last")}}
	if err := os.Mkdir(filepath.Join(folder, "flows"), 0o755); err != nil {
		t.Fatal(err)
	}
	made := time.Now()
	if time.Sleep(2 * noteSlack); !folderid.MadeBefore(folder, time.Now()) {
		t.Skip("this file system does not date its folders")
	}
	if err := os.CopyFS(folder, stored); err != nil {
		t.Fatal(err)
	}
	times := map[string]time.Time{"sets": made, "original": made.Add(-time.Minute), "earlier": made, "last": folderid.WrittenAt(filepath.Join(folder, "flows/job.id"))}
	pool := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(client.Job{ID: "1", Submitted: times[filepath.Base(r.URL.Path)]})
	}))
	if note, err := ownNote(t.Context(), pool, folder); err != nil || note.Key != "old" || !slices.Equal(note.Jobs, []string{"earlier", "last"}) {
		t.Errorf("the folder owns %+v: %v", note, err)
	}
}

func TestANoteNamesItsPathAndACopyAtThatPathIsNoOriginal(t *testing.T) {
	t.Parallel()
	folder, renamed := t.TempDir(), filepath.Join(t.TempDir(), "renamed")
	own, err := ownNote(t.Context(), nil, folder)
	if err != nil || own.Folder != folder {
		t.Fatalf("release 0.6.0 would take %+v for a copy's note: %v", own, err)
	}
	if !folderid.MadeBefore(folder, time.Now()) {
		t.Skip("this file system does not date its folders")
	}
	own.FolderID = "" // as that release writes it
	text, _ := json.Marshal(own)
	err = errors.Join(os.WriteFile(filepath.Join(folder, keyNoteFile), text, 0o644), os.Rename(folder, renamed))
	time.Sleep(20 * time.Millisecond) // the file system dates its folders by the kernel's tick
	if err = errors.Join(err, os.CopyFS(folder, os.DirFS(renamed))); err != nil {
		t.Fatal(err)
	}
	pool := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(client.Job{ID: "1", Submitted: folderid.WrittenAt(filepath.Join(renamed, keyNoteFile))})
	}))
	if note, err := ownNote(t.Context(), pool, renamed); err != nil || note.Key != own.Key {
		t.Errorf("the original owns %+v: %v", note, err)
	}
}

func TestAFolderOwnsTheJobsThatAnEarlierReleaseRunsInItLater(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	_, err := ownNote(t.Context(), nil, folder)
	if err = errors.Join(err, os.CopyFS(folder, fstest.MapFS{"flows/job.id": {Data: []byte("later")}})); err != nil {
		t.Fatal(err)
	}
	pool := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(client.Job{ID: "1", Submitted: folderid.WrittenAt(filepath.Join(folder, "flows/job.id"))})
	}))
	if note, err := ownNote(t.Context(), pool, folder); err != nil || !slices.Equal(note.Jobs, []string{"later"}) {
		t.Errorf("the folder owns %+v: %v", note, err)
	}
}

// A clone of a disk has the very same folder, so only its machine differs. A container's is unknown.
func TestACloneOnAnotherMachineGetsItsOwnSet(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	var keys []string
	for _, machine := range []string{"", "original", "", "original", "", "clone", "", "clone"} {
		note, err := ownNoteOn(t.Context(), nil, folder, machine)
		if err != nil {
			t.Fatal(err)
		}
		keys = append(keys, note.Key)
	}
	if keys[4] == keys[5] || len(slices.Compact(slices.Clone(keys))) != 2 {
		t.Errorf("five runs of the original and three of its clone have the sets %v", keys)
	}
}
