// Package keeper checks, combines and stores the values of blocks.
//
// Volunteers' votes fix the hash of each block's value. From there to the seal, a bit that flips in
// one server would change the result unseen. So no server's arithmetic is believed by itself:
//
//   - The leader plans a [Task] from its ledger. That names every input by its hash.
//   - [Agree] has two keepers do it. Each checks every input against that hash, and gives its word on what it has made.
//   - The ledger, on every coordinator, takes the product only with both words. It notes the product's hash,
//     which the keepers of the next task check in turn.
//
// A keeper remembers nothing between tasks, so any keeper can do any task whose inputs it can read.
package keeper

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Product is what a task makes of each of its plans.
type Product int

const (
	// Intake checks one value that a voter has sent, and puts it as it came.
	// One keeper is enough for that, since whoever uses the value checks it again.
	Intake Product = iota
	// Batch puts small values side by side in one object. The leader has checked them, and does this itself.
	Batch
	// Page is a value for the log.
	Page
	// Subtree is a value that is put as an object.
	Subtree
	// Trial makes nothing. It finds out early whether a job's first pages overflow.
	Trial
	// Root is the value of a whole job, and the text of its seal.
	Root
	// Crate checks the cargoes that some voters have sent, and puts their files in one object. One keeper is enough, as for [Intake].
	Crate
)

// MayPut reports whether the product may be an object.
func (p Product) MayPut() bool { return p == Intake || p == Batch || p == Subtree || p == Crate }

// A Task is some plans of one job. Nothing changes it once it is made.
type Task struct {
	Contract *contract.Contract
	Product  Product
	Plans    []Plan
	// Applied is the log index from which the coordinators' stores have the pieces.
	Applied uint64
	// New objects get Stamp. They must be put on a majority of Disks, and of no other group.
	Stamp uint64
	Disks []uint64
	// Seal has the labels and the key for a Root, unless the job is only screened.
	Seal *bundle.Seal
	// Ticket plus a gateway's number names the shipment of that gateway's parcels. It is new for each keeper that is asked.
	Ticket uint64
	// WordOnly is set for the second keeper, which neither stores nor returns what it makes.
	WordOnly bool
}

// A Plan is some pieces, in order. They are neighbours, unless it is for a [Crate].
type Plan struct {
	ledger.Plan
	// Sent, if set, has a value for each piece. They have just come from their voters, and are stored nowhere.
	Sent []Sent
	// fetched is a keeper's own. It has the sent values, put together, or else those that are in batches.
	fetched [][]byte
	// Values takes the place of the pieces in a [Batch].
	Values [][]byte
	// Spare is a coordinator that need not keep the product.
	Spare string
}

// Stored returns plans whose pieces are all stored.
func Stored(plans []ledger.Plan) []Plan {
	stored := make([]Plan, len(plans))
	for i, plan := range plans {
		stored[i].Plan = plan
	}
	return stored
}

// ReadsStore reports whether a piece is one that only a coordinator's store has.
func (p Plan) ReadsStore() bool {
	return slices.ContainsFunc(p.Pieces, func(piece ledger.Piece) bool { return piece.Key != nil })
}

// HasSmallValues reports whether a piece is in the coordinators' store, or in a batch.
func (p Plan) HasSmallValues() bool {
	return p.Sent == nil && slices.ContainsFunc(p.Pieces, func(piece ledger.Piece) bool { return piece.Object == nil })
}

// InputBytes returns the size of the task's packed values.
func (t *Task) InputBytes() (bytes uint64) {
	for _, plan := range t.Plans {
		for _, piece := range plan.Pieces {
			bytes += piece.Object.GetSize() + uint64(piece.Length)
		}
		for _, sent := range plan.Sent {
			bytes += uint64(sent.PackedBytes)
		}
	}
	return bytes
}

// Patience returns how long a keeper may give no news of the task. For a small task that is time to do all of it.
func (t *Task) Patience() time.Duration {
	const (
		// most is time to move the largest object, which is the longest step.
		least, most = 15 * time.Second, 3 * time.Minute
		// It has a second for each slowestBytes that it reads, and for each slowestUnpackedBytes that those may stand for.
		slowestBytes, slowestUnpackedBytes = 2 << 20, 16 << 20
		// It reads objects one by one, and a distant bucket takes so long over even the smallest.
		slowestRequest = 500 * time.Millisecond
	)
	requests, batches, unpacked := 0, map[uint64]bool{}, uint64(MostRootBytes(t.Contract))
	for _, plan := range t.Plans {
		for i, piece := range plan.Pieces {
			if t.Product == Crate {
				unpacked += piece.Span.Size() * t.Contract.FileBytes()
			}
			if piece.Object != nil || plan.Sent != nil && plan.Sent[i].ValueWanted {
				requests++
			} else if piece.Batch != nil {
				batches[ledger.BatchID(piece.Batch)] = true
			}
		}
	}
	seconds := t.InputBytes()/slowestBytes + unpacked/slowestUnpackedBytes
	return min(least+time.Duration(seconds)*time.Second+time.Duration(requests+len(batches))*slowestRequest, most)
}

// MaxValueBytes is more than any value whose concat outputs keep a pool's limit, with each number at its longest.
const MaxValueBytes = 448 << 20

