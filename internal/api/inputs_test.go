package api_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func noise(size int, seed byte) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// A relay stands before a gateway. It counts bytes, and can cut each connection after so many.
type relay struct {
	up, down atomic.Int64
	cutAfter atomic.Int64
}

// behindRelay returns the user as they are on a link of their own.
func (u user) behindRelay() (user, *relay) {
	r, listener, config := new(relay), must(net.Listen("tcp", "127.0.0.1:0")), u.Config()
	r.cutAfter.Store(1 << 60)
	u.t.Cleanup(func() { listener.Close() })
	gateway := config.Gateways[0]
	pass := func(to, from net.Conn, count *atomic.Int64) {
		defer to.Close()
		_, _ = io.CopyN(countingWriter{to, count}, from, r.cutAfter.Load())
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", gateway); err == nil {
				go pass(far, near, &r.up)
				go pass(near, far, &r.down)
			}
		}
	}()
	config.Gateways = []string{listener.Addr().String()}
	return user{pooltest.Client(u.t, config), u.t, ""}, r
}

type countingWriter struct {
	io.Writer
	count *atomic.Int64
}

func (w countingWriter) Write(p []byte) (int, error) {
	w.count.Add(int64(len(p)))
	return w.Writer.Write(p)
}

func TestAFolderFromSubmitToReplay(t *testing.T) {
	tier.Long(t)
	p, dir := startPool(t, launch.Options{Agents: 3}), t.TempDir()
	files := map[string][]byte{
		"dem":       noise(5<<20, 1),
		"tree.wasm": must(os.ReadFile("../../docs/vectors/kernel/tree-stack-first.wasm")),
		"job.toml": []byte(`kernel = "tree.wasm"
			seed = 1
			shards = 4
			inputs = { tiles = "tiles", dem = "dem", whole = "tree.wasm" }
			outputs.x = { type = "i64", length = 1, reduce = "concat" }`),
	}
	for i := range 300 {
		files[fmt.Sprintf("tiles/%d/é %d.tif", i%7, i)] = noise(i*i, byte(i))
	}
	for name, data := range files {
		path := filepath.Join(dir, name)
		must(0, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)))
	}
	file, export := filepath.Join(dir, "job.toml"), filepath.Join(dir, "job.zip")
	want, job := p.analyst.job("run", file), p.analyst.job("submit", file, "--wait")
	p.analyst.run("export", job.ID, "-o", export)
	other := p.addAccount("regulator")
	for how, got := range map[string]client.Job{
		"the pool": job, "a replay": other.job("replay", export), "a replay on the pool": p.analyst.job("replay", export, "--pool"),
	} {
		if got.ResultHash != want.ResultHash {
			t.Errorf("%s gave %+v, want %v", how, got, want.ResultHash)
		}
	}
	longer := must(p.analyst.Extend(t.Context(), job.ID, client.Extension{Shards: 6}))
	if got := p.analyst.job("wait", longer.ID); got.State != client.Sealed {
		t.Errorf("an extension gave %+v", got)
	}
}

func TestOnlyNewChunksAreUploaded(t *testing.T) {
	tier.Long(t)
	const size = 40 << 20
	analyst, link := startPool(t, smallPool(0)).analyst.behindRelay()
	data := noise(size, 1)
	analyst.submit(kernels.Job{Shards: 1, Input: data})
	before := link.up.Load()
	analyst.submit(kernels.Job{Shards: 1, Input: slices.Concat(data[:size/3], noise(size/100, 2), data[size/3:])})
	if sent := link.up.Load() - before; before < size || sent > size/20 {
		t.Errorf("sent %d bytes, and then %d for a change of 1%%", before, sent)
	}
}

func TestTransfersResume(t *testing.T) {
	tier.Long(t)
	const size, perConnection = 24 << 20, 3 << 20
	p := startPool(t, smallPool(3))
	analyst, link := p.analyst.behindRelay()
	link.cutAfter.Store(perConnection)
	job := analyst.submit(kernels.Job{Shards: 2, Input: noise(size, 1)})
	if sent := link.up.Load(); sent > 2*size {
		t.Errorf("sent %d bytes for %d", sent, size)
	}

	p.analyst.run("wait", job.ID)
	var want, got bytes.Buffer
	must(0, p.analyst.Export(t.Context(), job.ID, &want))
	link.down.Store(0)
	if err := analyst.Export(t.Context(), job.ID, &got); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) || link.down.Load() > size*5/4 {
		t.Errorf("the export differs, or took %d bytes, or %v", link.down.Load(), err)
	}

	// The command goes on from an earlier one's part, unless that is something else.
	path := filepath.Join(t.TempDir(), "job.zip")
	for _, part := range [][]byte{want.Bytes()[:size/2], want.Bytes(), noise(100, 1), append(want.Bytes(), 0)} {
		must(0, os.WriteFile(path+"."+job.ID+".part", part, 0o600))
		p.analyst.run("export", job.ID, "-o", path)
		if left := must(os.ReadDir(filepath.Dir(path))); len(left) != 1 || !bytes.Equal(must(os.ReadFile(path)), want.Bytes()) {
			t.Errorf("after a part of %d bytes, the export differs, or there are %v", len(part), left)
		}
	}
}

