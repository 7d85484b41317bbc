package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// maxDownloads bounds the files and sockets that one session keeps open.
const maxDownloads = 8

func (g *Gateway) serveBlob(w http.ResponseWriter, r *http.Request) {
	hash, err := contract.ParseHash(r.PathValue("hash"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	token, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	s, status := g.beginDownload(token, hash)
	if s == nil {
		http.Error(w, http.StatusText(status), status)
		return
	}
	defer g.endDownload(s)
	e, r := g.newExchange(w, r)
	defer e.finish()
	// Or an agent could gather downloads without limit, by connecting again and again.
	defer context.AfterFunc(s.ctx, e.abort)()

	file, err := g.cache.open(r.Context(), hash)
	if err != nil {
		w.Header().Set("Retry-After", "1")
		http.Error(e, "the gateway cannot get this blob now", http.StatusServiceUnavailable)
		return
	}
	defer file.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", "private")
	w.Header().Set("ETag", `"`+hash.String()+`"`)
	http.ServeContent(e, r, "", time.Time{}, file)
}

// beginDownload admits a live session that has been leased a running job that
// names the blob. The lease itself may be gone: agents fetch once for a job.
func (g *Gateway) beginDownload(token string, hash contract.Hash) (_ *session, refusal int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.byToken[token]
	if s == nil {
		return nil, http.StatusUnauthorized
	}
	if s.downloads >= maxDownloads {
		return nil, http.StatusTooManyRequests
	}
	for _, j := range s.jobs {
		if j.names(hash) {
			s.downloads++
			return s, 0
		}
	}
	return nil, http.StatusNotFound
}

func (g *Gateway) endDownload(s *session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s.downloads--
}

func (g *Gateway) prefetch(j *job) {
	for _, hash := range j.blobs() {
		file, err := g.cache.open(g.ctx, hash)
		if err != nil {
			return // an agent's request tries again
		}
		file.Close()
	}
}

// fetchBlob copies a blob from the leader into file. It calls makeRoom with the size first.
func (g *Gateway) fetchBlob(hash contract.Hash, file *os.File, makeRoom func(size int64)) (err error) {
	defer func() {
		if err != nil && g.ctx.Err() == nil {
			g.log.Warn("cannot fetch a blob", "hash", hash, "error", err)
		}
	}()
	patience, cancel := context.WithTimeout(g.ctx, leaderPatience)
	defer cancel()
	ld := g.awaitLeader(patience)
	if ld == nil {
		return errors.New("there is no leader")
	}
	request, err := http.NewRequestWithContext(ld.ctx, http.MethodGet, "https://"+ld.link.address+wire.LinkBlobPath+hash.String(), nil)
	if err != nil {
		return err
	}
	response, err := g.upstream.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the leader answered %s", response.Status)
	}
	g.metrics.blobFetches.Inc()
	makeRoom(max(response.ContentLength, 0))
	_, err = io.Copy(file, io.LimitReader(response.Body, contract.MaxWholeInputBytes))
	return err
}
