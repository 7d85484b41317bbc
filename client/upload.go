package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// Limits of one request's batch of chunks. The bytes include 4 for each chunk's size.
const (
	MaxBatchBytes  = 8 << 20
	MaxBatchChunks = 1024
)

const (
	// smallBytes are sent again from their start, since asking what is missing would cost more.
	smallBytes = 128 << 10
	// hashesAtOnce make a request of half a megabyte.
	hashesAtOnce = 8192
	// batchesAtOnce hide the time that a pool takes to store each. They are used only after
	// a batch has gone within quickBatch: on a slow link they would only get in each other's way.
	batchesAtOnce = 4
	quickBatch    = 2 * time.Second
	// uploadRounds allow for files that the pool clears away while others are being sent.
	uploadRounds = 8
	// maxStalls is how often in a row an upload may break off with no new chunk stored.
	maxStalls = 5
	// firstStall lets the pool store what came of a broken batch. It doubles, since a busy disk takes seconds.
	firstStall = 200 * time.Millisecond
)

const missingPath = "/blobs/missing"

// ChunkList names chunks by their hashes.
type ChunkList struct {
	Chunks []contract.Hash `json:"chunks"`
	// Room, in a question about missing chunks, has the pool refuse unless it can store so many more bytes.
	Room uint64 `json:"room,omitempty"`
}

// An uploader sends a job's files. It asks the pool which chunks it lacks, so
// it goes on from where any earlier upload stopped, even that of another process.
type uploader struct {
	*Client
	onUpload func(done, total uint64)

	mu          sync.Mutex
	done, total uint64
}

// An outgoing file is a blob. If that is an index, input is what it describes.
type outgoing struct {
	name        string
	hash        contract.Hash
	blob, input *inputs.Content
	chunks      []inputs.Chunk // of input
}

func (c *Client) uploadMissing(ctx context.Context, job *jobfile.Job, missing []contract.Hash, onUpload func(done, total uint64)) error {
	u := &uploader{Client: c, onUpload: onUpload}
	files := make([]outgoing, len(missing))
	for n, hash := range missing {
		blob, err := job.Blob(hash)
		if err != nil {
			return err
		}
		files[n], u.total = outgoing{name: "the kernel", hash: hash, blob: blob}, u.total+blob.Size()
		if i := slices.IndexFunc(job.Contract.Inputs, func(input contract.Input) bool { return input.Hash == hash }); i >= 0 {
			input := job.Contract.Inputs[i]
			if files[n].name = "input " + input.Name; input.Kind != contract.Whole {
				files[n].input, files[n].chunks, u.total = job.Local.Contents[i], job.Local.Indexes[i].Chunks, u.total+input.Size
			}
		}
	}
	for _, file := range files {
		err := u.sendChunks(ctx, file.hash, file.input, file.chunks)
		if err == nil {
			err = u.sendBlob(ctx, file.hash, file.blob)
		}
		if unknown, ok := errors.AsType[*UnknownOutcomeError](err); ok {
			err = unknown.Err // a file that no job names is harmless
		}
		if err != nil {
			return fmt.Errorf("uploading %s: %w", file.name, err)
		}
	}
	return nil
}

// advance changes the count of bytes that are sent, or needed no sending.
func (u *uploader) advance(bytes int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.done += uint64(bytes); u.onUpload != nil {
		u.onUpload(min(u.done, u.total), u.total)
	}
}

func (u *uploader) sendBlob(ctx context.Context, hash contract.Hash, blob *inputs.Content) error {
	path := "/blobs/" + hash.String()
	if blob.Size() > smallBytes {
		chunks, err := blob.Cut()
		if err == nil {
			err = u.sendChunks(ctx, hash, blob, chunks)
		}
		if err != nil {
			return err
		}
		return u.do(ctx, request{method: http.MethodPost, path: path, body: ChunkList{Chunks: inputs.HashesOf(chunks)}, lively: true})
	}
	whole := &upload{size: blob.Size(), open: func() (io.ReadCloser, error) { return io.NopCloser(blob.Open()), nil }}
	err := u.do(ctx, request{method: http.MethodPut, path: path, upload: whole, bulk: true})
	if err == nil {
		u.advance(int64(blob.Size()))
	}
	return err
}

// sendChunks returns once the pool has all the chunks, which belong to the file with a hash.
func (u *uploader) sendChunks(ctx context.Context, file contract.Hash, content *inputs.Content, chunks []inputs.Chunk) (err error) {
	if sizeOf(chunks) > MaxBatchBytes {
		if chunks, err = u.checkRoomFor(ctx, chunks); err != nil {
			return err
		}
	}
	for left := range slices.Chunk(chunks, hashesAtOnce) {
		for stalls := 0; len(left) > 0; stalls++ {
			missing, err := u.missingOf(ctx, left)
			if err == nil {
				if len(missing) < len(left) {
					stalls = 0
				}
				u.advance(sizeOf(left) - sizeOf(missing))
				left, err = missing, u.sendBatches(ctx, file, content, missing)
			}
			if err == nil {
				break
			}
			if !errors.Is(err, ErrUnavailable) || ctx.Err() != nil || stalls == maxStalls {
				return err
			}
			wait.For(ctx, firstStall<<stalls)
		}
	}
	return nil
}

