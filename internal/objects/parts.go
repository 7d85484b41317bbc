package objects

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// A Part is a range of an object.
type Part struct {
	Name  Name
	Range Range
}

// ReadParts is [Store.Read] for many small parts, with one request at most to each other coordinator.
// It gives nil for a part that it could not read, and [Store.Get] then tells why.
func (s *Store) ReadParts(ctx context.Context, parts []Part) [][]byte {
	found := s.readOwnParts(ctx, parts)
	for _, other := range s.peers() {
		var places []int
		var lacking []Part
		for place, data := range found {
			if data == nil {
				places, lacking = append(places, place), append(lacking, parts[place])
			}
		}
		if lacking == nil {
			break
		}
		var theirs [][]byte
		asking, stop := context.WithTimeout(ctx, transferPatience)
		err := s.client.To(other.Name).Call(asking, other.Address+PathPrefix+partsName, lacking, &theirs)
		stop()
		if err == nil && len(theirs) == len(places) {
			for i, place := range places {
				found[place] = theirs[i]
			}
		}
	}
	return found
}

func (s *Store) readOwnParts(ctx context.Context, parts []Part) [][]byte {
	found := make([][]byte, len(parts))
	var reads errgroup.Group
	if s.Bucket == nil {
		reads.SetLimit(0)
	} else {
		reads.SetLimit(copiesAtOnce) // each takes a round trip, and a listing of kept files may need thousands
	}
	for i, part := range parts {
		read := func() error {
			return s.reads.unlessHung(patienceIn(s.Unhurried(ctx), part.Range.Length), func() (err error) { // a bucket's read ends if it stands still
				found[i], err = s.home.Read(ctx, part.Name, part.Range)
				return err
			})
		}
		if !part.Range.within(part.Name) || !s.Inventory.isHeld(part.Name) {
			continue
		}
		if started := reads.TryGo(read); !started {
			_ = read()
		}
	}
	_ = reads.Wait() // a part that has failed is nil
	return found
}
