package replica

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A Salvage is the newest state that some sources hold between them: the store of one, and the entries after it in their logs.
type Salvage struct {
	// Log is the source that has the last of those entries.
	Store, Log *Source
	// Newer are the sources with later entries, to which no usable store and no logs lead.
	Newer []*Source
	// Unranked are the sources that may have had later entries, since their end cannot be read.
	Unranked []*Source
	// Parted are the sources that may have committed entries of another history, as after a restore or a rollback.
	Parted []*Source

	path []leg
}

// A leg is the entries of one stretch of a log, up to an index.
type leg struct {
	stretch *wal.Log
	through uint64
}

// Newest finds every entry that was committed on any of the sources, or says which may have more.
// Where histories part, it keeps to that of the first source which leads to any state.
func Newest(sources ...*Source) (Salvage, error) {
	var failures []error
	for _, first := range sources {
		if found := newestAlong(first, sources); found.Store != nil && first.committed.Through > 0 {
			return found, nil
		}
		failures = append(failures, first.Damage())
	}
	return Salvage{}, errors.Join(failures...)
}

func newestAlong(first *Source, sources []*Source) Salvage {
	type goal struct {
		source *Source
		end    wal.Position
	}
	ranked := slices.DeleteFunc(slices.Clone(sources), func(s *Source) bool { return s.partsFrom(first) })
	var goals []goal
	for _, s := range ranked {
		goals = append(goals, goal{s, s.at.Applied})
		for _, stretch := range s.log.Stretches {
			_, end := stretch.Span()
			goals = append(goals, goal{s, end})
		}
	}
	slices.SortStableFunc(goals, func(a, b goal) int { return comparePositions(b.end, a.end) })
	for _, g := range goals {
		group := slices.DeleteFunc(slices.Clone(ranked), func(s *Source) bool { return s != g.source && !s.sharesGroupWith(g.source) })
		found := Salvage{Log: g.source, path: pathTo(g.end, group)}
		if found.Store = found.bestStore(g.end, ranked); found.Store != nil {
			found.noteLeftOut(g.end, sources)
			return found
		}
	}
	return Salvage{}
}

// pathTo goes back from an entry as far as the logs reach between them. Two logs that share an entry share all before it.
func pathTo(end wal.Position, sources []*Source) []leg {
	for _, s := range sources {
		for _, stretch := range s.log.Stretches {
			if base, _ := stretch.Span(); base != end && stretch.Holds(end) {
				return append(pathTo(base, sources), leg{stretch, end.Index})
			}
		}
	}
	return nil
}

// bestStore returns the newest from which the path leads to its end, but a lossy one only if there is no other.
func (s Salvage) bestStore(end wal.Position, sources []*Source) (best *Source) {
	stores := slices.Clone(sources)
	if s.Log.origin != nil && end != founding {
		stores = append(stores, s.Log.origin)
	}
	for _, store := range stores {
		at := store.at.Applied
		onPath := at == end || slices.ContainsFunc(s.path, func(l leg) bool { return at.Index <= l.through && l.stretch.Holds(at) })
		ofGroup := store == s.Log || store == s.Log.origin || store.sharesGroupWith(s.Log)
		switch {
		case store.Unusable != nil, (!onPath || !ofGroup) && !s.wasRestoredFrom(store):
		case best == nil, best.Lossy && !store.Lossy, best.Lossy == store.Lossy && at.Index > best.at.Applied.Index:
			best = store
		}
	}
	return best
}

// wasRestoredFrom reports that the path starts where another group's store ends, as a restored group's log does.
func (s Salvage) wasRestoredFrom(store *Source) bool {
	if len(s.path) == 0 || !store.dated || store.sharesGroupWith(s.Log) {
		return false
	}
	base, _ := s.path[0].stretch.Span()
	ours, theirs := s.Log.logged, store.at.history()
	return base.Index == theirs.Through && base.Term > store.at.Applied.Term && ours.overlaps(theirs) && ours.compare(theirs) == 0
}

func (s *Salvage) noteLeftOut(end wal.Position, sources []*Source) {
	for _, other := range sources {
		related, apart := other.sharesGroupWith(s.Log), other.partsFrom(s.Log)
		switch {
		case apart && s.Log.MayLack(other) || s.Store.historyBeside(other).compare(other.historyBeside(s.Store)) != 0:
			s.Parted = append(s.Parted, other)
		case !apart && comparePositions(other.end(), end) > 0:
			s.Newer = append(s.Newer, other)
		case other.committed.Through == 0 && !related, other.log.Open && !other.isOutvoted(sources):
			s.Unranked = append(s.Unranked, other)
		}
	}
}

// isOutvoted reports that whatever the end of this log has lost, others have it if it was
// confirmed. Every majority must then have a member whose log is whole, and is not an earlier copy.
func (s *Source) isOutvoted(sources []*Source) bool {
	return len(s.at.Roster.Seats) > 1 && !s.at.Roster.joint() && !s.at.Roster.majority(func(seat Seat) bool {
		return seat.Voter == s.state.ID || !slices.ContainsFunc(sources, func(other *Source) bool {
			return other.state.ID == seat.Voter && !other.log.Open && other.logEnd().Index >= s.end().Index
		})
	})
}

// checkpoint is the store's, with the reigns and terms of the entries too. A restore logs those
// in a term of its own, and must still be seen to continue each source that it was made from.
func (s Salvage) checkpoint() checkpoint {
	at, last := s.Store.at, s.Store.at
	if s.wasRestoredFrom(s.Store) {
		last.Applied, _ = s.path[0].stretch.Span() // whose term began no reign
	}
	for _, l := range s.path {
		last, _ = atCommit(last, l.stretch, state{Commit: l.through})
	}
	at.Reigns, at.KnownIn = last.Reigns, max(at.KnownIn, last.Applied.Term)
	return at
}

// entries leaves changes of roster empty, so that the other entries keep their indexes. It returns the
// group's addresses apart, by name: those of the last roster that is known to be committed, and of any later one.
func (s Salvage) entries() (data [][]byte, members map[string]string, err error) {
	at := s.Store.at
	members = at.Roster.addresses()
	maps.Copy(members, at.Roster.Former) // it may be a staged restore itself
	var entries []*pb.Entry
	for _, l := range s.path {
		if next := at.Applied.Index + 1 + uint64(len(entries)); next <= l.through {
			more, failed := l.stretch.Entries(next, l.through+1, math.MaxUint64)
			entries, err = append(entries, more...), cmp.Or(err, failed)
		}
	}
	data = make([][]byte, len(entries))
	for i, e := range entries {
		if e.GetType() == pb.EntryNormal {
			data[i] = e.GetData()
			continue
		}
		if _, err := at.noteChange(e); err != nil {
			return nil, nil, err
		}
		if e.GetIndex() <= s.Log.state.Commit {
			clear(members)
		}
		maps.Copy(members, at.Roster.addresses())
	}
	return data, members, err
}
