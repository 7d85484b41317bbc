package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
)

const (
	// One request brings about keptBytesPerRequest, and at most keptFilesPerRequest.
	keptBytesPerRequest, keptFilesPerRequest = 16 << 20, 4096
	keptRequestsAtOnce                       = 4
)

// KeptFiles are the files that a job has kept for one of its outputs.
type KeptFiles struct {
	// Digests has the hash and size of each shard's file. They have been checked against the job's outputs.
	Digests []contract.Digest

	client *Client
	path   string
}

// KeptFiles lists the files of an output whose reducer is [contract.Files]. The job must be
// sealed or screened, and have its outputs, as it does from [Client.Wait] and [Client.Outputs].
func (c *Client) KeptFiles(ctx context.Context, job Job, output string) (*KeptFiles, error) {
	if job.State != Sealed && job.State != Screened {
		return nil, cmp.Or(job.Err(), fmt.Errorf("job %s has no result yet: `tidepool wait %[1]s` waits for it", job.ID))
	}
	want, isKept := job.Outputs[output].Digest()
	if !isKept {
		return nil, fmt.Errorf("the outputs of job %s have no kept files called %q", job.ID, output)
	}
	files := &KeptFiles{client: c, path: jobPath(job.ID) + "/kept" + segment(output)}
	var encoded bytes.Buffer
	if err := c.download(ctx, files.path+"/digests", &download{to: &encoded, sameEachTime: true}); err != nil {
		return nil, err
	}
	for d := (contract.Decoder{Rest: encoded.Bytes()}); len(d.Rest) >= contract.DigestBytes; {
		files.Digests = append(files.Digests, d.Digest())
	}
	if uint64(len(files.Digests)) != job.Shards || job.Shards == 0 || contract.JoinAll(files.Digests) != want {
		return nil, fmt.Errorf("the pool sent hashes that are not those of the files %q of job %s", output, job.ID)
	}
	return files, nil
}

// ProvisionalFile returns a shard's file while its job runs, if the pool has it yet. It may still change, and nothing checks it.
func (c *Client) ProvisionalFile(ctx context.Context, id, output string, shard uint64) ([]byte, error) {
	var file bytes.Buffer
	err := c.download(ctx, fmt.Sprintf("%s/kept%s/%d?provisional=true", jobPath(id), segment(output), shard), &download{to: &file})
	return file.Bytes(), err
}

// Read returns one shard's file, checked against its hash.
func (k *KeptFiles) Read(ctx context.Context, shard uint64) (kept []byte, err error) {
	if shard >= uint64(len(k.Digests)) {
		return nil, fmt.Errorf("there is no shard %d: the job's shards are 0 to %d", shard, len(k.Digests)-1)
	}
	err = k.fetch(ctx, shard, shard+1, func(_ uint64, file []byte) error { kept = file; return nil })
	return kept, err
}

// Each passes files to use, each checked against its hash. It calls use from several goroutines, in no order.
// It first asks wanted, unless that is nil, about each shard in turn.
func (k *KeptFiles) Each(ctx context.Context, wanted func(shard uint64) bool, use func(shard uint64, file []byte) error) error {
	requests, running := errgroup.WithContext(ctx)
	requests.SetLimit(keptRequestsAtOnce)
	var start, size uint64
	ask := func(start, end uint64) {
		if start < end {
			requests.Go(func() error { return k.fetch(running, start, end, use) })
		}
	}
	for shard := uint64(0); shard < uint64(len(k.Digests)) && running.Err() == nil; shard++ {
		size += k.Digests[shard].Size
		switch next := shard + 1; {
		case wanted != nil && !wanted(shard):
			ask(start, shard)
			start, size = next, 0
		case size >= keptBytesPerRequest || next-start == keptFilesPerRequest || next == uint64(len(k.Digests)):
			ask(start, next)
			start, size = next, 0
		}
	}
	return cmp.Or(requests.Wait(), ctx.Err())
}

func (k *KeptFiles) fetch(ctx context.Context, start, end uint64, use func(shard uint64, file []byte) error) error {
	var files bytes.Buffer
	if err := k.client.download(ctx, fmt.Sprintf("%s?first=%d&last=%d", k.path, start, end-1), &download{to: &files, sameEachTime: true}); err != nil {
		return err
	}
	for shard := start; shard < end; shard++ {
		want := k.Digests[shard]
		file := files.Next(int(want.Size))
		if got := contract.DigestOf(file); got != want {
			return fmt.Errorf("for shard %d the pool sent a file with the hash %v in place of %v", shard, got.Hash, want.Hash)
		}
		if err := use(shard, slices.Clip(file)); err != nil {
			return err
		}
	}
	return nil
}
