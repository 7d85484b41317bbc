package client_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func TestABrokenUploadWaitsForASlowPoolToStoreWhatCame(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const storing = 2 * time.Second
	input := bytes.Repeat([]byte("terrain"), 100_000)
	var stored, joined atomic.Bool
	store := sync.OnceFunc(func() { time.AfterFunc(storing, func() { stored.Store(true) }) })
	config := gateways(t, func(w http.ResponseWriter, r *http.Request) {
		switch path := r.URL.Path; {
		case strings.HasSuffix(path, "/chunks"):
			store()
			hangUp(w, r)
		case strings.HasSuffix(path, "/missing"):
			var lacking client.ChunkList
			if !stored.Load() {
				_ = json.NewDecoder(r.Body).Decode(&lacking)
			}
			answer(http.StatusOK, lacking)(w, r)
		case strings.Contains(path, "/blobs/"):
			joined.Store(true)
		case joined.Load():
			running(w, r)
		default:
			answer(http.StatusConflict, client.Error{Message: "missing", Missing: []contract.Hash{contract.HashOf(input)}})(w, r)
		}
	})
	job := must(jobfile.Load(must(kernels.Job{Shards: 4, Input: input}.Write(t.TempDir()))))
	if _, err := must(client.New(config)).Submit(t.Context(), job, client.SubmitOptions{}); err != nil || !stored.Load() {
		t.Fatalf("got %v, and stored is %v", err, stored.Load())
	}
}
