//go:build unix

package launch_test

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// forEachEarlierRelease gives test a running pool of that release.
func forEachEarlierRelease(t *testing.T, test func(p *rolling, old, today string)) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it builds earlier releases")
	}
	t.Parallel()
	for _, release := range pooltest.EarlierReleases {
		t.Run(release.Name, func(t *testing.T) {
			t.Parallel()
			old := pooltest.Released(t, release)
			test(startRolling(t, old), old, pooltest.Program(t, "tidepool"))
		})
	}
}

func TestACoordinatorRefusesToRunBesideAnEarlierRelease(t *testing.T) {
	forEachEarlierRelease(t, func(p *rolling, old, today string) {
		p.inMidJob("upgrading c1 alone", func() {
			p.restart("c1", today)
			p.awaitEnd("c1")
		})
		if log := p.log("c1"); !strings.Contains(log, "stop every coordinator, gateway and keeper, and start them all with this release") {
			p.Errorf("its log names no remedy:\n%s", log)
		}
		p.restart("c1", old)
		p.awaitCoordinators()
	})
}

func TestAPoolOfAnEarlierReleaseThatWasKilledInMidJobFinishesIt(t *testing.T) {
	forEachEarlierRelease(t, func(p *rolling, _, today string) {
		sums := p.submit(kernels.Job{Shards: 2000, Sums: kernels.MainRun, Top: true, Input: make([]byte, 4<<20)})
		p.runALittle(sums)
		maps := p.submit(mapJob(300))
		p.runALittle(maps)
		for _, w := range []*watchedJob{sums, maps} {
			p.insist(new(client.Job), launch.AnalystFile, "job", "resume", w.id)
		}
		for name := range p.nodes {
			p.kill(name)
		}

		// The pool needs no more than a majority to go on.
		p.cli = today
		for name := range p.nodes {
			if name != "c3" {
				p.restart(name, today)
			}
		}
		p.finish(sums)
		p.finish(maps)
		p.restart("c3", today)
		p.awaitCoordinators()
		p.awaitFinding("rules", inForce(schema.Version))
	})
}
