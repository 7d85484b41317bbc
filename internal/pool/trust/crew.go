package trust

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
)

// An owner with minOffice machines is believed when they say that they have a cache.
const minOffice = 8

// A crew is the part of the fleet that runs a job with large inputs.
//
// Confirmers are drawn from the crew alone, so nothing that a machine does may get it in sooner.
// Each has a secret rank for the job, between 0 and 1, and the crew grows in the order of those.
// Colluders then have the same share of it, on average, as of the fleet.
//
// A nil crew is that of a job which any machine may run.
type crew struct {
	Roster
	key     uint64
	members map[*Machine]bool
}

func newCrew(secret []byte, job uint64) *crew {
	key := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Concat([]byte("crew"), secret), job))
	return &crew{key: binary.BigEndian.Uint64(key[:]), members: map[*Machine]bool{}}
}

func (c *crew) rank(id int) float64 {
	var source rand.PCG
	source.Seed(c.key, uint64(id)*0x9e3779b97f4a7c15)
	return float64(source.Uint64()) / math.MaxUint64
}

func (c *crew) has(m *Machine) bool { return c == nil || c.members[m] || m.isArbiter }

func (c *crew) join(m *Machine) {
	if c != nil && !c.members[m] {
		c.members[m], c.machines, c.changes = true, append(c.machines, m), c.changes+1
	}
}

// ShareCrew gives a new job the crew of another of its group, in place of its own.
func (j *Job) ShareCrew(other *Job) { j.crew, j.roster = other.crew, other.roster }

// Recruit lets machines into the job's crew, and yields each with whether it has a cache. Those with a cache need
// a rank below withCache. They may skip the line, since an office needs one download between them. Others must be below all too.
func (j *Job) Recruit(all, withCache float64) iter.Seq2[*Machine, bool] {
	return func(yield func(*Machine, bool) bool) {
		for id, m := range j.referee.machines {
			rank := j.crew.rank(id)
			if rank >= withCache || m == nil || !m.connected || !j.shows(m.Worker) || j.crew.members[m] {
				continue
			}
			cached := m.cached && j.referee.owned[m.owner] >= minOffice
			if rank >= all && !cached {
				continue
			}
			j.crew.join(m)
			if !yield(m, cached) {
				return
			}
		}
	}
}
