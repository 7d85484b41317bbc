package trust

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Block holds what the votes on some shards still lack, who has had a say on them, and what their draws have cost.
// It must not be copied.
type Block struct {
	job  *Job
	span reduce.Block
	// spent adds up the prices of the candidates since its first vote. Each could have been a colluder.
	spent draw.Spending

	// engine is the one that it is being tried on, if any.
	engine quorum.Engine

	// The rest is from the ledger's last count. firstIndex is zero while no vote stands.
	firstIndex uint64
	// No candidate from before freshFrom will do: a new first vote or a dissent needs a fresh draw.
	freshFrom  uint64
	firstOwner uint32
	firstModel draw.Model
	// soleBatch has given all counted votes for the leading answer, unless it is zero. firstBatch has given the first.
	firstBatch uint32
	soleBatch  uint32
	leading    uint32 // the number of that answer
	// asked are the machines of small batches that may hold a ticket which they have not used.
	asked []ask
	// budget is how much may be spent to find the second of only two voters, who with mixedPairs must be of another class.
	mixedPairs                               bool
	budget                                   int
	seats                                    int
	missing, missingOwners, missingVouched   int
	needsClass, oneMaker, contested, vouched bool
	// closable is the backers that a closing would rest on, or zero if none would help.
	closable     int
	closeAgainAt float64
	waived       bool
	// lacksThird says that a pair had settled it, in a job that has since been asked to seal.
	lacksThird bool
	// unproven says that the leading answer contradicts a seal, and has too few owners to dispute it.
	unproven  bool
	witnesses int
	// reruns counts those that this leader has seen since it took the job on. The last is at rerunAt in the log.
	reruns  uint8
	rerunAt uint64

	voters []voter
	space  [quorum.Trusted]voter
}

type voter struct {
	id      ledger.WorkerID
	owner   uint32
	answer  uint32
	role    quorum.Role
	vouched bool
}

// Open makes b a block of the job that has no votes yet.
func (j *Job) Open(b *Block, span reduce.Block) {
	b.job, b.span, b.missing, b.voters = j, span, 1, b.space[:0]
}

// Recount takes over the ledger's count of the block, and returns it. It puts the voters in space, if they fit.
func (b *Block) Recount(counted ledger.Block, space []ledger.Voter) ledger.Count {
	c := b.job.referee.ledger.Count(counted, space)
	if b.firstIndex == 0 && c.FirstIndex != 0 && b.job.wasDrawnFor(counted, c.FirstIndex) {
		b.spent.LoseCount()
	}
	if c.FirstIndex != b.firstIndex || c.Contested() || c.Engine != b.engine {
		b.freshFrom = b.job.referee.ledger.Pool().Applied
	}
	b.forgetSpentTickets(c.Voters)
	b.firstIndex, b.firstModel, b.budget, b.mixedPairs = c.FirstIndex, c.FirstModel, c.Budget, c.MixedPairs
	b.missing, b.missingOwners, b.missingVouched = c.Missing, c.MissingOwners, c.MissingVouched
	b.needsClass, b.oneMaker, b.contested, b.vouched = c.NeedsClass, c.OneMaker, c.Contested(), c.Vouched
	b.engine, b.seats = c.Engine, c.Seats
	b.closable, b.closeAgainAt, b.soleBatch, b.firstBatch, b.voters = 0, 0, 0, 0, b.voters[:0]
	b.waived, b.witnesses, b.unproven = c.Waived, c.Witnesses, c.Unproven > 0
	b.lacksThird = counted.AwaitsThirdVote()
	if c.RerunAt > b.rerunAt {
		b.reruns, b.rerunAt = b.reruns+1, c.RerunAt
	}
	if c.NeedsFreshDraw {
		b.missingOwners = 1
	}
	if c.Closable {
		b.closable = c.Backers
	}
	for place, v := range c.Voters {
		b.voters = append(b.voters, voter{v.Worker.ID(), v.Worker.Owner(), v.Answer, v.Role, v.Worker.Vouched()})
		if place == c.First {
			b.firstOwner, b.soleBatch, b.leading = v.Worker.Owner(), b.job.referee.batchOf(v.Worker), v.Answer
			b.firstBatch = b.soleBatch
		} else if b.soleBatch != 0 && v.Agrees && b.voters[place].hasSpoken() && b.job.referee.batchOf(v.Worker) != b.soleBatch {
			b.soleBatch = 0
		}
	}
	return c
}

// wasDrawnFor reports whether a block may have had candidates before this leader took its job on: under
// another leader, or before a pause. Nothing says how many, so only a full quorum is safe for the rest.
// A block that screening had settled has had none, and one that had a quorum has no gamble left to lose.
func (j *Job) wasDrawnFor(b ledger.Block, firstIndex uint64) bool {
	return firstIndex <= j.since && !b.Accepted() && (!b.Screened() || !j.wasScreening)
}

// SeeksPair reports whether one more vote will do, if its machine is found within the block's budget.
func (b *Block) SeeksPair() bool { return b.budget > 0 }

// Contested reports whether its votes disagree.
func (b *Block) Contested() bool { return b.contested }

// Waived reports whether it is sealed, and its recheck has ended for lack of owners.
func (b *Block) Waived() bool { return b.waived }

// Heard returns how many owners have had their say on it.
func (b *Block) Heard() (owners int) {
	for _, v := range b.voters {
		if v.hasSpoken() {
			owners++
		}
	}
	return owners
}

// HasHeard reports whether an owner has had its say.
func (b *Block) HasHeard(owner uint32) bool {
	return b.has(owner, quorum.Counted) || b.has(owner, quorum.Reserve)
}

func (v voter) hasSpoken() bool { return v.role == quorum.Counted || v.role == quorum.Reserve }

func (b *Block) has(owner uint32, role quorum.Role) bool {
	return slices.ContainsFunc(b.voters, func(v voter) bool { return v.owner == owner && v.role == role })
}

func (b *Block) hasVoided(id ledger.WorkerID) bool {
	return slices.ContainsFunc(b.voters, func(v voter) bool { return v.id == id && v.role == quorum.Voided })
}

func (v voter) arbitrated() bool { return v.vouched && v.role != quorum.Uncounted }

func (b *Block) arbitrations() (votes int) {
	for _, v := range b.voters {
		if v.arbitrated() {
			votes++
		}
	}
	return votes
}

// awaitsVoteOf reports whether a vouched machine has yet to vote. It does not ask about owners, since all such machines may have one.
func (b *Block) awaitsVoteOf(arbiter ledger.WorkerID) bool {
	return !slices.ContainsFunc(b.voters, func(v voter) bool { return v.id == arbiter && v.role != quorum.Uncounted })
}

func (b *Block) counted() ledger.Block { return b.job.job.Block(b.span) }