// checkRoomFor returns the chunks that the pool lacks, unless it has no room for them. So an upload
// that cannot fit is refused at once, and not after it has used up the analyst's quota.
func (u *uploader) checkRoomFor(ctx context.Context, chunks []inputs.Chunk) (missing []inputs.Chunk, err error) {
	seen := map[contract.Hash]bool{}
	distinct := slices.DeleteFunc(slices.Clone(chunks), func(chunk inputs.Chunk) (repeated bool) {
		repeated, seen[chunk.Hash] = seen[chunk.Hash], true
		return repeated
	})
	for some := range slices.Chunk(distinct, hashesAtOnce) {
		lacking, err := u.missingOf(ctx, some)
		if err != nil {
			return nil, err
		}
		missing = append(missing, lacking...)
	}
	u.advance(sizeOf(chunks) - sizeOf(missing))
	return missing, u.do(ctx, request{method: http.MethodPost, path: missingPath, body: ChunkList{Room: uint64(sizeOf(missing))}})
}

// missingOf returns the chunks that the pool lacks, each once.
func (u *uploader) missingOf(ctx context.Context, chunks []inputs.Chunk) (missing []inputs.Chunk, err error) {
	question := request{method: http.MethodPost, path: missingPath, body: ChunkList{Chunks: inputs.HashesOf(chunks)}, lively: true}
	answer, err := call[ChunkList](ctx, u.Client, question)
	lacks := map[contract.Hash]bool{}
	for _, hash := range answer.Chunks {
		lacks[hash] = true
	}
	for _, chunk := range chunks {
		if lacks[chunk.Hash] {
			missing, lacks[chunk.Hash] = append(missing, chunk), false
		}
	}
	return missing, err
}

func sizeOf(chunks []inputs.Chunk) (size int64) {
	for _, chunk := range chunks {
		size += int64(chunk.Size)
	}
	return size
}

// sendBatches stops at the first failure, and then takes back the progress that it has reported.
func (u *uploader) sendBatches(ctx context.Context, file contract.Hash, content *inputs.Content, chunks []inputs.Chunk) (err error) {
	var reported atomic.Int64
	defer func() {
		if err != nil {
			u.advance(-reported.Load())
		}
	}()
	send := func(ctx context.Context, batch []inputs.Chunk) error {
		err := u.sendBatch(ctx, file, content, batch)
		if err == nil {
			reported.Add(sizeOf(batch))
			u.advance(sizeOf(batch))
		}
		return err
	}
	for quick := false; !quick && len(chunks) > 0; {
		began, n := time.Now(), batchLength(chunks)
		if err := send(ctx, chunks[:n]); err != nil {
			return err
		}
		quick, chunks = time.Since(began) < quickBatch, chunks[n:]
	}
	group, sending := errgroup.WithContext(ctx)
	group.SetLimit(batchesAtOnce)
	for len(chunks) > 0 && sending.Err() == nil {
		batch := chunks[:batchLength(chunks)]
		chunks = chunks[len(batch):]
		group.Go(func() error { return send(sending, batch) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// batchLength returns how many of the chunks fit one batch.
func batchLength(chunks []inputs.Chunk) (n int) {
	for size := uint64(0); n < min(len(chunks), MaxBatchChunks); n++ {
		if size += 4 + chunks[n].Size; size > MaxBatchBytes {
			break
		}
	}
	return n
}

func (u *uploader) sendBatch(ctx context.Context, file contract.Hash, content *inputs.Content, chunks []inputs.Chunk) error {
	body := make([]byte, 0, sizeOf(chunks)+4*int64(len(chunks)))
	for _, chunk := range chunks {
		body = binary.BigEndian.AppendUint32(body, uint32(chunk.Size))
		data := body[len(body):][:chunk.Size]
		if err := content.Read(data, chunk.Offset); err != nil {
			return err
		} else if contract.HashOf(data) != chunk.Hash {
			return errors.New("it changed while it was being read")
		}
		body = body[:len(body)+len(data)]
	}
	batch := &upload{size: uint64(len(body)), open: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }}
	// A second attempt would send again what the pool has kept of the first.
	return u.do(ctx, request{method: http.MethodPost, path: "/blobs/" + file.String() + "/chunks", upload: batch, lively: true, once: true})
}
