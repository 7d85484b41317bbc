package flood

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
	// Release 0.6.0 writes no FolderID, and goes by the Host and the path of the Folder.
	FolderID string `json:"folder_id"`
	Host     string `json:"host,omitempty"`
	Folder   string `json:"folder,omitempty"`
	// Machine is the last that was known. A clone of the folder's disk has the same FolderID.
	Machine string `json:"machine,omitempty"`
	// Jobs are those that this folder submitted before there were sets. As members, they too are kept to the study's group.
	Jobs []string `json:"jobs,omitempty"`
}

// ownNote says what a folder owns on the pool. It keeps that if it is renamed, and a copy starts with nothing.
func ownNote(ctx context.Context, pool *client.Client, folder string) (keyNote, error) {
	return ownNoteOn(ctx, pool, folder, folderid.Machine(folder))
}

func ownNoteOn(ctx context.Context, pool *client.Client, folder, machine string) (keyNote, error) {
	saved, unread := readKeyNote(folder)
	here, unknown := folderid.Of(folder)
	if err := errors.Join(unread, unknown); err != nil {
		return saved, err
	}
	note := keyNote{Key: rand.Text(), FolderID: here, Machine: machine}
	note.Host, _ = os.Hostname()
	note.Folder, _ = filepath.Abs(folder)
	switch {
	case saved.FolderID == here && !saved.isOnAClone(folder, machine):
		note.Key, note.Jobs, note.Machine = saved.Key, saved.Jobs, cmp.Or(machine, saved.Machine)
		var unsaved error
		if note.Folder != saved.Folder || note.Machine != saved.Machine {
			unsaved = note.save(folder)
		}
		err := note.inherit(ctx, pool, folder, keyNote{}) // since release 0.5.0 may have run in it since
		return note, errors.Join(unsaved, err)
	case saved.FolderID == "" && !saved.hasOriginalBeside(folder, here):
		if err := note.inherit(ctx, pool, folder, saved); err != nil {
			return note, err
		}
	}
	return note, note.save(folder)
}

func (n *keyNote) save(folder string) error {
	text, _ := json.Marshal(n)
	return atomicfile.Write(filepath.Join(folder, keyNoteFile), text, 0o644)
}

// isOnAClone is for a folder with the note's identity. It is a clone on another machine, or if its original is still in its place.
func (n *keyNote) isOnAClone(folder, machine string) bool {
	hasMoved := machine != "" && n.Machine != "" && machine != n.Machine
	there, _ := folderid.Of(n.Folder)
	return hasMoved || there == n.FolderID && folderid.AreApart(n.Folder, folder)
}

// hasOriginalBeside reports whether the note's path leads to another folder than one, which has the same key.
// An original is older than any copy of its note.
func (n *keyNote) hasOriginalBeside(folder, folderID string) bool {
	there, err := folderid.Of(n.Folder)
	original, _ := readKeyNote(n.Folder)
	return err == nil && there != folderID && original.Key == n.Key && !folderid.MadeAfter(n.Folder, folderid.WrittenAt(filepath.Join(folder, keyNoteFile)))
}

// wasWrittenIn reports whether the note names this very folder, and that is older than the run which it began.
// A copy that has taken its original's place is younger.
func (n *keyNote) wasWrittenIn(folderID string, runBegan time.Time) bool {
	there, _ := folderid.Of(n.Folder)
	host, _ := os.Hostname()
	return there == folderID && n.Host == host && folderid.MadeBefore(n.Folder, runBegan.Add(noteSlack))
}

// noteSlack lies between a note and what it names: the pool gives whole seconds, and a request takes time.
const noteSlack = 2 * time.Second

// inherit takes over the set and the jobs that an earlier release noted, if each note was written as they were submitted.
// One that was written at another time has been copied from elsewhere, or was written again by a run that never reached the pool.
func (n *keyNote) inherit(ctx context.Context, pool *client.Client, folder string, saved keyNote) (failure error) {
	submitted := func(found client.Job, err error) (at time.Time, exists bool) {
		if err != nil && !isNotFound(err) {
			failure = err
		}
		return found.Submitted.Add(pool.ClockAhead()), err == nil
	}
	isAsOld := func(note string, as time.Time) bool { return folderid.WrittenAt(note).Sub(as).Abs() < noteSlack }
	if saved.Key != "" {
		began, exists := submitted(pool.FindSet(ctx, client.Study, saved.Key))
		if exists && (isAsOld(filepath.Join(folder, keyNoteFile), began) || saved.wasWrittenIn(n.FolderID, began)) {
			n.Key = saved.Key
		}
	}
	jobs, _ := os.ReadDir(folder)
	for i := 0; i < len(jobs) && failure == nil; i++ {
		note := filepath.Join(folder, jobs[i].Name(), "job.id") // to which release 0.5.0 added each job of that place
		ids, _ := os.ReadFile(note)
		var earlier []string
		for id := range strings.FieldsSeq(string(ids)) {
			if slices.Contains(n.Jobs, id) {
				continue
			}
			switch at, exists := submitted(pool.Status(ctx, id)); {
			case exists && isAsOld(note, at):
				n.Jobs, earlier = append(append(n.Jobs, earlier...), id), nil
			case exists && folderid.MadeBefore(filepath.Dir(note), at.Add(noteSlack)): // or it came along in a copy
				earlier = append(earlier, id)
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
