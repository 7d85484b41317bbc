package coordinator

import (
	"bytes"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestABanReplacesTheCacheSecretForGood(t *testing.T) {
	r := newRig(t, 4, 1)
	r.join(1, 2)
	announced := func() []byte {
		t.Helper()
		jobs := r.link.Take().GetJobs()
		if len(jobs) != 1 {
			t.Fatalf("%d jobs were announced", len(jobs))
		}
		return jobs[0].CacheSecret
	}
	known, anothersGroup := announced(), r.core.reign.cacheSecret("insurer")
	r.do(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: 1, Banned: true}}})
	fresh := announced()
	if bytes.Equal(fresh, known) {
		t.Error("the banned machine still knows the secret")
	}
	if !bytes.Equal(r.core.reign.cacheSecret("insurer"), anothersGroup) {
		t.Error("a group that it was not in lost its caches")
	}

	r.depose()
	r.term++
	r.core.Lead()
	r.commit()
	if !bytes.Equal(announced(), fresh) {
		t.Error("the next leader has another secret")
	}
}

func TestAGroupsJobHasItsOwnCacheSecret(t *testing.T) {
	r := newRig(t, 1, 1)
	order := r.job().Order().CloneVT()
	order.Id, order.Group = testJob+1, "insurer"
	r.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	r.link.announce(r.job())
	r.link.announce(r.core.Ledger().Job(order.Id))
	if jobs := r.link.Take().GetJobs(); len(jobs) != 2 || bytes.Equal(jobs[0].CacheSecret, jobs[1].CacheSecret) {
		t.Errorf("whoever runs a public job can read the group's inputs: %v", jobs)
	}
}
