package contract

// Sizes that the format fixes.
const (
	// ValueBytes is the size of an i64 or an f64.
	ValueBytes = 8
	// PageBytes is WebAssembly's unit of memory. A memory limit is whole pages.
	PageBytes = 64 << 10
)

// Limits of a contract. They are part of the format, since some decide whether a job fails.
const (
	// MaxShards is 500 times the largest job we expect, and keeps i64 sums within 94 bits.
	MaxShards = 1 << 30

	// MaxMayFail keeps the list of a job's failed shards to half the memory of one concat.
	MaxMayFail = 1 << 22
	// MaxOnlyShards keeps that list to 80 KB of a contract.
	MaxOnlyShards = 10_000

	// DefaultMemoryBytes lets a laptop run a shard on each core.
	DefaultMemoryBytes = 256 << 20
	// MaxMemoryBytes stays below 4 GiB, where engines disagree.
	MaxMemoryBytes = 4<<30 - PageBytes

	// MaxOutBytes bounds one shard's outputs together. Unless a job says otherwise, it bounds its scratch files too.
	MaxOutBytes = 256 << 20
	// MaxScratchBytes is as much memory as many volunteers lend.
	MaxScratchBytes = 2 << 30

	// MaxKernelBytes is many times a large Go program, and bounds compile time.
	MaxKernelBytes = 64 << 20
	// MaxWholeInputBytes bounds the whole inputs together, which an agent may have to fetch.
	MaxWholeInputBytes = 4 << 30
	// MaxInputBytes bounds all inputs but the kept ones together, so that their indexes stay within their own limit.
	MaxInputBytes = 256 << 30

	// MaxOutputValues bounds length × keep over all outputs, so that one
	// subtree's value fits in memory many times. Eight 1,000 × 1,000 maps fit.
	MaxOutputValues = 1 << 23
	// MaxConcatBytes bounds each concat output of a whole job, at 8 bytes a value.
	MaxConcatBytes = 64 << 20
	// MaxPoolConcatBytes bounds them together on a pool, whose servers have a job's whole value in memory several times.
	MaxPoolConcatBytes = 4 * MaxConcatBytes

	// DefaultFileBytes bounds a kept file unless the job says otherwise. A 1,000 × 1,000 map of 32-bit values fits.
	DefaultFileBytes = 4 << 20
	// MaxFileBytes is the highest such bound.
	MaxFileBytes = 64 << 20
	// MaxShardFileBytes limits a shard's bounds together, since a pool moves its files in one piece.
	MaxShardFileBytes = 128 << 20

	// MaxNameBytes leaves room for a suffix within the 255 that file systems allow.
	MaxNameBytes = 200
	// MaxSeedBytes is far more than a seed needs.
	MaxSeedBytes = 1024
	// MaxArgBytes bounds all arguments together, counting a terminator for each.
	// Larger data belongs in an input.
	MaxArgBytes = 64 << 10
	// MaxInputs keeps a contract small enough for one log entry.
	MaxInputs = 1024
	// MaxSources bounds the jobs whose files a job reads, and theirs in turn, since its export holds them all.
	MaxSources = 1024
	// MaxOutputs bounds the files collected after every shard.
	MaxOutputs = 64
	// MaxEncodedBytes is more than any valid contract's encoding.
	MaxEncodedBytes = 1 << 20
)
