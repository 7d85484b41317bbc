package keeper

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// A task of pages ends early once their values have pagesBytes, since they all go through the log.
	pagesBytes = 4 << 20
	// workingBytes bounds the values that one task's goroutines have in memory, each a few.
	workingBytes = 128 << 20
)

// Objects is where the values are that are not in the log. Its methods are as in [objects.Store].
type Objects interface {
	PutSparing(name objects.Name, data []byte, spare string) (spared bool, err error)
	ReadParts([]objects.Part) [][]byte
	Get(objects.Name) ([]byte, error)
}

// Within returns a store as tasks see it. Each transfer has a time limit of its own, and ends with ctx.
func Within(ctx context.Context, store *objects.Store) Objects { return within{ctx, store} }

type within struct {
	ctx   context.Context
	store *objects.Store
}

func (w within) PutSparing(name objects.Name, data []byte, spare string) (bool, error) {
	return w.store.PutSparing(w.ctx, name, data, spare)
}
func (w within) ReadParts(parts []objects.Part) [][]byte { return w.store.ReadParts(w.ctx, parts) }
func (w within) Get(name objects.Name) ([]byte, error)   { return w.store.Get(w.ctx, name) }

// A Keeper is one server's way to the pool's values. It is safe for concurrent use.
type Keeper struct {
	Store   replica.Reader
	Objects Objects
	// Receive waits for a shipment, and fills some places with its bytes. A pool whose gateways keep no parcels needs none.
	Receive func(ticket uint64, places [][]byte) error
	// Goroutines is how many a task may use. A simulator leaves it zero, for none but the caller's.
	Goroutines int
	// listener, if set, hears how a task gets on.
	listener func(peer.News)
}

// Shipped is a keeper's news that its task needs no more of a gateway.
func Shipped(gateway uint64) peer.News { return peer.News(fmt.Sprint("shipped ", gateway)) }

// ForTask returns a server's keeper for a task that ends with ctx, and whose news go there.
func ForTask(ctx context.Context, store replica.Reader, stored Objects, dock *Dock) Keeper {
	tell := func(news peer.News) { peer.Tell(ctx, news) }
	receive := func(ticket uint64, places [][]byte) error {
		return dock.receive(ticket, places, func() error {
			tell(peer.Moved)
			return ctx.Err()
		})
	}
	return Keeper{Store: store, Objects: stored, Receive: receive, Goroutines: 2 * runtime.GOMAXPROCS(0), listener: tell}
}

func (k Keeper) tell(news peer.News) {
	if k.listener != nil {
		k.listener(news)
	}
}

// Do returns the outcomes of the task's first plans: of all, unless it makes pages or fails as a whole.
func (k Keeper) Do(task *Task) []Outcome {
	outcomes := make([]Outcome, len(task.Plans))
	plans, err := k.collect(task)
	if err != nil {
		outcomes[0].fail(err)
		return outcomes[:1]
	}
	k.fetchBatched(plans, 0)
	var taken, made atomic.Int64
	terms := task.Contract.Hash()
	work := func() {
		for task.Product != Page || made.Load() < pagesBytes {
			i := int(taken.Add(1) - 1)
			if i >= len(outcomes) {
				return
			}
			outcomes[i].Inputs = ledger.InputsHash(terms, plans[i].Pieces)
			made.Add(int64(k.carryOut(task, plans[i], &outcomes[i])))
		}
	}
	var others sync.WaitGroup
	for range min(k.Goroutines, len(task.Plans), workingBytes/reduce.MaxEncodedBytes(task.Contract, task.Plans[0].Span)) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
	return outcomes[:min(int(taken.Load()), len(outcomes))]
}

// Fold returns the value of some pieces that start at a job's first shard. It has only this keeper's word.
func (k Keeper) Fold(c *contract.Contract, pieces []ledger.Piece) (*reduce.Value, error) {
	folder := reduce.NewFolder(c, 0)
	_, err := k.readAll(Plan{Plan: ledger.Plan{Pieces: pieces}, fetched: make([][]byte, len(pieces))}, func(piece ledger.Piece, value []byte) error {
		return folder.AddEncoded(piece.Span, value)
	})
	if err != nil {
		return nil, err
	}
	return folder.Root()
}

// FoldFirst is [Keeper.Fold] for a running job, whose pieces may be merged and dropped meanwhile.
// It stops before the first that has gone or has a failed shard too many, and says how many shards it has. With none, the value is nil.
func (k Keeper) FoldFirst(c *contract.Contract, pieces []ledger.Piece) (value *reduce.Value, shards uint64, err error) {
	folder := reduce.NewFolder(c, 0)
	var failed uint64
	_, err = k.readAll(Plan{Plan: ledger.Plan{Pieces: pieces}, fetched: make([][]byte, len(pieces))}, func(piece ledger.Piece, value []byte) error {
		if failed += reduce.CountFailures(c, value); failed > c.MayFail {
			return nil
		}
		return addWithinLimit(folder, piece, value)
	})
	if err != nil && !errors.Is(err, ErrLost) {
		return nil, 0, err
	} else if folder.Next() == 0 {
		return nil, 0, nil
	}
	value, err = folder.Value()
	return value, folder.Next(), err
}

