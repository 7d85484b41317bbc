package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// fetchBlob is the cache's [fetchFunc]. It asks the leader.
func (g *Gateway) fetchBlob(hash contract.Hash, offset int64) (_ io.ReadCloser, size int64, err error) {
	return g.fetchFromLeader(wire.LinkBlobPath+hash.String(), offset)
}

func (g *Gateway) fetchFromLeader(path string, offset int64) (_ io.ReadCloser, size int64, err error) {
	return openResuming(func(ctx context.Context, further int64) (io.ReadCloser, int64, error) {
		return g.askForFile(ctx, path, offset+further)
	})
}

var errNotAtLeader = errors.New("the leader answered 404 Not Found")

// askForFile needs a ctx that ends once the body is closed.
func (g *Gateway) askForFile(ctx context.Context, path string, offset int64) (_ io.ReadCloser, size int64, err error) {
	defer func() {
		if err != nil && g.ctx.Err() == nil {
			g.log.Warn("cannot fetch a blob", "path", path, "error", err)
		}
	}()
	patience, cancel := context.WithTimeout(g.ctx, leaderPatience)
	defer cancel()
	ld := g.awaitLeader(patience)
	if ld == nil {
		return nil, 0, errors.New("there is no leader")
	}
	led, end := context.WithCancel(ld.ctx)
	context.AfterFunc(ctx, end)
	request, err := http.NewRequestWithContext(led, http.MethodGet, "https://"+ld.link.address+path, nil)
	if err != nil {
		return nil, 0, err
	}
	want := http.StatusOK
	if offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
		want = http.StatusPartialContent
	}
	response, err := g.upstream.RoundTrip(request)
	if err != nil {
		return nil, 0, err
	}
	if response.StatusCode != want {
		response.Body.Close()
		if response.StatusCode == http.StatusNotFound {
			return nil, 0, errNotAtLeader
		}
		return nil, 0, fmt.Errorf("the leader answered %s", response.Status)
	}
	g.metrics.blobFetches.Inc()
	return response.Body, max(response.ContentLength, 0), nil
}

// An uncachedBlob is read from its source each time, since the disk cannot take it. Agents check its hash.
type uncachedBlob struct {
	fetch        fetchFunc
	hash         contract.Hash
	size, offset int64
	body         io.ReadCloser // from offset on, or nil
}

func (b *uncachedBlob) Read(p []byte) (n int, err error) {
	if b.offset >= b.size {
		return 0, io.EOF
	}
	if b.body == nil {
		if b.body, _, err = b.fetch(b.hash, b.offset); err != nil {
			return 0, err
		}
	}
	n, err = b.body.Read(p)
	b.offset += int64(n)
	return n, err
}

func (b *uncachedBlob) Seek(offset int64, whence int) (int64, error) {
	b.offset = offset + [...]int64{io.SeekStart: 0, io.SeekCurrent: b.offset, io.SeekEnd: b.size}[whence]
	return b.offset, b.Close()
}

func (b *uncachedBlob) Close() (err error) {
	if b.body != nil {
		err, b.body = b.body.Close(), nil
	}
	return err
}
