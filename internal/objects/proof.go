package objects

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// proofLasts is how long an operator has to ask again for the removal that made a coordinator read its objects.
const proofLasts = time.Hour

// A proof is a reading of all of a coordinator's objects, before its copies become the only ones.
type proof struct {
	mu    sync.Mutex
	asked bool
	made  time.Time
}

// ask reports whether there is a fresh proof, and otherwise has one made.
func (p *proof) ask() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.asked = time.Since(p.made) > proofLasts
	return !p.asked
}

func (s *Store) proveIfAsked(ctx context.Context) {
	s.proof.mu.Lock()
	asked := s.proof.asked
	s.proof.mu.Unlock()
	if !asked || s.survey(ctx) != nil {
		return
	}
	for _, name := range s.Inventory.Held() {
		if _, err := s.readHome(ctx, name, name.Whole()); ctx.Err() != nil {
			return
		} else if err != nil && !lacks(err) { // one that cannot be read is no copy either
			s.setDamaged(name, true)
			s.Inventory.SetHeld(false, name)
		}
	}
	s.proof.mu.Lock()
	defer s.proof.mu.Unlock()
	s.proof.asked, s.proof.made = false, time.Now()
}

// awaitLoneStayer has the only voter that will be left find its damaged copies, while the leaver can still mend them.
func (s *Store) awaitLoneStayer(ctx context.Context, leaver Leaver) error {
	const rounds = 12
	staying := slices.DeleteFunc(slices.Clone(s.Group().Members), func(m Member) bool { return !m.Voter || m.Name == leaver.Name })
	if s.Bucket != nil || !leaver.Up || len(staying) != 1 {
		return nil
	}
	for range rounds {
		if proved, err := s.hasProved(ctx, staying[0]); proved || err != nil {
			return err
		} else if !wait.For(ctx, roundPause) {
			return ctx.Err()
		}
	}
	return fmt.Errorf("%s is reading all its objects, as they will be the only copies: try again later", staying[0].Name)
}

func (s *Store) hasProved(ctx context.Context, member Member) (proved bool, err error) {
	if member.Name == s.Name {
		return s.proof.ask(), nil
	}
	ctx, stop := context.WithTimeout(ctx, transferPatience)
	defer stop()
	err = s.remote(member).call(ctx, http.MethodGet, provedName, nil, func(body io.Reader) error { return json.NewDecoder(body).Decode(&proved) })
	if refusal, ok := errors.AsType[peer.Refusal](err); ok && refusal.Status == http.StatusInternalServerError {
		return true, nil // an earlier release takes the path for an object's bad name, and cannot be asked
	}
	return proved, err
}
