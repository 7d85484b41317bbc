package ledger

// Rules are the numbers of the trust rules. All coordinators must use the same:
// only a simulator that compares policies departs from [DefaultRules].
type Rules struct {
	// TrustStreak confirmed blocks in a row make a worker trusted. Each catch that its
	// owner has yet to pay off adds as many again, up to maxOwnerPenalty times.
	TrustStreak int64
	// GambleLimit, if set, gives every job so many candidates at a quorum of two, in place of its own risk budget.
	GambleLimit int
	// Budget, if set, replaces the one that the leader gives each job.
	Budget uint32
	// AnyPairs lets two trusted workers of one class be a quorum in every job, as they are in those that began before version 4.
	AnyPairs bool
	// A screening job sends one in SpotCheckEvery of trusted workers' blocks to a quorum.
	SpotCheckEvery uint64
	// ProbationShards is how many known answers in a row a caught worker must get
	// right to vote again. It doubles with each further verdict.
	ProbationShards uint64
	// RecheckBlocks bounds the blocks of sealed jobs whose votes are remembered,
	// at about 100 bytes each. The oldest jobs are archived first. Screened and timed-out
	// jobs keep as many again.
	RecheckBlocks int
	// RecountBudget, if set, replaces what one command may spend on counting blocks again.
	RecountBudget int
	// FewestPages is how many a job keeps when its pages are made larger, so that a sample can still be far smaller than the job. Zero leaves them as they are.
	FewestPages uint64
	// Cache changes no answer, so coordinators may differ in it.
	Cache Cache
}

// Cache says how much of what lives in the store is kept in memory too. The zero value keeps the least.
type Cache struct {
	// Jobs bounds the ended jobs.
	Jobs int
	// So many Workers always stay. Any more go once they have not changed for WorkerCheckpoints.
	Workers           int
	WorkerCheckpoints uint64
	// A set goes once nobody has asked for it for SetCheckpoints. A pool at work takes one each second.
	SetCheckpoints uint64
}

// DefaultRules are the rules of every real pool.
func DefaultRules() Rules {
	return Rules{
		TrustStreak:     10,
		SpotCheckEvery:  16,
		ProbationShards: 500,
		RecheckBlocks:   3_000_000,
		FewestPages:     16,
		Cache:           Cache{Jobs: 2048, Workers: 50_000, WorkerCheckpoints: 600, SetCheckpoints: 20},
	}
}

const (
	maxOwnerPenalty       = 10
	maxProbationDoublings = 10
)
