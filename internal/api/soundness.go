package api

import (
	"bytes"
	"net/http"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

var errMisremembered = refuse(http.StatusServiceUnavailable, "the leader's record of a job contradicts that job's seal, as after a fault of its memory: "+
	"if this lasts, an operator must restart it")

var errContradicted = refuse(http.StatusServiceUnavailable, "the coordinators' records of a job differ, as after a fault of one's memory: "+
	"if this lasts, an operator must see `tidepool doctor`")

// A recollection is what a leader's memory has of a sealed job. It is compared with other coordinators' only
// now and then, but the seal is signed. So no result hash is shown that the seal does not bear out.
type recollection struct {
	job              uint64
	contract, result contract.Hash
	seal             []byte
}

// recall takes the hashes from the view that is to be shown.
func recall(j *ledger.Job, view client.Job) recollection {
	return recollection{j.ID(), view.ContractHash, view.ResultHash, bytes.Clone(j.Result().GetSeal())}
}

func (r recollection) sound() bool {
	if len(r.seal) == 0 || r.result == (contract.Hash{}) {
		return true // it is not sealed, or has been deleted
	}
	name := ledger.JobName(r.job)
	return holds(&soundSeals, func() bool {
		seal, err := bundle.Verify(r.seal)
		return err == nil && seal.Job == name && seal.Contract == r.contract && seal.Result == r.result
	}, []byte(name), r.contract[:], r.result[:], r.seal)
}

// checkSeals is slow, so it must not run under the ledger's lock.
func (s *server) checkSeals(recalled ...recollection) error {
	for _, r := range recalled {
		if !r.sound() {
			s.node.CompareJob(r.job)
			return errMisremembered
		}
	}
	return nil
}

// checkGists may wait a second for a slow follower, so its caller must not keep a turn to look.
func (s *server) checkGists(gists []ledger.Gist) error {
	if !s.others.Contradicts(gists) {
		return nil
	}
	// A set's totals do not show which of its jobs differs, and the coordinators must compare that one.
	var ofMembers []ledger.Gist
	_ = s.check(func(l *ledger.Ledger) error { // the answer is a refusal anyway
		for _, gist := range gists {
			if set := l.TotalledSet(gist); set != nil {
				set.ForgetTotals()
				ofMembers = append(ofMembers, l.Gists(set.ID())...)
			}
		}
		return nil
	})
	s.others.Contradicts(ofMembers)
	return errContradicted
}
