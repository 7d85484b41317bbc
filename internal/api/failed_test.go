package api_test

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestOneBadShardLosesNoOther(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	terms := kernels.Job{Shards: 400, Input: []byte("terrain"), Trap: []uint64{390}}
	job := p.analyst.await(p.analyst.submit(terms).ID, func(job client.Job) bool { return job.State.Ended() })
	if job.State != client.Failed || job.WorkKept || job.KeptShards < 300 || job.KeptShards > 390 {
		t.Fatalf("got %+v", job)
	}
	p.analyst.refused("has ended", "job", "resume", job.ID)

	if unasked := must(p.analyst.Outputs(t.Context(), job.ID)); unasked.Outputs != nil {
		t.Error("a caller who did not ask got a failed job's outputs")
	}
	kept := must(p.analyst.PartialOutputs(t.Context(), job.ID))
	terms.Shards = kept.ProvisionalShards
	local := decode[client.Job](t, p.analyst.run("run", writeJob(t, terms), "--json"))
	if kept.ProvisionalShards != job.KeptShards || !reflect.DeepEqual(kept.Outputs, local.Outputs) {
		t.Errorf("the outputs of %d shards are not those of a local run", kept.ProvisionalShards)
	}
	tables := t.TempDir()
	if saved := pooltest.Run(t, p.analyst.path, "outputs", job.ID, "--tables", tables); saved.Code == 0 || len(must(os.ReadDir(tables))) == 0 {
		t.Errorf("a failed job's tables must be saved, and the command fail: %+v", saved)
	}

	terms.Shards = 390
	shorter := p.analyst.job("stop", job.ID, "--shards", "390")
	if shorter.Accepted < job.KeptShards {
		t.Errorf("the shorter job starts with %d shards of %d", shorter.Accepted, job.KeptShards)
	}
	p.analyst.sealsRightly(shorter.ID, writeJob(t, terms))
}

func TestAShardsFilesAreKeptFromAJobFileAJobAndAnExport(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	terms := kernels.Job{Shards: 4, Input: bytes.Repeat([]byte("terrain"), 100_000)}
	path, export := writeJob(t, terms), filepath.Join(t.TempDir(), "job.zip")
	job := p.analyst.finish(terms)
	p.analyst.run("export", job.ID, "-o", export)
	var first []byte
	for _, source := range []string{path, job.ID, export} {
		folder := filepath.Join(t.TempDir(), "new")
		p.analyst.run("shard", source, "2", "--keep", folder)
		got := must(os.ReadFile(filepath.Join(folder, terms.Contract().Outputs[0].Name)))
		if first == nil {
			first = got
		}
		if len(got) == 0 || !bytes.Equal(got, first) {
			t.Errorf("%s gives %x, and the job file %x", source, got, first)
		}
	}

	other := p.addAccount("other")
	p.analyst.run("job", "share", job.ID, "other")
	if result := pooltest.Run(t, other.path, "shard", job.ID, "2"); result.Code == 0 {
		t.Error("another analyst read the job's files one by one")
	}
	foreign := other.finish(kernels.Job{Shards: 1, Input: []byte("secret")})
	if _, err := p.analyst.JobFile(t.Context(), job.ID, contract.HashOf([]byte("secret"))); err == nil {
		t.Errorf("an input of job %s was given to another analyst", foreign.ID)
	}
}

// A smallMachine offers 1 MiB of memory.
type smallMachine struct{ agent.Conn }

func (m smallMachine) Send(frame *wire.FromAgent) error {
	if frame.Hello != nil {
		frame.Hello.Capacity.MemoryBytes = 1 << 20
	}
	frame.Capacity = nil
	return m.Conn.Send(frame)
}

func TestAnEstimateLeavesOutMachinesThatAreTooSmall(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	invite := must(pki.ParseInvite(p.operator.run("invite", "create", "lab", "--uses", "3", "--owner-each")))
	shrink := func(_ ed25519.PrivateKey, conn agent.Conn) agent.Conn { return smallMachine{conn} }
	t.Cleanup(must(fleet.Start(t.Context(), fleet.Config{Profile: fleet.Profile{Agents: 3}, Invite: invite, Tamper: shrink})).Stop)
	path := writeJob(t, kernels.Job{Shards: 10})
	contains(t, p.analyst.run("estimate", path, "--shard-time", "1s"), "would wait", "3 more agents offer under")

	p.join(fleet.Profile{Agents: 3}, "")
	contains(t, p.analyst.run("estimate", path, "--shard-time", "1s"), "your share of 3 slots")
}
