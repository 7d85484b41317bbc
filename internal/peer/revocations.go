package peer

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"time"
)

// A restore takes the pool back to its backup. So gateways and keepers also keep its signed list of what is
// revoked and banned. They give it to a leader whose own is another, and that one repeats what its history has lost.
const (
	// RevocationsPath is on coordinators. It takes a witness's [Revocations], and answers with the leader's. Let only gateways and keepers in.
	RevocationsPath = "/witness/1/revocations"
	revocationsFile = "revoked.v1"
)

// Revocations stand for one such list.
type Revocations struct {
	// Digest is empty if there is no list, and from a leader whose list must not replace the witness's.
	Digest string
	// Signed is the list, as one word. It is sent only once the digests are known to differ, and first by the witness.
	Signed string
}

func (d *Directory) readRevocations(dir string) {
	if words := readWords(filepath.Join(dir, revocationsFile)); len(words) == 2 {
		d.revocations = slices.Compact(append(d.revocations, Revocations{words[0], words[1]}))
	}
}

// compareRevocations returns once the leader has heeded the lists that are kept here, and its own is stored in their place.
func (d *Directory) compareRevocations(ctx context.Context, client Client, leader string) (replaced bool, err error) {
	d.mu.Lock()
	held := d.revocations
	d.mu.Unlock()
	var newest Revocations
	if len(held) == 0 {
		newest, err = exchange(ctx, client, leader, Revocations{})
	}
	for i := 0; i < len(held) && err == nil; i++ {
		newest, err = exchange(ctx, client, leader, held[i])
	}
	if refusal, _ := errors.AsType[Refusal](err); refusal.Status == http.StatusNotFound {
		return false, nil // the leader has yet to be upgraded
	}
	if err != nil || newest.Signed == "" {
		return false, err
	}
	d.saving.Lock()
	defer d.saving.Unlock()
	d.mu.Lock()
	overtaken := !slices.Equal(d.revocations, held)
	if !overtaken {
		d.revocations = []Revocations{newest}
	}
	d.mu.Unlock()
	if overtaken {
		return false, errors.New("another list has come meanwhile")
	}
	d.save(revocationsFile, []string{newest.Digest, newest.Signed})
	return !slices.Contains(held, newest), nil
}

func exchange(ctx context.Context, client Client, leader string, own Revocations) (Revocations, error) {
	var first, second Revocations
	if err := ask(ctx, client, leader+RevocationsPath, Revocations{Digest: own.Digest}, &first); err != nil || first.Signed != "" {
		return first, err
	} else if first.Digest == own.Digest {
		return own, nil
	}
	const listPatience = time.Minute // for a long list over a slow link
	ctx, stop := context.WithTimeout(ctx, listPatience)
	defer stop()
	err := client.Call(ctx, leader+RevocationsPath, own, &second)
	return second, err
}
