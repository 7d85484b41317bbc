package ledger

import (
	"iter"
	"maps"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Bulk data lies outside the log, in objects. The ledger never sees their bytes.
// It counts the records that refer to each, and the coordinators keep exactly
// those objects whose count is above zero. The counts are not stored: whatever
// loads a record holds its objects again.

// ErrStaleObject refuses an object that the coordinators may have deleted already.
var ErrStaleObject error = Refusal("the upload took too long: send it again")

// An ObjectName is a [schema.Object] that can be compared.
type ObjectName struct {
	Stamp uint64
	Hash  contract.Hash
	Size  uint64
}

// NameOf returns an object's name.
func NameOf(object *schema.Object) ObjectName {
	name := ObjectName{Stamp: object.Stamp, Size: object.Size}
	copy(name.Hash[:], object.Hash)
	return name
}

// Objects returns all that the coordinators must keep, in no order.
func (book *fileBook) Objects() iter.Seq[ObjectName] { return maps.Keys(book.objects) }

// Holds reports whether the coordinators must keep an object.
func (book *fileBook) Holds(name ObjectName) bool { return book.objects[name] > 0 }

// Spares reports whether one coordinator need not keep an object.
func (book *fileBook) Spares(coordinator string, name ObjectName) bool {
	return coordinator != "" && book.spared[name] == coordinator
}

// admits reports whether an object that a command brings is certain to be still there.
func (book *fileBook) admits(object *schema.Object) bool {
	return isHash(object.GetHash()) && (object.Stamp >= book.pool.ObjectFloor || book.Holds(NameOf(object)))
}

// holdObject counts one more reference to an object that is admitted, or whose record is being loaded.
func (book *fileBook) holdObject(object *schema.Object) {
	name := NameOf(object)
	book.objects[name]++
	switch {
	case book.objects[name] == 1 && object.Spared != "":
		book.spared[name] = object.Spared
	case book.objects[name] == 1:
	case book.spared[name] != "" && book.spared[name] != object.Spared:
		delete(book.spared, name)
	default:
		return
	}
	book.outcome.Objects = append(book.outcome.Objects, name)
}

func (book *fileBook) releaseObject(object *schema.Object) { book.releaseName(NameOf(object), 1) }

func (book *fileBook) releaseName(name ObjectName, references int) {
	book.objects[name] -= references
	if book.objects[name] == 0 {
		delete(book.objects, name)
		delete(book.spared, name)
		book.outcome.Objects = append(book.outcome.Objects, name)
	}
}