// carryOut fills in the rest of o, and returns the size of the value that it has made.
func (k Keeper) carryOut(task *Task, plan Plan, o *Outcome) (valueBytes int) {
	var err error
	switch {
	case task.Product == Batch:
		o.Object, err = k.put(task, plan, bytes.Join(plan.Values, nil))
	case task.Product == Crate:
		err = k.crate(task, plan, o)
	case task.Product == Intake:
		err = k.takeIn(task, plan, o)
	case task.Product == Subtree && len(plan.Pieces) == 1 && plan.Pieces[0].Object != nil: // a page of one block
		o.Hash, o.Object = plan.Pieces[0].Hash, plan.Pieces[0].Object.CloneVT()
		o.Word, o.Object.Spared = ledger.Word(o.Inputs, o.Hash[:]), ""
	default:
		err = k.combine(task, plan, o)
	}
	if errors.Is(err, reduce.ErrOverflow) && o.Word == (contract.Hash{}) {
		o.Word = ledger.Word(o.Inputs, fmt.Append(nil, o.Piece, err))
	}
	if excess, ok := errors.AsType[*reduce.TooManyFailures](err); ok {
		o.FailedShard = &excess.Shard
		o.Word = ledger.Word(o.Word, fmt.Append(nil, excess.Shard))
	}
	if err != nil {
		o.fail(err)
	}
	if lost, several := errors.AsType[alsoLost](err); several {
		o.AlsoLost = lost.after
	}
	valueBytes = len(o.Value)
	if task.WordOnly {
		o.Value = nil
	}
	return valueBytes
}

func (k Keeper) takeIn(task *Task, plan Plan, o *Outcome) error {
	piece, packed := plan.Pieces[0], plan.fetched[0]
	err := plan.readSent(0, func(value []byte) error {
		switch {
		case reduce.Check(task.Contract, piece.Span, value) != nil:
			return ErrMalformed
		case len(packed) > objects.MaxBytes:
			packed = wire.Pack(value) // or one voter could fail the job, by packing badly
		}
		return nil
	})
	if err == nil {
		o.Object, err = k.put(task, plan, packed)
	}
	return err
}

// combine is the one place where the pool adds values up.
func (k Keeper) combine(task *Task, plan Plan, o *Outcome) (err error) {
	var hashes []contract.Hash
	folder := reduce.NewFolder(task.Contract, plan.Pieces[0].Span.Start)
	defer folder.Reset(0)
	o.Piece, err = k.readAll(plan, func(piece ledger.Piece, value []byte) error {
		if task.Product == Root {
			hashes = append(hashes, hashOf(piece, value))
		} else if piece.Object == nil && plan.Sent == nil && !piece.Inherited {
			o.LoggedBytes += uint64(len(value))
		}
		if err := addWithinLimit(folder, piece, value); err != nil || task.Product != Root && task.Product != Trial {
			return err
		}
		return folder.CheckFailures()
	})
	if err != nil {
		return err
	}
	o.Piece = len(plan.Pieces) - 1
	if task.Product == Trial {
		o.Word = ledger.Word(o.Inputs)
		return nil
	}
	value, err := folder.Encode()
	if err != nil {
		return err
	}
	o.Hash = contract.HashOf(value)
	o.Word = ledger.Word(o.Inputs, o.Hash[:])
	switch {
	case task.Product != Subtree:
		o.Value = value
	case !task.WordOnly:
		o.Object, err = k.put(task, plan, wire.Pack(value))
	}
	if errors.Is(err, objects.ErrTooLarge) {
		return TooLarge(plan.Span)
	} else if task.Seal != nil {
		o.writeSeal(task, value, hashes)
	}
	return err
}

func addWithinLimit(folder *reduce.Folder, piece ledger.Piece, value []byte) error {
	err := folder.AddEncoded(piece.Span, value)
	if err == nil && folder.ConcatBytes() > contract.MaxPoolConcatBytes {
		return ErrConcatsTooLarge
	}
	return err
}

// hashOf returns the hash of a value that has been read, and so checked if its piece has one.
func hashOf(piece ledger.Piece, value []byte) contract.Hash {
	if piece.Hash == (contract.Hash{}) {
		return contract.HashOf(value)
	}
	return piece.Hash
}

func (o *Outcome) writeSeal(task *Task, root []byte, pages []contract.Hash) {
	seal := *task.Seal
	seal.Contract, seal.Subtrees, seal.Result = task.Contract.Hash(), bundle.SubtreesHash(pages), reduce.ResultHashOf(task.Contract, root)
	o.Result, o.SealText = seal.Result, seal.Text()
	o.Word = ledger.Word(o.Inputs, o.Hash[:], o.Result[:], seal.Submitted[:], o.SealText)
}

func (k Keeper) put(task *Task, plan Plan, data []byte) (*schema.Object, error) {
	name := objects.NameOf(task.Stamp, data)
	spared, err := k.Objects.PutSparing(name, data, plan.Spare)
	if err != nil {
		return nil, err
	}
	k.tell(peer.Moved)
	object := &schema.Object{Stamp: name.Stamp, Hash: name.Hash[:], Size: name.Size}
	if spared {
		object.Spared = plan.Spare
	}
	return object, nil
}
