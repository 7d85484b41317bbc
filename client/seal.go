package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
)

// SealState is what has become of a seal since the pool signed it.
type SealState string

// The states of a seal.
const (
	// SealStands means that nothing has contradicted the result.
	SealStands SealState = "stands"
	// SealDisputed means that a quorum has, whether or not the job was deleted since.
	SealDisputed SealState = "disputed"
	// SealDeleted means that nothing had when its analyst deleted the job.
	SealDeleted SealState = "deleted"
	// SealUnknown means that the pool has no such job with that result, as after a restore from an earlier backup.
	SealUnknown SealState = "unknown"
)

// A SealCheck is the pool's signed word on one of its seals.
type SealCheck struct {
	Job        string        `json:"job"`
	ResultHash contract.Hash `json:"result_hash"`
	State      SealState     `json:"state"`
	Dispute    *Dispute      `json:"dispute,omitempty"`
	// Rechecking counts the shards that are being run again, because a voter was caught or banned.
	// While they only wait for that, it may count too few, but is not zero.
	Rechecking uint64 `json:"rechecking,omitempty"`
	// Doubted counts the shards whose recheck has ended with too few owners for a quorum. All who were left have run them.
	Doubted   uint64    `json:"doubted,omitempty"`
	CheckedAt time.Time `json:"checked_at"`
	// Nonce is the asker's, so that nobody on the way can pass off an earlier answer.
	Nonce     string `json:"nonce"`
	Signature []byte `json:"signature"`
	// TwoVoteShards still rest on two votes, if the seal stands. That has a signature of its own, so that earlier releases can check the first.
	TwoVoteShards    *uint64 `json:"two_vote_shards,omitempty"`
	TwoVoteSignature []byte  `json:"two_vote_signature,omitempty"`
	// Checks says how far its checks have come, if the seal stands. That too has a signature of its own.
	Checks          *Checks `json:"checks,omitempty"`
	ChecksSignature []byte  `json:"checks_signature,omitempty"`
	// PoolKeys are all that have signed for the pool, oldest first. The signature does not cover them.
	PoolKeys []string `json:"pool_keys"`
}

// Checks counts the further runs that a sealed job is owed, in shards. A shard counts once for each kind of check.
type Checks struct {
	Done uint64 `json:"done"`
	Left uint64 `json:"left"`
	// Asked says that those which are left run in an analyst's share, and so wait for no idle machines.
	Asked bool `json:"asked,omitempty"`
}

// Statement returns the text that the pool signs.
func (c SealCheck) Statement() []byte {
	var dispute Dispute
	if c.Dispute != nil {
		dispute = *c.Dispute
	}
	text := fmt.Appendf(nil, "tidepool/1/seal-check\n%s\n%v\n%s\n%d %d\n%d\n%d\n%s\n",
		c.Job, c.ResultHash, c.State, dispute.FirstShard, dispute.Shards, c.Rechecking, c.CheckedAt.Unix(), c.Nonce)
	if c.Doubted > 0 {
		text = fmt.Appendf(text, "doubted %d\n", c.Doubted)
	}
	return text
}

// TwoVoteStatement returns the text that the pool signs if it gives TwoVoteShards.
func (c SealCheck) TwoVoteStatement() []byte {
	return fmt.Appendf(c.Statement(), "%d\n", *c.TwoVoteShards)
}

// ChecksStatement returns the text that the pool signs if it gives Checks.
func (c SealCheck) ChecksStatement() []byte {
	return fmt.Appendf(c.Statement(), "checks %d %d %t\n", c.Checks.Done, c.Checks.Left, c.Checks.Asked)
}

func (c SealCheck) isSignedBy(key ed25519.PublicKey) bool {
	return ed25519.Verify(key, c.Statement(), c.Signature) &&
		(c.TwoVoteShards == nil || ed25519.Verify(key, c.TwoVoteStatement(), c.TwoVoteSignature)) &&
		(c.Checks == nil || ed25519.Verify(key, c.ChecksStatement(), c.ChecksSignature))
}

// CheckSeal asks a pool whether the seal of an export still stands. It needs no account:
// it uses only the config's gateways and pin. No gateway can hide a dispute: the answer must be signed by
// the key that signed the seal or, as that key may have been replaced, come through a tunnel and list it.
func CheckSeal(ctx context.Context, config Config, seal bundle.Seal) (SealCheck, error) {
	if seal.PoolKey == nil {
		return SealCheck{}, errors.New("no pool has signed this export, so none can be asked about it")
	}
	config.CoordinatorPin = config.poolsPin()
	c, err := New(Config{Gateways: config.Gateways, CAPin: config.CAPin, CoordinatorPin: config.CoordinatorPin, Token: "none"})
	if err != nil {
		return SealCheck{}, err
	}
	defer c.Close()
	nonce := rand.Text()
	path := "/seals" + segment(seal.Job) + segment(seal.Result.String()) + query("nonce", nonce, "doubted", "true")
	check, err := call[SealCheck](ctx, c, request{method: http.MethodGet, path: path})
	if err != nil {
		return SealCheck{}, err
	}
	check.Job, check.ResultHash, check.Nonce = seal.Job, seal.Result, nonce // the signature must cover what was asked
	knownToPool := config.CoordinatorPin != "" && slices.Contains(check.PoolKeys, seal.PoolKey.String())
	if !knownToPool && !check.isSignedBy(ed25519.PublicKey(seal.PoolKey)) {
		return SealCheck{}, errors.New("the answer is not signed by the key that sealed this export: is this another pool, or has it replaced its keys?")
	}
	return check, nil
}
