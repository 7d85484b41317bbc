package objects

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
)

// A pool on earlier copies of its disks finds its objects on those. A bucket has no such copy, so an object
// that has been replaced there is gone. Its forward says which one has what was kept of it.
// That is the name of an empty file, which stays for as long as it leads to an object.
type forward struct{ from, to Name }

const forwardPrefix, forwardInfix = "moved-", "-to-"

func (f forward) String() string {
	return forwardPrefix + f.from.String() + forwardInfix + f.to.String()
}

func forwardsAmong(keys []string) (forwards []forward) {
	for _, key := range keys {
		if both, isForward := strings.CutPrefix(path.Base(key), forwardPrefix); isForward {
			from, to, _ := strings.Cut(both, forwardInfix)
			if names := namesAmong([]string{from, to}); len(names) == 2 {
				forwards = append(forwards, forward{names[0], names[1]})
			}
		}
	}
	return forwards
}

// PutSuccessor is [Store.Put] for an object that is to take the place of another.
func (s *Store) PutSuccessor(ctx context.Context, former, name Name, data []byte) error {
	if s.Bucket == nil && slices.ContainsFunc(s.Group().Members, s.hadBucket) {
		return errors.New("that waits until the leader has the others' bucket, where it must leave a forward")
	}
	if err := s.Put(ctx, name, data); err != nil || s.Bucket == nil {
		return err
	}
	c, f := &s.claim, forward{former, name}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forwards = append(c.forwards, f)
	return s.Bucket.put(ctx, s.Bucket.folder()+f.String(), nil)
}

func (s *Store) hadBucket(member Member) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.buckets[member.Name] != ""
}

// exceptJustReplaced keeps an object until the floor's mark has passed its successor. An earlier state would delete that one otherwise.
func (s *Store) exceptJustReplaced(dead []Name) []Name {
	if s.Bucket == nil || len(dead) == 0 {
		return dead
	}
	c, kept := &s.claim, set{}
	c.mu.Lock()
	defer c.mu.Unlock()
	marked := slices.Max(append(c.floors, 0))
	for _, f := range c.forwards {
		if f.to.Stamp >= marked {
			kept.add(f.from)
		}
	}
	return slices.DeleteFunc(dead, kept.has)
}

// spentAmong returns the forwards to objects that have died, and have no forward of their own.
func (s *Store) spentAmong(found marks, listed []Name) []forward {
	if found.forked || len(found.forwards) == 0 {
		return nil
	}
	var targets []Name
	leadsOn := setOf(listed)
	for _, f := range found.forwards {
		targets = append(targets, f.to)
		leadsOn.add(f.from)
	}
	gone := setOf(s.Inventory.deadAmong(slices.DeleteFunc(targets, leadsOn.has)))
	return slices.DeleteFunc(slices.Clone(found.forwards), func(f forward) bool { return !gone.has(f.to) })
}

func (s *Store) dropSpentForward(ctx context.Context) {
	c := &s.claim
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.spent) > 0 && s.inCharge() {
		_ = s.Bucket.remove(ctx, s.Bucket.folderOf(c.epoch)+c.spent[0].String()) // or the next listing finds it again
		c.spent = c.spent[1:]
	}
}

// Successors returns the objects that have followed each wanted one which a later state has replaced.
// Those that they stand for then count as lost, without the word of every coordinator.
func (s *Store) Successors(ctx context.Context) (map[Name][]Name, error) {
	if counts := s.Inventory.Counts(); s.Bucket == nil || counts.Missing+counts.Lost == 0 {
		return nil, nil
	}
	return s.Bucket.Successors(ctx, func(former Name) (lost bool) {
		if lost = s.Inventory.isMissing(former) && !s.mayFind(ctx, former); lost {
			s.Inventory.SetLost(former)
		}
		return lost
	})
}

// Successors returns the objects that have followed each lost one, in any epoch.
func (b *Bucket) Successors(ctx context.Context, isLost func(Name) bool) (map[Name][]Name, error) {
	next, err := b.forwards(ctx)
	if err != nil {
		return nil, err
	}
	successors := map[Name][]Name{}
	for former := range next {
		if !isLost(former) {
			continue
		}
		line := []Name{former}
		for i := 0; i < len(line); i++ {
			for _, name := range next[line[i]] {
				if !slices.Contains(line, name) {
					line = append(line, name)
				}
			}
		}
		successors[former] = line[1:]
	}
	return successors, nil
}

func (s *Store) mayFind(ctx context.Context, name Name) bool {
	return slices.ContainsFunc(append(s.earlierHomes(), s.Bucket), func(source Source) bool {
		_, err := readPart(ctx, source, name, Range{Length: 1})
		return !lacks(err)
	})
}

// forwards returns where those of all epochs lead.
func (b *Bucket) forwards(ctx context.Context) (map[Name][]Name, error) {
	folders, err := b.folders(ctx)
	if err != nil {
		return nil, err
	}
	next := map[Name][]Name{}
	for _, folder := range folders {
		keys, err := b.keys(ctx, folder+forwardPrefix)
		if err != nil {
			return nil, err
		}
		for _, f := range forwardsAmong(keys) {
			next[f.from] = append(next[f.from], f.to)
		}
	}
	return next, nil
}