// MostRootBytes bounds the value of a whole job that a pool can seal.
func MostRootBytes(c *contract.Contract) int {
	return min(reduce.MaxEncodedBytes(c, reduce.Block{Level: uint8(bits.Len64(c.Shards))}), MaxValueBytes)
}

// A Sent is a packed value, in parcels that may overlap, and the most that it may unpack to.
type Sent struct {
	Parcels               []Parcel
	PackedBytes, RawBytes int
	// ValueWanted is for a cargo. Its value is to be put too.
	ValueWanted bool
}

// A Parcel is some of a packed value's bytes. They are in Data, or else with a gateway.
type Parcel struct {
	Offset, Length int
	Data           []byte
	// Gateway is the leader's number for it, and ID the gateway's for the parcel.
	Gateway, ID uint64
}

// Whole returns a value that has been sent in one parcel.
func Whole(packed []byte, rawBytes int) Sent {
	return Sent{Parcels: []Parcel{{Length: len(packed), Data: packed}}, PackedBytes: len(packed), RawBytes: rawBytes}
}

// An Outcome is what one keeper has made of one plan.
type Outcome struct {
	// Inputs and Word are from [ledger.InputsHash] and [ledger.Word]. Word is zero unless the value was made, or overflowed.
	Inputs, Word contract.Hash
	// Hash is that of the value, which is in Value or in Object.
	Hash   contract.Hash
	Value  []byte
	Object *schema.Object
	// LoggedBytes is the size of the blocks' values that were read from the coordinators' store, or from batches.
	LoggedBytes uint64
	// Result and SealText are those of a [Root] that has a seal.
	Result   contract.Hash
	SealText []byte
	// For a [Crate], Cargoes has each piece's trouble, or the object of its value if that was wanted. CrateWord is from [ledger.CrateWord].
	Cargoes   []Outcome
	CrateWord contract.Hash

	// Trouble is an error in a form that can travel. Piece is the place of the piece that it arose at.
	Trouble string
	Cause   int
	Piece   int
	// AlsoLost says how far after a lost piece there are others.
	AlsoLost []int
	// FailedShard is set with an overflow that is a [reduce.TooManyFailures].
	FailedShard *uint64
}

var (
	// ErrNotTheValue means that a voter has sent other bytes than it voted for.
	ErrNotTheValue = errors.New("the bytes are not those of the value that was voted for")
	// ErrMalformed means that a voter has voted for what no kernel could give.
	ErrMalformed = errors.New("no run of the block gives such a value")
	// ErrLost means that a piece is missing, or does not have its hash.
	ErrLost = errors.New("a stored value is missing or damaged")
	// ErrNotShipped means that a gateway has not sent its parcels.
	ErrNotShipped = errors.New("a gateway has not sent its part of a value")
	// ErrDisagreed means that no two keepers made the same.
	ErrDisagreed = errors.New("no two keepers agree on a value")

	// ErrConcatsTooLarge fails a job whose concat outputs each keep their own limit.
	ErrConcatsTooLarge = fmt.Errorf("%w: its concat outputs together pass a pool's limit of %d MiB: divide them among several jobs",
		reduce.ErrOverflow, contract.MaxPoolConcatBytes>>20)

	// errNoCopy is no sign of a fault in the keeper, which may have asked coordinators that have left.
	errNoCopy = fmt.Errorf("%w: no coordinator has it", ErrLost)
	errOther  = errors.New("a keeper could not do its task")
)

// causes are the errors that callers branch on. Their places are part of what keepers send each other.
var causes = []error{errOther, ErrNotTheValue, ErrMalformed, errNoCopy, ErrLost, ErrNotShipped, ErrDisagreed, reduce.ErrOverflow, objects.ErrTooLarge, objects.ErrFull}

// Err returns why the plan has no product, or nil.
func (o *Outcome) Err() error {
	if o.Trouble == "" {
		return nil
	}
	return trouble{o.Trouble, causes[o.Cause]}
}

// Failure returns what an outcome that has overflowed does to its job.
func (o *Outcome) Failure() *schema.Failure {
	return &schema.Failure{Shard: o.FailedShard, OneTooMany: o.FailedShard != nil, Text: []byte(o.Trouble + "\n")}
}

// TrialAfter returns how many first pages a job must pass for its next [Trial]. Only that counts its failed
// shards, so a job that allows some has one sooner. Its trials then read nine times its pages in all, and not twice.
func TrialAfter(c *contract.Contract, triedPages int) int {
	if c.MayFail > 0 {
		return triedPages + triedPages/8
	}
	return max(1, 2*triedPages)
}

func (o *Outcome) fail(err error) {
	o.Trouble, o.Cause = err.Error(), 0
	for place, cause := range causes {
		if errors.Is(err, cause) {
			o.Cause = place
			return
		}
	}
}

type trouble struct {
	text  string
	cause error
}

func (t trouble) Error() string { return t.text }
func (t trouble) Unwrap() error { return t.cause }

// TooLarge is the failure of a job whose outputs keep their limits, but compress so badly that they pass that of an object.
func TooLarge(span reduce.Block) error {
	return fmt.Errorf("%w: the outputs of %v are too large together: %w", reduce.ErrOverflow, span, objects.ErrTooLarge)
}
