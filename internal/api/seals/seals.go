// Package seals tells anybody who holds a result's hash whether its seal still stands, and signs that answer.
package seals

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"regexp"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api/exchange"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/jobs"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/api/show"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A Server is safe for concurrent use.
type Server struct {
	node       *coordinator.Coordinator
	gate       *gate.Gate
	jobs       *jobs.Server
	signingKey ed25519.PrivateKey
	keys       pki.History
}

// New returns the server of one coordinator.
func New(node *coordinator.Coordinator, g *gate.Gate, j *jobs.Server, signingKey ed25519.PrivateKey, keys pki.History) *Server {
	return &Server{node: node, gate: g, jobs: j, signingKey: signingKey, keys: keys}
}

// noncePattern keeps a caller from having the pool sign text of their own.
var noncePattern = regexp.MustCompile(`^[0-9A-Za-z]{0,64}$`)

// unnamedSource stands for the id of a source, since the holder of a result hash has no right to other jobs.
const unnamedSource = "(not named here)"

// ServeSealCheck is the one endpoint outside the gate, since a regulator has no account.
// The result hash is the credential: without it, a job looks like one that never existed.
func (s *Server) ServeSealCheck(w http.ResponseWriter, r *http.Request) {
	if check, err := s.checkSeal(r); err != nil {
		s.gate.WriteError(w, err)
	} else {
		exchange.WriteJSON(w, http.StatusOK, check)
	}
}

func (s *Server) checkSeal(r *http.Request) (check client.SealCheck, err error) {
	if err := s.gate.AdmitStranger(r); err != nil {
		return check, err
	}
	id, badJob := ledger.ParseJobName(r.PathValue("job"))
	hash, badHash := contract.ParseHash(r.PathValue("hash"))
	nonce := r.URL.Query().Get("nonce")
	if badJob != nil || badHash != nil || !noncePattern.MatchString(nonce) {
		return check, refuse.Invalid("this needs a job's id, its result hash, and a nonce of at most 64 letters and digits")
	}
	if s.node.Replica().Doubted() {
		return check, gate.ErrDoubted
	}
	check = client.SealCheck{Job: ledger.JobName(id), ResultHash: hash, State: client.SealUnknown, Nonce: nonce}
	var recalled jobs.RememberedSeal
	var search ledger.DoubtSearch
	done := false
	// Each step judges the job afresh, since a recheck may begin or end between two.
	step := func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		if halted := l.Pool().Halted; halted != "" {
			return fmt.Errorf("%w: its operator must act first", ledger.ErrHalted)
		}
		j := l.Job(id)
		check.State, check.TwoVoteShards, done = client.SealUnknown, nil, true
		if j != nil && !j.Deleted() && len(j.Result().GetSeal()) > 0 {
			recalled = jobs.Recall(j, client.Job{ContractHash: contract.HashOf(j.Order().Contract), ResultHash: contract.Hash(j.Result().Hash)})
		}
		switch {
		case j == nil || !bytes.Equal(j.Result().GetHash(), hash[:]):
		case j.Dispute() != nil:
			check.State, check.Dispute = client.SealDisputed, show.Dispute(l, j, j.Order().Analyst)
			if check.Dispute.Source != "" {
				check.Dispute.Source = unnamedSource
			}
		case j.Deleted():
			check.State = client.SealDeleted
		default:
			check.State, check.TwoVoteShards = client.SealStands, show.TwoVoteShards(l, j)
			check.Rechecking, done = l.Rechecking(j, &search)
		}
		return nil
	}
	for !done && err == nil {
		err = s.node.Read(r.Context(), step)
	}
	check.CheckedAt = time.Now().UTC().Truncate(time.Second)
	for _, period := range s.keys {
		check.PoolKeys = append(check.PoolKeys, period.Key)
	}
	check.Signature = ed25519.Sign(s.signingKey, check.Statement())
	if check.TwoVoteShards != nil {
		check.TwoVoteSignature = ed25519.Sign(s.signingKey, check.TwoVoteStatement())
	}
	return check, cmp.Or(err, s.jobs.CheckMemory(recalled))
}
