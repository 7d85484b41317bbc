package agent

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// keptReader is one job's shard, and the gateway that has its kept input.
type keptReader struct {
	files [][]byte
	input contract.Input
	// parts has what the gateway sends, and asked counts its requests by their kind.
	parts map[string][]byte
	asked map[string]int
	disk  *cache
	set   *inputs.Set
	shard Shard
}

func newKeptReader(t *testing.T, count int, size func(file int) int) *keptReader {
	t.Helper()
	r := &keptReader{parts: map[string][]byte{}, asked: map[string]int{}}
	var digests []contract.Digest
	for i := range count {
		file := bytes.Repeat(fmt.Append(nil, i, " "), size(i))[:size(i)]
		r.files, digests = append(r.files, file), append(digests, contract.DigestOf(file))
		r.parts[inputs.KeptPart{Number: uint64(i)}.String()] = file
		if parcel := inputs.ParcelOf(uint64(i)).String(); len(file) <= inputs.MaxParcelFileBytes {
			r.parts[parcel] = append(r.parts[parcel], file...)
		}
	}
	tree := inputs.NewTree(uint64(count), func(_ context.Context, start, end uint64) ([]contract.Digest, error) { return digests[start:end], nil })
	for number := range inputs.Listings(uint64(count)) {
		r.parts[inputs.KeptPart{IsListing: true, Number: number}.String()], _ = tree.Listing(t.Context(), number)
	}
	r.input = inputs.KeptInput(&contract.Contract{Shards: uint64(count)}, "wet", contract.JoinAll(digests))
	job := &Job{ID: 7, Contract: &contract.Contract{Inputs: []contract.Input{r.input}}, frame: &wire.Job{CacheSecret: wire.CacheSecret("secret")}}
	r.shard = Shard{Job: job, Blobs: r}
	var err error
	if r.disk, err = openCache(t.TempDir(), 64<<20); err != nil {
		t.Fatal(err)
	}
	r.set, _ = (&jobFiles{cache: r.disk, turns: make(chan struct{}, 1)}).open(fetchingFor(t.Context(), r.shard), job.Contract)
	return r
}

func (r *keptReader) FetchBlob(ctx context.Context, _ contract.Hash, offset int64) (io.ReadCloser, int64, error) {
	name := askedOf(ctx).String()
	kind, _, _ := strings.Cut(name, "-")
	r.asked[kind]++
	part, found := r.parts[name]
	if !found {
		return nil, 0, ErrNoBlob
	}
	return io.NopCloser(bytes.NewReader(part[offset:])), int64(len(part)), nil
}

// read checks every step-th file, and how many parcels and single files have been asked for by then.
func (r *keptReader) read(t *testing.T, step, wantParcels, wantFiles int) {
	t.Helper()
	ctx, reader := fetchingFor(t.Context(), r.shard), r.set.NewReader()
	for i := 0; i < len(r.files); i += step {
		chunk, err := reader.OpenKept(ctx, 0, uint64(i))
		got := make([]byte, chunk.Size)
		if err == nil {
			err = reader.ReadAt(ctx, 0, got, chunk.Offset)
		}
		if err != nil || !bytes.Equal(got, r.files[i]) {
			t.Fatalf("file %d: got %.20q, %v", i, got, err)
		}
	}
	if r.asked["parcel"] != wantParcels || r.asked["file"] != wantFiles {
		t.Errorf("it asked for %v, want %d parcels and %d files", r.asked, wantParcels, wantFiles)
	}
}

func tiny(file int) int { return 200 + file }

func TestSmallKeptFilesComeInParcelsThatOutlastRotAndGoWithTheirJob(t *testing.T) {
	r := newKeptReader(t, 150, func(file int) int {
		if size, isOdd := map[int]int{3: 0, 4: inputs.MaxParcelFileBytes, 5: inputs.MaxParcelFileBytes + 1}[file]; isOdd {
			return size
		}
		return tiny(file)
	})
	r.read(t, 1, 3, 1)
	if err := os.WriteFile(r.disk.path(inputs.ParcelOf(70).Key(inputs.KeptHandle(r.input))), []byte("rot"), 0o600); err != nil {
		t.Fatal(err)
	}
	r.read(t, 1, 4, 1)
	if r.disk.dropFilesOf(r.shard.Job.ID); len(r.disk.files) != 0 {
		t.Errorf("%d files outlived their job", len(r.disk.files))
	}
}

func TestALargeParcelComesOnlyToAShardThatReadsManyOfItsFiles(t *testing.T) {
	r := newKeptReader(t, 128, func(int) int { return inputs.MaxParcelFileBytes })
	r.read(t, 32, 0, 4)
	r.read(t, 1, 2, 14)
}

func TestKeptFilesComeSinglyWhereAParcelIsWrong(t *testing.T) {
	r := newKeptReader(t, 64, tiny)
	r.parts["parcel-0"][1000]++
	r.read(t, 1, 2, 64)
}

func TestAGatewayWithoutParcelsIsAskedOnce(t *testing.T) {
	r := newKeptReader(t, 100, tiny)
	delete(r.parts, "parcel-0")
	r.read(t, 1, 1, 100)
}

func TestAnOfficesCacheIsNotBlamedForAGatewayWithoutParcels(t *testing.T) {
	r := newKeptReader(t, 3, tiny)
	delete(r.parts, "parcel-0")
	office := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		part, _ := inputs.ParseKeptPart(path.Base(request.URL.Path), 3)
		sealed := bytes.Clone(r.parts[part.String()])
		if sealed == nil {
			http.NotFound(w, request)
			return
		}
		wire.CacheSecret("secret").Stream(part.Key(inputs.KeptHandle(r.input)), 0).XORKeyStream(sealed, sealed)
		_, _ = w.Write(sealed)
	}))
	defer office.Close()
	r.shard.Office = NewOfficeCache(office.URL, new(http.Transport), slog.New(slog.DiscardHandler))
	r.read(t, 1, 0, 0)
}
