package node_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator/backup"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A stockedPool has one coordinator, and jobs for a restore to bring back.
type stockedPool struct {
	*pool
	analyst *client.Client
	// ids are those of the jobs and sets that are not deleted, by what they are.
	ids        map[string]string
	stopAgents func()
}

func newStockedPool(t *testing.T, settings func(*node.Config)) *stockedPool {
	p := &stockedPool{pool: newPool(t, 1, "c1", "g1"), ids: map[string]string{}}
	p.edit("c1", settings)
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	p.analyst = pooltest.Client(t, p.ClientConfig(must(p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "analyst"})).Token))
	p.startAgents()
	return p
}

func onDisks(*node.Config) {}

func (p *stockedPool) startAgents() {
	invite := must(fleet.Invite(p.t.Context(), p.ClientConfig(p.token)))
	p.stopAgents = sync.OnceFunc(must(fleet.Start(p.t.Context(), fleet.Config{Profile: fleet.Profile{Agents: 4}, Invite: invite})).Stop)
	p.t.Cleanup(p.stopAgents)
}

func noise(size int, seed byte) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func (p *stockedPool) finishFile(name, path string, options client.SubmitOptions) string {
	fetch := func(id string) (*contract.Contract, *reduce.Value, error) { return p.analyst.Result(p.t.Context(), id) }
	job := must(p.analyst.Submit(p.t.Context(), must(jobfile.Loader{Fetch: fetch, FetchKept: p.analyst.KeptOutput}.Load(path)), options))
	if ended, err := p.analyst.Wait(p.t.Context(), job.ID, nil); ended.ID == "" {
		p.t.Fatal(err)
	}
	p.ids[name] = job.ID
	return job.ID
}

func (p *stockedPool) finish(name string, job kernels.Job) string {
	job.Seed = name
	return p.finishFile(name, must(job.Write(p.t.TempDir())), client.SubmitOptions{})
}

func (p *stockedPool) finishTiles(name string, tiles ...byte) {
	dir := p.t.TempDir()
	p.check(os.Mkdir(filepath.Join(dir, "tiles"), 0o700))
	for _, tile := range tiles {
		p.check(os.WriteFile(filepath.Join(dir, "tiles", fmt.Sprint(tile)), noise(20_000, tile), 0o600))
	}
	text := fmt.Sprintf("kernel = %q\nseed = 1\nshards = 1\ninputs.tiles = 'tiles'\noutputs.x = { type = 'i64', length = 1, reduce = 'concat' }",
		must(filepath.Abs("../../docs/vectors/kernel/tree-stack-first.wasm")))
	p.check(os.WriteFile(filepath.Join(dir, "job.toml"), []byte(text), 0o600))
	p.finishFile(name, filepath.Join(dir, "job.toml"), client.SubmitOptions{})
}

func (p *stockedPool) addJobsOfEachKind() {
	p.finish("sealed", kernels.Job{Shards: 30, Sums: 1000, Input: noise(20_000, 10)})
	p.finish("screened", kernels.Job{Shards: 4, FileBytes: 3000, Assurance: "screening"})
	p.finish("failed", kernels.Job{Shards: 12, Sums: 300, Trap: []uint64{9}})
	p.finish("failed with large values", kernels.Job{Shards: 4, Sums: 40_000, Trap: []uint64{3}})
	p.finish("reader", kernels.Job{Shards: 2, FilesOf: p.finish("source", kernels.Job{Shards: 2, FileBytes: 3000})})
	p.finishTiles("trial", 0, 1, 2, 3)
	p.finishTiles("final", 0, 2)
	set := must(p.analyst.OpenSet(p.t.Context(), client.NewSet{Kind: client.Study, Key: "study", Places: 1})).ID
	p.finishFile("member", must(kernels.Job{Shards: 2, Sums: 40_000}.Write(p.t.TempDir())), client.SubmitOptions{Set: set, Place: "only"})
	p.ids["set"] = must(p.analyst.AttachReport(p.t.Context(), set, []byte("<!doctype html><title>The study</title>"))).ID
}

func (p *stockedPool) delete(name string) {
	p.check(p.analyst.Delete(p.t.Context(), p.ids[name]))
	delete(p.ids, name)
}

func (p *stockedPool) deleteAndTrim() {
	p.delete("source")
	p.delete("trial")
	p.eventually("the trial's own tiles are gone", func() bool {
		return !slices.ContainsFunc(objectsIn(p.config("c1").Data), func(path string) bool {
			data, _ := os.ReadFile(path)
			return bytes.Contains(data, noise(64, 1))
		})
	})
}

func objectsIn(folder string) []string {
	return must(filepath.Glob(filepath.Join(folder, "objects", "*-*-*")))
}

func (p *stockedPool) get(path string) (status int, body string) {
	return call(pki.ClientTLS(p.authority.Pin()), "GET https://"+p.Gateways[0].Address+client.Prefix+path, "Authorization", "Bearer "+p.analyst.Config().Token)
}

// contentOf returns a hash of all that the analyst can get of a job or a set.
func (p *stockedPool) contentOf(id string) (string, error) {
	ctx, stop := context.WithTimeout(p.t.Context(), time.Minute)
	defer stop()
	sum := sha256.New()
	job, err := p.analyst.Status(ctx, id)
	switch {
	case err != nil:
		return "", err
	case id == p.ids["set"]:
		status, report := p.get("/jobs/" + id + "/report?raw=true")
		return fmt.Sprint(status, report), nil
	case job.State == client.Sealed:
		err = p.analyst.Export(ctx, id, sum)
	default:
		job, err = p.analyst.Outputs(ctx, id)
		sum.Write(must(json.Marshal([]any{job.State, job.KeptShards, job.ProvisionalShards, job.Outputs})))
	}
	if err == nil && id == p.ids["screened"] {
		var files *client.KeptFiles
		if files, err = p.analyst.KeptFiles(ctx, job, kernels.FileOutput); err == nil {
			err = files.Each(ctx, nil, func(uint64, []byte) error { return nil })
		}
	}
	return fmt.Sprintf("%x", sum.Sum(nil)), err
}

// A stock is a backup and a data folder of one moment, with the content of each job by its id.
type stock struct {
	backup, folder string
	contents       map[string]string
}

// takeStock stops the pool.
func (p *stockedPool) takeStock() stock {
	p.stopAgents()
	s := stock{folder: filepath.Join(p.t.TempDir(), "data"), contents: map[string]string{}}
	for _, id := range p.ids {
		s.contents[id] = must(p.contentOf(id))
	}
	s.backup = p.backUp()
	p.stop("g1", "c1")
	p.check(os.Rename(p.config("c1").Data, s.folder))
	return s
}

func (p *stockedPool) salvage(from ...string) (backup.Restored, error) {
	p.empty("c1")
	return node.Restore(p.config("c1"), from, node.RestoreOptions{AcceptLoss: true, OperatorToken: p.token})
}

func (p *stockedPool) resume() {
	p.start("c1")
	p.check(p.recover("c1"))
	p.start("g1")
	p.awaitReady("c1", "g1")
	p.analyst = p.reissue("analyst")
}

// named returns what the jobs that a restore has named are, but for deleted ones.
func (p *stockedPool) named(restored backup.Restored) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.ids)), func(name string) bool { return !isNamed(restored, p.ids[name]) })
}

func isNamed(restored backup.Restored, id string) bool {
	return slices.Contains(restored.Jobs, backup.Job{ID: id, Analyst: "analyst"})
}
