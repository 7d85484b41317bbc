package coordinator

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Checking an answer's MAC and value costs about as much as all else that the leader does with it, and needs
// only a key and a contract. So each link's reader does it while the core is busy with other links.
//
// By the time that the core sees the answer, its session may have another key, or the job
// another contract. So a finding names those that it was made with, and is no good for others.

// A finding is what the checks of one answer have shown.
type finding struct {
	key      *wire.VoteKey
	contract *contract.Contract

	signed bool
	// wellFormed says that the value also is one that its block can have.
	valueMatchesHash, wellFormed bool

	// handover is all that a finding for a new session has.
	handover *handover
}

// A handover is a new session's vote key, as of one secret. To encrypt it for an agent that asks takes 300 µs.
type handover struct {
	secret, encrypted []byte
	key               *wire.VoteKey
	err               error
}

func newHandover(secret []byte, hello *wire.Hello) *handover {
	h := &handover{secret: secret, key: wire.DeriveVoteKey(secret, hello.PublicKey)}
	if hello.KeyRequest != nil {
		h.encrypted, h.err = h.key.Encrypt(hello.PublicKey, hello.KeyRequest)
	}
	return h
}

func checkAnswer(answer *wire.Answer, key *wire.VoteKey, t terms) finding {
	f := finding{key: key, contract: t.contract, signed: key.Signed(t.hash, answer)}
	if f.signed && answer.Kind == wire.Answer_KIND_VALUE && answer.Value != nil {
		hash := contract.HashOf(answer.Value)
		f.valueMatchesHash = string(hash[:]) == string(answer.Hash)
		f.wellFormed = f.valueMatchesHash && reduce.Check(t.contract, poolSpan(answer.GetLease().GetBlock()), answer.Value) == nil
	}
	return f
}

// terms are a job's contract and its hash. They never change.
type terms struct {
	contract *contract.Contract
	hash     contract.Hash
}

func termsOf(j *ledger.Job) terms { return terms{j.Contract(), j.ContractHash()} }

// references are what a link's reader checks answers against. It may use them at any time.
type references struct {
	mu     sync.Mutex
	keys   map[uint64]*wire.VoteKey // by session
	jobs   map[uint64]terms
	secret atomic.Pointer[[]byte]
}

func (r *references) change(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

// find returns a nil key or contract if it has none.
func (r *references) find(session, job uint64) (*wire.VoteKey, terms) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.keys[session], r.jobs[job]
}

// check appends a finding for each new session and each answer in the events, in order. It may run while the core
// does, but one at a time for each link, since a vote key is not safe for concurrent use.
func (l *Link) check(findings []finding, events []*wire.Event) []finding {
	findings = slices.Grow(findings, countFindings(events))
	for _, event := range events {
		if event.Attach != nil {
			findings = append(findings, finding{handover: newHandover(*l.references.secret.Load(), event.Attach)})
		}
		for _, answer := range event.Answers {
			var f finding
			if key, t := l.references.find(event.Session, answer.GetLease().GetBlock().GetJob()); key != nil && t.contract != nil {
				f = checkAnswer(answer, key, t)
			}
			findings = append(findings, f)
		}
	}
	return findings
}

func countFindings(events []*wire.Event) (count int) {
	for _, event := range events {
		count += len(event.Answers)
		if event.Attach != nil {
			count++
		}
	}
	return count
}

const unprovenMessage = "what arrived is not what this agent sent: a gateway may be faulty, or the pool's secret was replaced"

// proves reports whether an answer is its worker's, whatever the gateway did to it.
// If not, it sends the agent to look for another gateway, and holds nothing against it.
// It replaces a finding that was not made with the session's key and the job's contract.
func (t *sessionTable) proves(s *session, answer *wire.Answer, found *finding) bool {
	j := t.ledger.Job(answer.GetLease().GetBlock().GetJob())
	if j == nil || j.Contract() == nil {
		s.acknowledge(answer.GetLease().GetBlock(), wire.Ack_OUTCOME_DONE)
		return false
	}
	if found.key != s.voteKey || found.contract != j.Contract() {
		*found = checkAnswer(answer, s.voteKey.Copy(), termsOf(j)) // the link's reader may be using the key
	}
	if !found.signed {
		t.refuse(s, wire.Refusal_REASON_UNPROVEN, unprovenMessage)
		return false
	}
	return true
}
