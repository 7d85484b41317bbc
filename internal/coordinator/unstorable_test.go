package coordinator

import (
	"bytes"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func (m *mapsRig) wantFailedAsTooLarge() {
	m.Helper()
	m.pass(10 * time.Second)
	if text := string(m.job().Failure().GetText()); !strings.Contains(text, "256 MiB") {
		m.Fatalf("the job is %v, with the failure %q", m.job().State(), text)
	}
}

func TestAValueTooLargeToStoreFailsItsJobOnceItHasAQuorum(t *testing.T) {
	t.Parallel()
	for _, assurance := range []schema.Assurance{schema.Assurance_ASSURANCE_STRICT, schema.Assurance_ASSURANCE_SCREENING} {
		m := newMapsRig(t, 1, 1)
		m.job().Order().Assurance, m.failPuts = assurance, objects.ErrTooLarge
		if m.pass(10 * time.Second); !m.job().Running() {
			t.Fatalf("%v: one voter has ended the job", assurance)
		}
		m.add(2, 3)
		m.wantFailedAsTooLarge()
	}
}

// noMerges takes only values that a voter holds.
type noMerges struct{ *mapsRig }

func (n noMerges) PutSparing(name objects.Name, data []byte, _ string) (bool, error) {
	return false, n.Put(name, data)
}

func (n noMerges) Put(name objects.Name, data []byte) error {
	for _, values := range n.held {
		for _, held := range values {
			if bytes.Equal(held.packed, data) {
				return n.mapsRig.Put(name, data)
			}
		}
	}
	return objects.ErrTooLarge
}

func TestAMergeTooLargeToStoreFailsItsJob(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	m := newMapsRig(t, 1000)
	m.core.config.Objects = noMerges{m}
	m.job().Order().MaxBlock = 1
	m.add(1, 2, 3)
	m.until("the job ended", func() bool { return !m.job().Running() })
	m.wantFailedAsTooLarge()
}

func TestAnExtensionSaysThatWhatItInheritsIsLost(t *testing.T) {
	t.Parallel()
	m := newMapsRig(t, 2, 1, 2, 3)
	m.wantSealedRight()
	kept := maps.Clone(m.shelf)
	clear(m.shelf)
	const extension = testJob + 1
	longer := *m.contract
	longer.Shards++
	m.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: &schema.Order{
		Id: extension, Extends: testJob, Analyst: "ana", Contract: longer.Encode(), SubmittedKernel: longer.Kernel[:],
	}}}})
	m.contract = &longer
	m.pass(5 * time.Second)
	for range 20 {
		if m.pass(healthInterval); !strings.Contains(m.health.Hindrances[extension], "lost") {
			t.Fatalf("the reason is %q", m.health.Hindrances[extension])
		}
	}
	maps.Copy(m.shelf, kept)
	m.until("it was sealed", m.core.Ledger().Job(extension).Sealed)
}
