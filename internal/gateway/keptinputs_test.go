package gateway_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestKeptFilesAreCheckedFetchedOnceAndShownOnlyToTheirReadersMachines(t *testing.T) {
	r, c, l := withLeader(t)
	files := []string{"a small flood", strings.Repeat("a large one ", 10_000), "one that the leader has wrong"}
	var digests []contract.Digest
	for _, file := range files {
		digests = append(digests, contract.DigestOf([]byte(file)))
	}
	listing, _ := inputs.NewTree(3, func(context.Context, uint64, uint64) ([]contract.Digest, error) { return digests, nil }).Listing(t.Context(), 0)
	input, j, secret := inputs.KeptInput(&contract.Contract{Shards: 3}, "wet", contract.JoinAll(digests)), newJob(1, 1), wire.DeriveCacheSecret([]byte("pool"), "group", 0)
	input.Name = "floods"
	j.contract.Inputs = []contract.Input{input}
	j.Contract, j.CacheSecret = j.contract.Encode(), secret
	var fetches atomic.Int32
	for part, body := range map[string]string{"listing-0": string(listing), "file-0": files[0], "file-1": files[1], "file-2": strings.ToUpper(files[2])} {
		c.HandleFunc(wire.LinkKeptPath+"1/floods/"+part, func(w http.ResponseWriter, request *http.Request) {
			fetches.Add(1)
			http.ServeContent(w, request, "", time.Time{}, strings.NewReader(body))
		})
	}
	reader, stranger, handle := r.join(l), r.join(l), inputs.KeptHandle(input)
	l.grant(reader, j, 0)

	own, cached := wire.AgentBlobPath+handle.String()+"/", wire.CachePath+secret.Name(handle).String()+"/"
	for number, want := range files[:2] {
		part := inputs.KeptPart{Number: uint64(number)}
		encrypted := []byte(r.get(cached + part.String()).body)
		secret.Stream(part.Key(handle), 0).XORKeyStream(encrypted, encrypted)
		if got := r.get(own+part.String(), "Authorization", "Bearer "+reader.token); got.body != want || string(encrypted) != want {
			t.Errorf("%v: the agent got %.40q, and a cache %.40q", part, got.body, encrypted)
		}
	}
	if fetches.Load() != 3 {
		t.Errorf("a listing and two files took %d fetches", fetches.Load())
	}
	for _, test := range []struct {
		part, token string
		want        int
	}{{"file-0", stranger.token, http.StatusNotFound}, {"file-3", reader.token, http.StatusNotFound}, {"file-2", reader.token, http.StatusServiceUnavailable}} {
		if got := r.get(own+test.part, "Authorization", "Bearer "+test.token); got.status != test.want {
			t.Errorf("%s: got %v, want %d", test.part, got, test.want)
		}
	}
}
