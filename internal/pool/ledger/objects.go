package ledger

import (
	"iter"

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
func (l *Ledger) Objects() iter.Seq[ObjectName] {
	return func(yield func(ObjectName) bool) {
		for name := range l.objects {
			if !yield(name) {
				return
			}
		}
	}
}

// Holds reports whether the coordinators must keep an object.
func (l *Ledger) Holds(name ObjectName) bool { return l.objects[name] > 0 }

// Spares reports whether one coordinator need not keep an object.
func (l *Ledger) Spares(coordinator string, name ObjectName) bool {
	return coordinator != "" && l.spared[name] == coordinator
}

// admits reports whether an object that a command brings is certain to be still there.
func (l *Ledger) admits(object *schema.Object) bool {
	return isHash(object.GetHash()) && (object.Stamp >= l.pool.ObjectFloor || l.Holds(NameOf(object)))
}

// holdObject counts one more reference to an object that is admitted, or whose record is being loaded.
func (l *Ledger) holdObject(object *schema.Object) {
	name := NameOf(object)
	l.objects[name]++
	switch {
	case l.objects[name] == 1 && object.Spared != "":
		l.spared[name] = object.Spared
	case l.objects[name] == 1:
	case l.spared[name] != "" && l.spared[name] != object.Spared:
		delete(l.spared, name)
	default:
		return
	}
	l.outcome.Objects = append(l.outcome.Objects, name)
}

func (l *Ledger) releaseObject(object *schema.Object) { l.releaseName(NameOf(object), 1) }

func (l *Ledger) releaseName(name ObjectName, references int) {
	if l.objects[name] -= references; l.objects[name] == 0 {
		delete(l.objects, name)
		delete(l.spared, name)
		l.outcome.Objects = append(l.outcome.Objects, name)
	}
}
