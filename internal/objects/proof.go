package objects

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pagecache"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// proofLasts is how long an operator has to ask again for the removal that made a coordinator read its disk.
const proofLasts = time.Hour

// A proof is a reading of what a coordinator stores, before a removal counts on its copies.
type proof struct {
	mu sync.Mutex
	// asked are the removals that wait for a reading, and madeFor those that the last one began after.
	asked, madeFor []string
	made           time.Time
	fault          string
}

// An outcome is how a proof stands. Fault says why the last try at one failed.
type outcome struct {
	Done  bool   `json:"done"`
	Fault string `json:"fault,omitempty"`
}

// ask reports whether there is a fresh proof for a removal, and otherwise has one made.
func (p *proof) ask(removal string) outcome {
	p.mu.Lock()
	defer p.mu.Unlock()
	done := time.Since(p.made) <= proofLasts && slices.Contains(p.madeFor, removal)
	if !done && !slices.Contains(p.asked, removal) {
		p.asked = append(p.asked, removal)
	}
	return outcome{done, p.fault}
}

// whenAsked returns a round that makes the proof if that has been asked for.
func (p *proof) whenAsked(prove func(context.Context) error) func(context.Context) {
	return func(ctx context.Context) {
		p.mu.Lock()
		asked := p.asked
		p.mu.Unlock()
		if len(asked) == 0 {
			return
		}
		err := prove(ctx)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.asked, p.fault = p.asked[len(asked):], ""; err != nil {
			p.fault = err.Error()
		} else {
			p.made, p.madeFor = time.Now(), asked
		}
	}
}

func (s *Store) proofOf(onlyObjects bool) *proof {
	if onlyObjects {
		return &s.objectsProof
	}
	return &s.proof
}

func (s *Store) prove(ctx context.Context) error {
	if s.CheckLedger != nil {
		if err := s.CheckLedger(ctx); err != nil {
			return err
		}
	}
	return s.proveObjects(ctx)
}

func (s *Store) proveObjects(ctx context.Context) error {
	if s.Bucket != nil {
		return nil
	}
	if err := s.survey(ctx); err != nil {
		return err
	}
	for _, name := range s.Inventory.Held() {
		pagecache.Drop(s.Folder.fs, s.Folder.path(name))
		if _, err := s.readHome(ctx, name, name.Whole()); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil && !lacks(err) { // one that cannot be read is no copy either
			s.Inventory.setDamaged(name)
		}
	}
	return nil
}

// awaitStayers has the voters that will be left find their damage, while the leaver still has sound copies.
// Several can mend each other's ledgers, so they read only their objects.
func (s *Store) awaitStayers(ctx context.Context, leaver Leaver) (err error) {
	const rounds = 12
	reading := slices.DeleteFunc(slices.Clone(s.Group().Members), func(m Member) bool { return !m.Voter || m.Name == leaver.Name })
	several := len(reading) > 1
	if !leaver.Up || several && s.Bucket != nil {
		return nil
	}
	var proved outcome
	for range rounds {
		reading = slices.DeleteFunc(reading, func(m Member) bool {
			proved, err = s.askForProof(ctx, m, fmt.Sprintf("%s-%d", leaver.Name, leaver.Disk), several)
			return proved.Done || err != nil || several && proved.Fault != ""
		})
		switch {
		case len(reading) == 0 && several: // one that is silent, or cannot list its disk, counts as holding nothing
			return nil
		case len(reading) == 0:
			return err
		case !wait.For(ctx, roundPause):
			return ctx.Err()
		}
	}
	switch name := reading[0].Name; {
	case several:
		return fmt.Errorf("%s is checking its copies of the pool's files: try again later", name)
	case proved.Fault != "":
		return fmt.Errorf("%s would have the only copy of the pool's data, but %s: remove it instead, or add a coordinator and then restart it", name, proved.Fault)
	default:
		return fmt.Errorf("%s is reading all its data, as that will be the only copy: try again later", name)
	}
}

func (s *Store) askForProof(ctx context.Context, member Member, removal string, onlyObjects bool) (proved outcome, err error) {
	if member.Name == s.Name {
		return s.proofOf(onlyObjects).ask(removal), nil
	}
	ctx, stop := context.WithTimeout(ctx, transferPatience)
	defer stop()
	path := fmt.Sprintf("%s?objects=%t&removal=%s", provedName, onlyObjects, url.QueryEscape(removal))
	err = s.remote(member).call(ctx, http.MethodGet, path, nil, func(body io.Reader) error { return json.NewDecoder(body).Decode(&proved) })
	return proved, err
}