func TestASecondSubmitGoesOnFromTheFirst(t *testing.T) {
	tier.Long(t)
	const size = 64 << 20
	analyst, link := startPool(t, smallPool(0)).analyst.behindRelay()
	file := must(jobfile.Load(writeJob(t, kernels.Job{Shards: 1, Input: noise(size, 1)})))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	_, err := analyst.Submit(ctx, file, client.SubmitOptions{OnUpload: func(sent, _ uint64) {
		if sent > size/3 {
			stop()
		}
	}})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the first gave %v", err)
	}
	before := link.up.Load()
	must(analyst.Submit(t.Context(), file, client.SubmitOptions{}))
	if sent := link.up.Load() - before; sent > size*3/4 {
		t.Errorf("the second sent %d of %d bytes", sent, size)
	}
}

func TestAnInputThatCannotFitIsNotSent(t *testing.T) {
	p := startPool(t, smallPool(0))
	analyst, link := p.addAccount("small").behindRelay()
	p.operator.run("account", "quota", "small", "20MiB")
	_, err := analyst.Submit(t.Context(), must(jobfile.Load(writeJob(t, kernels.Job{Shards: 1, Input: noise(30<<20, 1)}))), client.SubmitOptions{})
	if contains(t, fmt.Sprint(err), "may take 30 MiB"); link.up.Load() > 1<<20 {
		t.Errorf("%d bytes were sent first", link.up.Load())
	}
}

func TestAHashGivesNoAnalystAnothersChunks(t *testing.T) {
	p := startPool(t, smallPool(0))
	file := must(jobfile.Load(writeJob(t, kernels.Job{Shards: 1, Input: noise(5<<20, 1)})))
	must(p.analyst.Submit(t.Context(), file, client.SubmitOptions{}))
	thief, input, chunk := p.addAccount("thief"), file.Contract.Inputs[0], file.Local.Indexes[0].Chunks[0].Hash
	list := string(must(json.Marshal(client.ChunkList{Chunks: []contract.Hash{chunk}})))
	if got := thief.send(http.MethodPost, "/blobs/missing", list); got.body != list+"\n" {
		t.Errorf("the pool admits to having it: %s", got.body)
	}
	if got := thief.send(http.MethodPost, "/blobs/"+chunk.String(), list); got.StatusCode != http.StatusConflict {
		t.Errorf("joining it gave %s", got.body)
	}

	// The thief has the kernel and even the index, as from an export with its inputs taken out.
	thief.send(http.MethodPut, "/blobs/"+contract.HashOf(file.Submitted).String(), string(file.Submitted))
	thief.send(http.MethodPut, "/blobs/"+input.Hash.String(), string(file.Local.Indexes[0].Encode()))
	submission := fmt.Sprintf(`{"kernel": "%v", "seed": 1, "shards": 1, "outputs": {"sums": {"type": "i64", "length": 1, "reduce": "sum"}},
		"inputs": {"input": "%v"}, "input_kinds": {"input": "chunked"}}`, contract.HashOf(file.Submitted), input.Hash)
	var got reply
	pooltest.Eventually(t, "the kernel was admitted", func() bool {
		got = thief.send(http.MethodPost, "/jobs", submission)
		return got.StatusCode != http.StatusTooManyRequests
	})
	if !slices.Equal(decode[client.Error](t, got.body).Missing, []contract.Hash{input.Hash}) {
		t.Errorf("submitting it gave %s", got.body)
	}
}

func TestBadBatchesAreRefused(t *testing.T) {
	analyst := startPool(t, smallPool(0)).analyst
	framed := func(size uint32, data string) string { return string(binary.BigEndian.AppendUint32(nil, size)) + data }
	path := "/blobs/" + contract.HashOf([]byte("ba")).String()
	for want, body := range map[string]string{
		"a chunk has 0 bytes":       framed(0, ""),
		"a chunk has 1048577 bytes": framed(1<<20+1, ""),
		"cut short":                 framed(1, "a") + framed(1, "b") + framed(2, "c"),
		"at most 1024 chunks":       string(bytes.Repeat([]byte(framed(1, "a")), 1025)),
	} {
		contains(t, analyst.send(http.MethodPost, path+"/chunks", body).body, want)
	}
	a, b := contract.HashOf([]byte("a")), contract.HashOf([]byte("b"))
	contains(t, analyst.send(http.MethodPost, path, fmt.Sprintf(`{"chunks": ["%v", "%v"]}`, a, b)).body, "do not have that hash")
	contains(t, analyst.send(http.MethodPost, path, fmt.Sprintf(`{"chunks": ["%v", "%v"]}`, b, a)).body, `"size":2`)
}

func TestChunksSurviveDamageToAnyOneDisk(t *testing.T) {
	tier.Long(t)
	p := startPool(t, launch.Options{Agents: 3})
	job := p.analyst.finish(kernels.Job{Shards: 1, Input: noise(5<<20, 1)})
	var want bytes.Buffer
	must(0, p.analyst.Export(t.Context(), job.ID, &want))
	members := must(p.operator.Pool(t.Context())).Coordinators
	leader := members[slices.IndexFunc(members, func(c client.Coordinator) bool { return c.Role == "leader" })].Name
	damaged := 0
	must(0, filepath.WalkDir(filepath.Join(p.Dir, leader, "objects"), func(path string, _ fs.DirEntry, err error) error {
		if data, _ := os.ReadFile(path); len(data) > 1<<20 {
			data[len(data)/2]++
			damaged, err = damaged+1, os.WriteFile(path, data, 0o600)
		}
		return err
	}))
	var got bytes.Buffer
	if err := p.analyst.Export(t.Context(), job.ID, &got); err != nil || damaged == 0 || !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("with %d packs damaged, the export differs, or %v", damaged, err)
	}
}
