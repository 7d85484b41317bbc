package keeper

import (
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Shipments lists the parcels that a task needs from each gateway, in the order in which they must come.
func (t *Task) Shipments() map[uint64][]uint64 {
	byGateway := map[uint64][]uint64{}
	for parcel := range t.Shipped() {
		byGateway[parcel.Gateway] = append(byGateway[parcel.Gateway], parcel.ID)
	}
	return byGateway
}

// Shipped returns those parcels themselves.
func (t *Task) Shipped() iter.Seq[Parcel] {
	return func(yield func(Parcel) bool) {
		for _, plan := range t.Plans {
			for _, sent := range plan.Sent {
				for _, parcel := range sent.Parcels {
					if parcel.Data == nil && !yield(parcel) {
						return
					}
				}
			}
		}
	}
}

// collect returns the task's plans with their sent values put together.
func (k Keeper) collect(task *Task) ([]Plan, error) {
	plans, places := slices.Clone(task.Plans), map[uint64][][]byte{}
	for i, plan := range plans {
		plans[i].fetched = make([][]byte, len(plan.Pieces))
		for at, sent := range plan.Sent {
			packed, filled := make([]byte, sent.PackedBytes), 0
			for _, parcel := range sent.Parcels {
				place := packed[filled : parcel.Offset+parcel.Length]
				if repeated := filled - parcel.Offset; parcel.Data != nil {
					copy(place, parcel.Data[repeated:])
				} else {
					places[parcel.Gateway] = append(places[parcel.Gateway], make([]byte, repeated), place)
				}
				filled += len(place)
			}
			plans[i].fetched[at] = packed
		}
	}
	var shipments errgroup.Group
	if k.Goroutines == 0 {
		shipments.SetLimit(1)
	}
	for _, gateway := range slices.Sorted(maps.Keys(places)) {
		shipments.Go(func() error {
			defer k.tell(Shipped(gateway))
			return k.Receive(task.Ticket+gateway, places[gateway])
		})
	}
	if err := shipments.Wait(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotShipped, err)
	}
	return plans, nil
}

// Fill reads a shipment into its places.
func Fill(shipment io.Reader, places [][]byte) error {
	for _, place := range places {
		if _, err := io.ReadFull(shipment, place); err != nil {
			return err
		}
	}
	return nil
}
