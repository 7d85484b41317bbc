package api

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// noncePattern keeps a caller from having the pool sign text of their own.
var noncePattern = regexp.MustCompile(`^[0-9A-Za-z]{0,64}$`)

// unnamedSource stands for the id of a source, since the holder of a result hash has no right to other jobs.
const unnamedSource = "(not named here)"

// serveSealCheck is the one endpoint outside the gate, since a regulator has no account.
// The result hash is the credential: without it, a job looks like one that never existed.
func (s *server) serveSealCheck(w http.ResponseWriter, r *http.Request) {
	if check, err := s.checkSeal(r); err != nil {
		s.writeError(w, err)
	} else {
		writeJSON(w, http.StatusOK, check)
	}
}

func (s *server) checkSeal(r *http.Request) (check client.SealCheck, err error) {
	if !s.limits.allow(contract.Hash{}, r) {
		return check, errTooFast
	}
	id, badJob := ledger.ParseJobName(r.PathValue("job"))
	hash, badHash := contract.ParseHash(r.PathValue("hash"))
	nonce := r.URL.Query().Get("nonce")
	if badJob != nil || badHash != nil || !noncePattern.MatchString(nonce) {
		return check, invalid("this needs a job's id, its result hash, and a nonce of at most 64 letters and digits")
	}
	if s.node.Replica().Doubted() {
		return check, errDoubted
	}
	check = client.SealCheck{Job: ledger.JobName(id), ResultHash: hash, State: client.SealUnknown, Nonce: nonce}
	var recalled recollection
	var gists []ledger.Gist
	var search ledger.DoubtSearch
	done := false
	// Each step judges the job afresh, since a recheck may begin or end between two.
	step := func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		if halted := l.Pool().Halted; halted != "" {
			return fmt.Errorf("%w: its operator must act first", ledger.ErrHalted)
		}
		j := l.Job(id)
		check.State, check.TwoVoteShards, check.Checks, check.Doubted, done = client.SealUnknown, nil, nil, 0, true
		if j != nil && !j.Deleted() && len(j.Result().GetSeal()) > 0 {
			recalled = recall(j, client.Job{ContractHash: contract.HashOf(j.Order().Contract), ResultHash: contract.Hash(j.Result().Hash)})
		}
		switch {
		case j == nil || !bytes.Equal(j.Result().GetHash(), hash[:]):
		case j.Dispute() != nil:
			check.State, check.Dispute = client.SealDisputed, viewDispute(l, j, j.Order().Analyst)
			if check.Dispute.Source != "" {
				check.Dispute.Source = unnamedSource
			}
		case j.Deleted():
			check.State = client.SealDeleted
		default:
			check.State, check.TwoVoteShards, check.Checks = client.SealStands, twoVoteShards(l, j), viewChecks(l, j)
			check.Rechecking, done = l.Rechecking(j, &search)
			check.Doubted = l.Doubted(j)
		}
		if check.State != client.SealUnknown { // or the time taken would show a stranger that the job exists
			gists = l.Gists(id)
		}
		return nil
	}
	for !done && err == nil {
		err = s.node.Read(r.Context(), step)
	}
	if knowsOfDoubts, _ := strconv.ParseBool(r.URL.Query().Get("doubted")); !knowsOfDoubts { // it must not take the seal for sound
		check.Rechecking, check.Doubted = check.Rechecking+check.Doubted, 0
	}
	check.CheckedAt = s.node.Date().UTC().Truncate(time.Second)
	for _, period := range s.Keys {
		check.PoolKeys = append(check.PoolKeys, period.Key)
	}
	check.Signature = ed25519.Sign(s.SigningKey, check.Statement())
	if check.TwoVoteShards != nil {
		check.TwoVoteSignature = ed25519.Sign(s.SigningKey, check.TwoVoteStatement())
	}
	if check.Checks != nil {
		check.ChecksSignature = ed25519.Sign(s.SigningKey, check.ChecksStatement())
	}
	return check, cmp.Or(err, s.checkSeals(recalled), s.checkGists(gists))
}

func viewDispute(l *ledger.Ledger, j *ledger.Job, reader string) *client.Dispute {
	verdict := j.Dispute()
	if verdict == nil {
		return nil
	}
	dispute := &client.Dispute{FirstShard: verdict.Start, Shards: 1 << verdict.Level, Found: timeOf(verdict.Time)}
	if verdict.Job != j.ID() {
		dispute.Source = l.SourceName(reader, verdict.Job)
	}
	return dispute
}

func twoVoteShards(l *ledger.Ledger, j *ledger.Job) *uint64 {
	if shards, known := l.TwoVoteShards(j); known {
		return &shards
	}
	return nil
}
