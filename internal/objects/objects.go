// Package objects keeps bulk data outside the replicated log: on the
// coordinators' own disks, or in an S3-compatible bucket.
//
// The log decides which objects exist, and this package follows it. The leader
// first calls [Store.Put], and only then commits a command that names the
// object. Every coordinator tells its [Inventory] what its ledger now wants,
// and [Store.Run] fetches what is missing and deletes what is dead.
//
// Deleting needs no clock and no lock between machines, because a name that has
// died never comes back. Each name has a stamp, and the ledger has a floor that
// only rises: it takes no new object whose stamp is below the floor. So an
// object that is below the floor and unwanted, in any state that the ledger has
// ever had, is unwanted in all later ones. The same bytes may be put again, but
// under a higher stamp, which is another name.
//
// A bucket may also have the objects of a later state, if the coordinators' disks
// have gone back in time. So from there only what the ledger has named as dropped is deleted.
package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidepool-compute/tidepool/contract"
)

// MaxBytes bounds one object, which is always handled whole, in memory.
const MaxBytes = 256 << 20

var (
	// ErrNotFound means that the object is not there.
	ErrNotFound = errors.New("no such object")
	// ErrDamaged means that an object's bytes are not those that its name stands for.
	ErrDamaged = errors.New("the object does not match its hash")
	// ErrTooLarge refuses an object of more than MaxBytes.
	ErrTooLarge = fmt.Errorf("the pool stores no value of more than %d MiB, compressed", MaxBytes>>20)
	// ErrFull means that there is no room for the object.
	ErrFull = errors.New("the coordinators' disks are full")
)

// A Name stands for one object.
type Name struct {
	Stamp uint64
	Hash  contract.Hash
	Size  uint64
}

// NameOf returns the name that data has under a stamp.
func NameOf(stamp uint64, data []byte) Name {
	return Name{Stamp: stamp, Hash: contract.HashOf(data), Size: uint64(len(data))}
}

// String returns the name as a file has it: stamp, hash and size.
func (n Name) String() string { return fmt.Sprintf("%d-%s-%d", n.Stamp, n.Hash, n.Size) }

// ParseName is the inverse of [Name.String].
func ParseName(text string) (Name, error) {
	var n Name
	var hash []byte
	_, err := fmt.Sscanf(text, "%d-%x-%d", &n.Stamp, &hash, &n.Size)
	copy(n.Hash[:], hash)
	if err != nil || n.String() != text || n.Size > MaxBytes {
		return Name{}, fmt.Errorf("%.120q is not the name of an object", text)
	}
	return n, nil
}

// Check returns [ErrDamaged] unless data is the object.
func (n Name) Check(data []byte) error {
	if NameOf(n.Stamp, data) != n {
		return fmt.Errorf("%s: %w", n, ErrDamaged)
	}
	return nil
}

// compareNames puts the oldest first.
func compareNames(a, b Name) int {
	return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), bytes.Compare(a.Hash[:], b.Hash[:]), cmp.Compare(a.Size, b.Size))
}

// A Range is some of an object's bytes.
type Range struct{ Offset, Length uint64 }

// Whole returns the range of all the object's bytes.
func (n Name) Whole() Range { return Range{Length: n.Size} }

// End returns the offset after the range.
func (r Range) End() uint64 { return r.Offset + r.Length }

func (r Range) within(n Name) bool { return r.Offset <= n.Size && r.Length <= n.Size-r.Offset }

// A Source gives bytes that nobody has checked.
type Source interface {
	// Read returns [ErrNotFound] only if it is sure.
	Read(ctx context.Context, name Name, part Range) ([]byte, error)
}

// A Shelf is one place that holds objects: a [Folder] or a [Bucket].
type Shelf interface {
	Source
	// Write returns once the object would survive a power cut.
	Write(ctx context.Context, name Name, data []byte) error
	// Delete does nothing if the object is not there.
	Delete(ctx context.Context, name Name) error
}

// ReadChecked returns a whole object, or [ErrDamaged].
func ReadChecked(ctx context.Context, from Source, name Name) ([]byte, error) {
	data, err := from.Read(ctx, name, name.Whole())
	if err != nil {
		return nil, err
	}
	return data, name.Check(data)
}

// readAny returns a part from the first source that gives it, and hashes each copy if that is the whole object.
// The error is [ErrNotFound] only if each has said that it has no sound copy.
func readAny(ctx context.Context, sources []Source, name Name, part Range) ([]byte, error) {
	var failed error
	for _, source := range sources {
		data, err := source.Read(ctx, name, part)
		if err == nil && part == name.Whole() {
			err = name.Check(data)
		}
		if err == nil {
			return data, nil
		} else if !lacks(err) {
			failed = cmp.Or(failed, err)
		}
	}
	return nil, cmp.Or(failed, fmt.Errorf("%s: %w", name, ErrNotFound))
}

// lacks reports whether a source has said for certain that it has no sound copy.
func lacks(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged) }
