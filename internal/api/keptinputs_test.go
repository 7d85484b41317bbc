package api_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// writeRelay returns a job file whose shard i keeps (i mod 5) × size bytes. Its lines may name an input "from", of which it reads file i.
func writeRelay(t *testing.T, shards, size int, lines ...string) string {
	text := fmt.Sprintf("kernel = %q\nargs = ['%d']\nseed = 1\nshards = %d\ninputs.salt = %[1]q\n", must(filepath.Abs("../../docs/vectors/kernel/relay.wasm")), size, shards) +
		"outputs.made = { reduce = 'files' }\noutputs.x = { type = 'i64', length = 1, reduce = 'max' }\n"
	for _, line := range lines {
		text += line + "\n"
	}
	path := filepath.Join(t.TempDir(), "job.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func filesOf(job client.Job) string {
	return fmt.Sprintf("inputs.from = { job = %q, output = 'made' }", job.ID)
}

func (u user) replays(job client.Job) string {
	u.t.Helper()
	export := filepath.Join(u.t.TempDir(), "job.zip")
	u.run("export", job.ID, "-o", export)
	contains(u.t, u.run("replay", export), job.ResultHash.String(), "MATCH")
	return export
}

func (p testPool) storedBy(u user) uint64 {
	name := must(u.Me(p.t.Context())).Name
	for _, account := range must(p.operator.Accounts(p.t.Context())).Accounts {
		if account.Name == name {
			return account.StoredBytes
		}
	}
	return 0
}

func TestAChainOfJobsReadsKeptFilesThatOutliveTheirJobs(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	u := p.analyst
	first := u.job("submit", writeRelay(t, 200, 30_000), "--wait")
	secondFile := writeRelay(t, 130, 10, filesOf(first))
	second := u.job("submit", secondFile, "--wait")
	local := filepath.Join(t.TempDir(), "local.zip")
	contains(t, u.run("run", secondFile, "-o", local), second.ResultHash.String())
	contains(t, u.run("replay", local), second.ResultHash.String())

	digests := must(u.KeptFiles(t.Context(), first, "made")).Digests
	for shard, digest := range digests {
		cached := must(filepath.Glob(filepath.Join(p.Dir, "a*", "cache", digest.Hash.String())))
		if read := shard < 130; digest.Size > 0 && read != (len(cached) > 0) {
			t.Fatalf("file %d is on %d machines", shard, len(cached))
		}
	}

	// An export names the same files, even one that no pool has sealed.
	third := u.job("submit", writeRelay(t, 70, 1, fmt.Sprintf("inputs.from = { export = %q, output = 'made' }", local)), "--wait")
	u.run("job", "delete", first.ID)
	u.run("job", "delete", second.ID)
	u.refused("there is no job", "submit", secondFile)
	longer := u.job("wait", u.job("job", "extend", third.ID, "--shards", "130").ID)
	export := u.replays(longer)
	for _, path := range []string{local, export} {
		opened := must(bundle.Open(path, nil))
		contains(t, opened.Seal.Assurance, "; sources ")
		opened.Close()
	}
	if got, want := u.run("shard", longer.ID, "99"), u.run("shard", export, "99"); got != want {
		t.Errorf("from the pool:\n%s\nfrom the export:\n%s", got, want)
	}
	if stored := p.storedBy(u); stored < 10<<20 {
		t.Errorf("the files that are kept for readers count as %d bytes", stored)
	}
	u.run("job", "delete", third.ID)
	u.run("job", "delete", longer.ID)
	pooltest.Eventually(t, "the files went with their last reader", func() bool { return p.storedBy(u) == 0 })

	contains(t, u.run("replay", export, "--pool", "--everyone"), longer.ResultHash.String(), "MATCH")
	forged := must(filepath.Abs("../../docs/vectors/mismatch/forged-file-of-a-source.zip"))
	contains(t, pooltest.Run(t, u.path, "replay", forged, "--pool", "--everyone").Stderr, `MISMATCH: input "from"`)
}

func TestSmallKeptFilesReachAgentsInParcels(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	u := p.analyst
	source := u.job("submit", writeRelay(t, 70, 1200), "--wait") // every fifth file is too large for a parcel
	u.replays(u.job("submit", writeRelay(t, 70, 1, filesOf(source)), "--wait"))
	digests := must(u.KeptFiles(t.Context(), source, "made")).Digests
	if got := u.send("GET", "/jobs/"+source.ID+"/outputs/made/parcel-1", ""); !inputs.IsParcelOf(digests[64:], []byte(got.body)) {
		t.Errorf("the last parcel is %d, with %d bytes", got.StatusCode, len(got.body))
	}
	for shard := 64; shard < len(digests); shard++ {
		singles := must(filepath.Glob(filepath.Join(p.Dir, "a*", "cache", digests[shard].Hash.String())))
		if isLarge := digests[shard].Size > inputs.MaxParcelFileBytes; isLarge != (len(singles) > 0) {
			t.Errorf("file %d, of %d bytes, came by itself to %d machines", shard, digests[shard].Size, len(singles))
		}
	}
}

func TestReadingKeptFilesNeedsAccessAndStaysInTheirGroup(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.join(fleet.Profile{Agents: 4, Seed: 1}, "insurer")
	u, other := p.analyst, p.addAccount("other")
	source := u.job("submit", writeRelay(t, 20, 10, "group = 'insurer'"), "--wait")
	byExport := fmt.Sprintf("inputs.from = { export = %q, output = 'made' }", u.replays(source))

	other.refused("there is no job", "submit", writeRelay(t, 5, 1, filesOf(source)))
	other.refused("shows you no sealed job", "submit", writeRelay(t, 5, 1, byExport))
	bare := fmt.Sprintf(`{"kernel": "%v", "seed": 1, "shards": 1, "outputs": {"made": {"reduce": "files"}}, "kept_inputs": {"from": {"job": %q, "output": "made"}}}`, contract.HashOf(nil), source.ID)
	for _, got := range []reply{other.send("POST", "/jobs", bare), other.send("GET", "/jobs/"+source.ID+"/outputs/made/file-1", "")} {
		if got.StatusCode != http.StatusNotFound {
			t.Errorf("a stranger got %d, %s", got.StatusCode, got.body)
		}
	}

	u.run("job", "share", source.ID, "other")
	other.refused(`kept to the group "insurer"`, "submit", writeRelay(t, 5, 1, filesOf(source), "group = 'bank'"))
	var reader client.Job
	for _, input := range []string{fmt.Sprintf("inputs.result = { job = %q }", source.ID), byExport, filesOf(source)} {
		if reader = other.job("submit", writeRelay(t, 5, 1, input), "--wait"); reader.Group != "insurer" {
			t.Errorf("with %s, the job has the group %q", input, reader.Group)
		}
	}

	u.run("job", "unshare", source.ID, "other")
	other.refused("no longer shared", "job", "extend", reader.ID, "--shards", "20")
	other.refused("no longer shared", "shard", reader.ID, "1")
	other.replays(reader)
}

func TestAReaderWaitsWhileItsSourceIsSealedAndFailsIfThatIsCancelled(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	u, other, leave := p.analyst, p.addAccount("other"), p.join(fleet.Profile{Agents: 4}, "")
	for size, end := range []string{"resume", "cancel"} {
		source := u.job("submit", writeRelay(t, 400, size, "assurance = 'screening'"), "--wait")
		leave()
		reader := u.job("submit", writeRelay(t, 20, 0, filesOf(source), "assurance = 'screening'"))
		must(u.Seal(t.Context(), source.ID))
		must(u.Change(t.Context(), source.ID, client.Change{Paused: new(true)}))
		contains(t, u.job("status", reader.ID).Waiting, "reads the files of job "+source.ID) // and so wants no machine
		u.run("job", "share", reader.ID, "other")
		contains(t, other.job("status", reader.ID).Waiting, "reads the files of job (another analyst's)")
		leave = p.join(fleet.Profile{Agents: 4}, "")
		u.run("job", end, source.ID)
		if end == "cancel" {
			contains(t, must(u.Wait(t.Context(), reader.ID, nil)).Failure, "no longer has them")
			contains(t, must(other.Wait(t.Context(), reader.ID, nil)).Failure, "reads the files of job (another analyst's)")
			continue
		}
		u.run("wait", reader.ID)
		u.run("seal", reader.ID)
		u.replays(u.job("wait", reader.ID))
	}
}
