package api

import (
	"cmp"
	"fmt"
	"math"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// screenedRuns are what a shard takes at screening: one, and spot checks.
const screenedRuns = 1.1

// maxShardSeconds, a year, is longer than any volunteer's machine stays up.
const maxShardSeconds = 365 * 24 * 3600

func (s *server) getEstimate(c *call) (any, error) {
	shards, badShards := c.number("shards", contract.MaxShards*jobfile.MaxVariants) // those of a whole sweep
	seconds, badSeconds := c.number("shard_seconds", maxShardSeconds)
	longest, badLongest := c.number("longest_seconds", maxShardSeconds)
	resultBytes, badBytes := c.number("result_bytes", math.MaxInt64)
	memory, badMemory := c.number("memory_bytes", contract.MaxMemoryBytes+contract.MaxScratchBytes)
	assurance, badAssurance := parseAssurance(c.parameter("assurance"))
	if err := cmp.Or(badShards, badSeconds, badLongest, badBytes, badMemory, badAssurance); err != nil {
		return nil, err
	}
	if shards < 1 || seconds == 0 {
		return nil, invalid("an estimate needs shards and shard_seconds")
	}
	fleet, tooSmall, err := s.node.Fleet(c.parameter("group"), uint64(memory))
	if err != nil {
		return nil, err
	}
	return read(s, func(l *ledger.Ledger) (any, error) {
		job := client.Estimate{Shards: uint64(shards), ShardSeconds: seconds}
		job = forecast(job, assurance, fleet, fairShare(l, c.account))
		if job.Waiting != "" && tooSmall > 0 {
			job.Waiting += fmt.Sprintf("; %d more agents offer under the %s of memory that it may use", tooSmall, humanize.IBytes(uint64(memory)))
		}
		job.Advice = advise(job, longest)
		return job, s.checkStorage(l, c.account.Name, theResult, uint64(resultBytes))
	})
}

// fairShare returns the part of the fleet that an analyst would get beside those who have work now.
func fairShare(l *ledger.Ledger, analyst *schema.Account) float64 {
	own := ledger.ShareOf(analyst)
	total, counted := own, map[string]bool{analyst.Name: true}
	for _, j := range l.OpenJobs() {
		if name := j.Order().Analyst; stateOf(j) == client.Running && !counted[name] {
			total += ledger.ShareOf(l.Account(name))
			counted[name] = true
		}
	}
	return own / total
}

// forecast completes an estimate that has its shards and their time.
func forecast(job client.Estimate, assurance schema.Assurance, fleet dispatch.Fleet, share float64) client.Estimate {
	shards, runs := float64(job.Shards), quorum.Trusted+oneClassShare(fleet)
	switch {
	case assurance == schema.Assurance_ASSURANCE_SCREENING:
		runs = screenedRuns
	case assurance == schema.Assurance_ASSURANCE_PAIRED:
		runs = quorum.Trusted
	case assurance == schema.Assurance_ASSURANCE_STRICT || draw.Budget(job.Shards, fleet.Agents, int(share*float64(fleet.Slots))) == 0:
		runs = quorum.Full
	}
	// Novices start on single shards, each run in full, until they are trusted.
	novices := fleet.Standings[ledger.Novice]
	training := min(shards, float64(novices)*float64(ledger.DefaultRules().TrustStreak)/quorum.Full)
	job.RunsPerShard = (training*quorum.Full + (shards-training)*runs) / shards

	work := shards * job.ShardSeconds * job.RunsPerShard
	job.CoreHours, job.Slots = work/3600, share*fleet.Capacity
	owners := quorum.Full
	if novices == 0 && fleet.Agents > 0 && assurance != schema.Assurance_ASSURANCE_STRICT {
		owners = quorum.Trusted
	}
	if fleet.Owners < owners {
		job.Waiting = fmt.Sprintf("it needs agents of %d different owners, and has %d", owners, fleet.Owners)
		return job
	}
	// A shard's votes come one after another, so the last shard's are not shared out.
	job.Seconds = work/job.Slots + job.ShardSeconds*job.RunsPerShard
	return job
}

// oneClassShare returns about what share of the blocks take a third vote because their first two are of one class.
// Only a class with most of the fleet is drawn to confirm itself. If that leaves few pairs, the pool takes none.
func oneClassShare(fleet dispatch.Fleet) float64 {
	for _, agents := range fleet.Platforms {
		if share := float64(agents) / float64(fleet.Agents); share > 0.5 {
			if 1-share*share < trust.LeastPairShare {
				return 1
			}
			return share * share
		}
	}
	return 0
}

// advise says whether a job would wait for its longest shards while the fleet idles, and what would help.
func advise(job client.Estimate, longest float64) string {
	const (
		// Log-normal costs with a sigma of 0.5 do no harm, and the longest of 200 is under unevenRatio times the mean.
		unevenRatio = 5
		// Times under noticeable seconds are mostly noise, and nobody minds a wait of under patience.
		noticeable, patience = 0.05, 600
		// Past longShard seconds so many machines leave in mid-job that most blocks need a newcomer's third vote.
		longShard = 3600
		// A job ends with about tailShards shard times in which most slots are idle.
		tailShards = 4
	)
	switch tail := tailShards * job.ShardSeconds; {
	case longest > max(unevenRatio*job.ShardSeconds, noticeable):
		return fmt.Sprintf("the shards are too uneven: one took %.0f times the mean, and the job's longest must run twice in a row. Split the dear ones, or mix them with cheap ones", longest/job.ShardSeconds)
	case job.ShardSeconds > longShard:
		return "the shards are too long: machines leave before they finish them or earn trust, which costs up to a third more runs. Aim for 1 to 10 minutes each"
	case job.Seconds > 0 && tail > patience && tail > job.Seconds/2:
		return "the shards are too long for so many slots, which would mostly wait for the last of them. More and shorter shards would end sooner"
	}
	return ""
}
