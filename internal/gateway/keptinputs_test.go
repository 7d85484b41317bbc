package gateway_test

import (
	"context"
	"net/http"
	"slices"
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

func TestAParcelIsCheckedFetchedOnceAndShownOnlyToItsReadersMachines(t *testing.T) {
	r, c, l := withLeader(t)
	const files = 3 * inputs.ListingFiles
	digests := slices.Repeat([]contract.Digest{contract.DigestOf([]byte("wet"))}, files)
	digests[1] = contract.DigestOf(make([]byte, inputs.MaxParcelFileBytes+1))
	tree := inputs.NewTree(files, func(_ context.Context, start, end uint64) ([]contract.Digest, error) { return digests[start:end], nil })
	input, j := inputs.KeptInput(&contract.Contract{Shards: files}, "wet", contract.JoinAll(digests)), newJob(1, 1)
	input.Name = "floods"
	j.contract.Inputs = []contract.Input{input}
	j.Contract = j.contract.Encode()
	// The leader has the second parcel wrong, and like one of 0.7.0 it does not know the third.
	parts := map[string]string{"parcel-0": strings.Repeat("wet", 63), "parcel-1": strings.Repeat("wet", 63) + "dry"}
	for number := range uint64(3) {
		listing, _ := tree.Listing(t.Context(), number)
		parts[inputs.KeptPart{IsListing: true, Number: number}.String()] = string(listing)
	}
	var fetches atomic.Int32
	for part, body := range parts {
		c.HandleFunc(wire.LinkKeptPath+"1/floods/"+part, func(w http.ResponseWriter, request *http.Request) {
			fetches.Add(1)
			http.ServeContent(w, request, "", time.Time{}, strings.NewReader(body))
		})
	}
	reader, stranger, own := r.join(l), r.join(l), wire.AgentBlobPath+inputs.KeptHandle(input).String()+"/"
	l.grant(reader, j, 0)

	for range 2 {
		if got := r.get(own+"parcel-0", "Authorization", "Bearer "+reader.token); got.body != parts["parcel-0"] || fetches.Load() != 2 {
			t.Errorf("got %v after %d fetches", got, fetches.Load())
		}
	}
	for _, test := range []struct {
		part, token string
		want        int
	}{
		{"parcel-0", stranger.token, http.StatusNotFound},
		{"parcel-1", reader.token, http.StatusServiceUnavailable},
		{"parcel-2", reader.token, http.StatusNotFound},
		{"parcel-3", reader.token, http.StatusNotFound},
	} {
		if got := r.get(own+test.part, "Authorization", "Bearer "+test.token); got.status != test.want {
			t.Errorf("%s: got %v, want %d", test.part, got, test.want)
		}
	}
}
