package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
)

// Get returns an object from any holder, checked against its hash. The error is
// [ErrNotFound] only if most of those who should hold it have said that they do not.
func (s *Store) Get(ctx context.Context, name Name) ([]byte, error) {
	return s.Read(ctx, name, name.Whole())
}

// Read is [Store.Get] for a part of an object, which it cannot check. A caller
// that finds a part wrong calls Get, which also has the bad copy replaced.
func (s *Store) Read(ctx context.Context, name Name, part Range) ([]byte, error) {
	if !part.within(name) {
		return nil, fmt.Errorf("%s has no %d bytes at %d", name, part.Length, part.Offset)
	}
	var data []byte
	err := s.withTimeout(ctx, part.Length, func(ctx context.Context) (err error) {
		if data, err = s.readHome(ctx, name, part); err != nil && (s.Bucket == nil || lacks(err)) {
			data, err = s.readOthers(ctx, readPart, name, part, err, true)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

type partReader func(context.Context, Source, Name, Range) ([]byte, error)

func readPart(ctx context.Context, from Source, name Name, part Range) ([]byte, error) {
	ctx, stop := context.WithTimeout(ctx, patienceIn(ctx, part.Length))
	defer stop()
	if part == name.Whole() {
		return ReadChecked(ctx, from, name)
	}
	return from.Read(ctx, name, part)
}

func (s *Store) readHome(ctx context.Context, name Name, part Range) (data []byte, err error) {
	err = s.reads.unlessHung(patienceIn(ctx, part.Length), func() error {
		data, err = readPart(ctx, s.home, name, part)
		return err
	})
	switch {
	case errors.Is(err, ErrDamaged):
		s.Logger.Warn("an object is damaged, and will be fetched again", "error", err)
		s.Inventory.setDamaged(name)
	case errors.Is(err, ErrNotFound):
		if s.Inventory.isHeld(name) && s.Inventory.isWanted(name) {
			s.objectVanished.Store(true)
		}
		s.Inventory.SetHeld(false, name)
	case ctx.Err() == nil:
		s.noteTrouble(reading, err)
	}
	return data, err
}

// earlierHomes are where objects were kept before the pool was given its bucket, or was restored.
func (s *Store) earlierHomes() []Source {
	if s.Bucket == nil {
		return nil
	}
	return []Source{s.Folder, otherEpochs{s.Bucket}}
}

// readOthers tries every place but this coordinator's own backend, which failed with homeErr.
// It is [ErrNotFound] if all say so, or if minorityMayFail and most coordinators do.
func (s *Store) readOthers(ctx context.Context, read partReader, name Name, part Range, homeErr error, minorityMayFail bool) ([]byte, error) {
	var sources []Source
	for _, other := range s.peers() {
		sources = append(sources, other)
	}
	mayFail := 0
	if minorityMayFail {
		mayFail = len(sources) / 2
	}
	sources = append(s.earlierHomes(), sources...)
	var failures []error
	if !lacks(homeErr) {
		failures = append(failures, homeErr)
	} else if len(s.Group().Members) == 0 {
		failures = append(failures, errors.New("this server has yet to hear who the coordinators are"))
	}
	for _, source := range sources {
		data, err := read(ctx, source, name, part)
		if err == nil {
			return data, nil
		} else if !lacks(err) {
			failures = append(failures, err)
			if _, isPeer := source.(remote); !isPeer {
				mayFail = 0 // an earlier folder of the bucket has the only copy
			}
		}
	}
	if len(failures) > mayFail || ctx.Err() != nil {
		return nil, cmp.Or(ctx.Err(), errors.Join(failures...))
	}
	return nil, fmt.Errorf("%s: %w", name, ErrNotFound)
}
