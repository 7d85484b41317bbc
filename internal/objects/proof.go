package objects

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// proofLasts is how long an operator has to ask again for the removal that made a coordinator read its disk.
const proofLasts = time.Hour

// A proof is a reading of all that a coordinator stores, before its copies become the only ones.
type proof struct {
	mu    sync.Mutex
	asked bool
	made  time.Time
	fault string
}

// An outcome is how a proof stands. Fault says why the last try at one failed.
type outcome struct {
	Done  bool   `json:"done"`
	Fault string `json:"fault,omitempty"`
}

// ask reports whether there is a fresh proof, and otherwise has one made.
func (p *proof) ask() outcome {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.asked = time.Since(p.made) > proofLasts
	return outcome{!p.asked, p.fault}
}

func (s *Store) proveIfAsked(ctx context.Context) {
	s.proof.mu.Lock()
	asked := s.proof.asked
	s.proof.mu.Unlock()
	if !asked {
		return
	}
	err := s.prove(ctx)
	s.proof.mu.Lock()
	defer s.proof.mu.Unlock()
	if s.proof.asked, s.proof.fault = false, ""; err != nil {
		s.proof.fault = err.Error()
	} else {
		s.proof.made = time.Now()
	}
}

func (s *Store) prove(ctx context.Context) error {
	if s.CheckLedger != nil {
		if err := s.CheckLedger(ctx); err != nil {
			return err
		}
	}
	if s.Bucket != nil {
		return nil
	}
	if err := s.survey(ctx); err != nil {
		return err
	}
	for _, name := range s.Inventory.Held() {
		if _, err := s.readHome(ctx, name, name.Whole()); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil && !lacks(err) { // one that cannot be read is no copy either
			s.Inventory.setDamaged(name)
		}
	}
	return nil
}

// awaitLoneStayer has the only voter that will be left find its damage, while the leaver still has sound copies.
func (s *Store) awaitLoneStayer(ctx context.Context, leaver Leaver) (err error) {
	const rounds = 12
	staying := slices.DeleteFunc(slices.Clone(s.Group().Members), func(m Member) bool { return !m.Voter || m.Name == leaver.Name })
	if !leaver.Up || len(staying) != 1 {
		return nil
	}
	var proved outcome
	for range rounds {
		if proved, err = s.askForProof(ctx, staying[0]); proved.Done || err != nil {
			return err
		} else if !wait.For(ctx, roundPause) {
			return ctx.Err()
		}
	}
	if proved.Fault != "" {
		return fmt.Errorf("%s would have the only copy of the pool's data, but %s: remove it instead, or add a coordinator and then restart it", staying[0].Name, proved.Fault)
	}
	return fmt.Errorf("%s is reading all its data, as that will be the only copy: try again later", staying[0].Name)
}

func (s *Store) askForProof(ctx context.Context, member Member) (proved outcome, err error) {
	if member.Name == s.Name {
		return s.proof.ask(), nil
	}
	ctx, stop := context.WithTimeout(ctx, transferPatience)
	defer stop()
	err = s.remote(member).call(ctx, http.MethodGet, provedName, nil, func(body io.Reader) error { return json.NewDecoder(body).Decode(&proved) })
	return proved, err
}
