package room

// Unknown is the room of disks that have not reported. It is more than any job asks, and small enough to reckon with.
const Unknown = 1 << 60

// setAside is the part of the room that is divided equally among the analysts, so that no queue takes it all: one in four.
const setAside = 4

// lingeringBytes bounds the copies of small values that stay in the log after their jobs have ended, and in the store until that is compacted.
const lingeringBytes = 256 << 20

// Disks is how the pool's disks stand: as the fullest of those that a majority needs.
type Disks struct {
	// RoomBytes is what they have free beyond their reserves, or [Unknown].
	RoomBytes uint64
	// Full says that they are well into their reserves. Then no work is taken, and what is left is for cancelling and deleting.
	Full     bool
	InBucket bool
}

// forResults returns the room that results can have. A bucket is taken to have no end.
func (d Disks) forResults() uint64 {
	if d.InBucket {
		return Unknown
	}
	return d.RoomBytes
}

// An Account is what one analyst has, in jobs and files, and may have.
type Account struct {
	Use
	Quota uint64
}

// A Standing is how the disks and all analysts stand at one moment.
//
// Whatever it lets in leaves the disks with room for every unfinished job's result, and for the
// working room of any one of them. So all can end, if need be one at a time.
type Standing struct {
	Disks
	Accounts map[string]Account
	// Working is the most working room that any unfinished job needs.
	Working uint64
}

// Book adds what is not in the ledger's totals, or not yet.
func (s *Standing) Book(analyst string, use Use, working uint64) {
	account := s.Accounts[analyst]
	account.Use = account.Plus(use)
	s.Accounts[analyst], s.Working = account, max(s.Working, working)
}

// kept returns what an analyst's jobs cannot have of the disks: the room of unfinished jobs, and what is set aside for other analysts.
// One job by itself may take the latter, so that it can use most of an empty disk.
func (s *Standing) kept(analyst string, jobs int) (forJobs, forOthers uint64) {
	share := s.forResults() / setAside / uint64(max(len(s.Accounts), 1))
	for name, account := range s.Accounts {
		forJobs += account.Booked
		if name != analyst && jobs > 1 {
			forOthers += less(share, account.Booked)
		}
	}
	return forJobs + s.beyondResults(forJobs), forOthers
}

// Unbooked returns the disks' room that no unfinished job counts on.
func (s *Standing) Unbooked() uint64 {
	forJobs, _ := s.kept("", 0)
	return less(s.RoomBytes, forJobs)
}

// beyondResults returns what is kept free beside so many booked bytes: for one job to work in, or for what many leave behind.
func (s *Standing) beyondResults(booked uint64) uint64 {
	return max(s.Working, min(booked, lingeringBytes))
}

// A Request asks for room. One for an upload has no jobs, and its bytes as their Result.
type Request struct {
	Jobs, Variants int
	Need
}

// Add makes the request one for a further job.
func (r *Request) Add(n Need) {
	r.Jobs, r.Result, r.Working = r.Jobs+1, r.Result+n.Result, max(r.Working, n.Working)
	r.Variants += n.variants()
}

// A Shortage is why a request is refused: it Takes more than is Left of the [Disk] or the [Quota].
type Shortage struct {
	Of          Lack
	Takes, Left uint64
	// Besides that, ForJobs is kept for unfinished jobs, and ForOthers is set aside for other analysts.
	ForJobs, ForOthers uint64
}

// Check returns nil if an analyst can have what they ask.
func (s *Standing) Check(analyst string, r Request) *Shortage {
	own, jobs := s.Accounts[analyst], 0
	if r.Jobs > 0 {
		jobs = own.Jobs + r.Jobs
	}
	forJobs, forOthers := s.kept(analyst, jobs)
	takes, left := r.Result+less(r.Working, s.Working), less(s.forResults(), forJobs+forOthers)
	if takes > left || s.Full {
		return &Shortage{Disk, takes, left, forJobs, forOthers}
	}
	if left := less(own.Quota, own.Stored+own.Booked); r.Result > left {
		return &Shortage{Quota, r.Result, left, own.Booked, 0}
	}
	return nil
}
