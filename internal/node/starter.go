package node

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/recovery"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// On coordinators, for [Recover].
const (
	holdingPath = "/recovery/1/holding"
	confirmPath = "/recovery/2/confirm"
	copiesPath  = "/recovery/1/copies"
)

// callingTime is twice what a running gateway or keeper takes to call a coordinator that has started.
const callingTime = time.Second

// A starter takes the requests by which an operator starts a pool on a coordinator that serves no client yet.
type starter struct {
	host    *replica.Host
	callers *callers
	keys    pki.History
	permit  string
	began   time.Time
}

// found is for [timeline.FoundPath].
func (s *starter) found(w http.ResponseWriter, r *http.Request) {
	permit, _ := io.ReadAll(io.LimitReader(r.Body, int64(len(s.permit))+1))
	if subtle.ConstantTimeCompare(permit, []byte(s.permit)) != 1 {
		http.Error(w, "only the first operator can found the pool", http.StatusForbidden)
		return
	}
	if s.hasHeardOfPool() {
		return
	}
	if err := s.host.Found(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (s *starter) hasHeardOfPool() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.callers.remembered())), func(m peer.Memory) bool { return m.Epoch != 0 })
}

func (s *starter) awaitsFounding() bool { return s.host.AwaitsFounding() && !s.hasHeardOfPool() }

func (s *starter) holding(r *http.Request, _ struct{}) (recovery.Holding, error) {
	if s.host.Holding().WaitsForOperator() {
		wait.For(r.Context(), callingTime-time.Since(s.began))
	}
	return recovery.Holding{Holding: s.host.Holding(), Callers: s.callers.remembered()}, nil
}

// A confirmation names the restore that an operator has seen, and the latest epoch that it must supersede.
type confirmation struct {
	Group, After uint64
	Surveyed     replica.Surveyed
}

func (s *starter) confirm(r *http.Request, c confirmation) (done bool, err error) {
	if s.host.Holding().Group != c.Group {
		return false, errDataChanged
	}
	var secret [ledger.SecretBytes]byte
	rand.Read(secret[:])
	return true, s.host.Confirm(r.Context(), coordinator.ForkEntry(&schema.Fork{After: c.After, RetiredKeys: s.keys.Retired()}, secret, time.Now()), c.Surveyed)
}

var errDataChanged = errors.New("its data has changed meanwhile")

// A copiesWord names the group whose copies an operator has seen, and the coordinators that go on together.
type copiesWord struct {
	Group  uint64
	Voters []string
}

func (s *starter) goOnFromCopies(r *http.Request, word copiesWord) (done bool, err error) {
	if s.host.Holding().Group != word.Group {
		return false, errDataChanged
	}
	return true, s.host.GoOnFromCopies(r.Context(), word.Voters)
}
