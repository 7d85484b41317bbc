package flood

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/folderid"
)

// keyNoteFile, beside the jobs' folders, has the key of their set. It is written before the pool hears of that.
const keyNoteFile = "set.key"

// A keyNote says which folder it was written in, since a new study often begins as a copy of another's folder. In the
// original's set, the copy would be shown to all who may read that, and deleting either would delete both.
type keyNote struct {
	Key string `json:"key"`
	// A note of release 0.6.0 has the path of its Folder in place of a FolderID.
	FolderID string `json:"folder_id"`
	Folder   string `json:"folder,omitempty"`
	// Jobs are those that this folder submitted before there were sets. As members, they too are kept to the study's group.
	Jobs []string `json:"jobs,omitempty"`
}

// ownNote says what a folder owns on the pool. It keeps that if it is renamed, and a copy starts with nothing.
func ownNote(ctx context.Context, pool *client.Client, folder string) (keyNote, error) {
	saved, unread := readKeyNote(folder)
	here, unknown := folderid.Of(folder)
	if err := errors.Join(unread, unknown); err != nil || saved.FolderID == here {
		return saved, err
	}
	note := keyNote{Key: rand.Text(), FolderID: here}
	if saved.FolderID == "" && !saved.hasOriginalBeside(here) {
		if err := note.inherit(ctx, pool, folder, saved.Key); err != nil {
			return note, err
		}
	}
	text, _ := json.Marshal(note)
	return note, atomicfile.Write(filepath.Join(folder, keyNoteFile), text, 0o644)
}

// hasOriginalBeside reports whether the note's path leads to another folder than one, which has the same key.
func (n *keyNote) hasOriginalBeside(folderID string) bool {
	there, err := folderid.Of(n.Folder)
	original, _ := readKeyNote(n.Folder)
	return err == nil && there != folderID && original.Key == n.Key
}

// inherit takes over the set and the jobs that an earlier release noted, if each note was written as they were submitted.
// One that was written at another time has been copied from elsewhere.
func (n *keyNote) inherit(ctx context.Context, pool *client.Client, folder, key string) (failure error) {
	const slack = 2 * time.Second // the pool gives whole seconds, and a request lies between the two
	owns := func(note string, found client.Job, err error) bool {
		if err != nil && !isNotFound(err) {
			failure = err
		}
		return err == nil && folderid.WrittenAt(note).Sub(found.Submitted.Add(pool.ClockAhead())).Abs() < slack
	}
	if key != "" {
		if set, err := pool.FindSet(ctx, client.Study, key); owns(filepath.Join(folder, keyNoteFile), set, err) {
			n.Key = key
		}
	}
	jobs, _ := os.ReadDir(folder)
	for i := 0; i < len(jobs) && failure == nil; i++ {
		note := filepath.Join(folder, jobs[i].Name(), "job.id") // of release 0.5.0, or an earlier one
		ids, _ := os.ReadFile(note)
		for id := range strings.FieldsSeq(string(ids)) {
			if job, err := pool.Status(ctx, id); owns(note, job, err) {
				n.Jobs = append(n.Jobs, id)
			}
		}
	}
	return failure
}

// readKeyNote returns the zero note for a folder that has none.
func readKeyNote(folder string) (note keyNote, err error) {
	path := filepath.Join(folder, keyNoteFile)
	text, err := os.ReadFile(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return note, nil
	case err == nil && json.Unmarshal(text, &note) != nil:
		err = fmt.Errorf("%s is damaged: delete it, and the study is computed afresh", path)
	}
	return note, err
}
