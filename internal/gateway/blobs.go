package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidepool-compute/tidepool/contract"
)

// These bound the files and sockets that one session keeps open. A job's downloads leave room for other jobs'.
const maxDownloads, maxDownloadsOfJob = 32, 8

func (g *Gateway) serveBlob(w http.ResponseWriter, r *http.Request) {
	hash, err := contract.ParseHash(r.PathValue("hash"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	token, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	s, files, status := g.beginDownload(token, hash)
	if s == nil {
		g.denyBlob(w, status)
		return
	}
	defer g.endDownload(s, files)
	e, r := g.newExchange(w, r)
	defer e.finish()
	// Or an agent could gather downloads without limit, by connecting again and again.
	defer context.AfterFunc(s.ctx, e.abort)()

	file, key, err := g.openAsked(r.Context(), files, hash, r.PathValue("part"))
	if errors.Is(err, errNoSuchPart) {
		g.denyBlob(e, http.StatusNotFound)
		return
	} else if err != nil {
		refuseBlob(e, "the gateway cannot get this blob now")
		return
	}
	defer file.Close()
	w.Header().Set("Cache-Control", "private")
	g.sendBlob(e, r, key, file)
}

// denyBlob says that the gateway knows of no such agent or file, unless it has no leader to know that from.
func (g *Gateway) denyBlob(w http.ResponseWriter, status int) {
	if _, led := g.Leader(); led {
		http.Error(w, http.StatusText(status), status)
	} else {
		refuseBlob(w, cutOffReason)
	}
}

func refuseBlob(w http.ResponseWriter, why string) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, why, http.StatusServiceUnavailable)
}

func (g *Gateway) sendBlob(e *exchange, r *http.Request, name contract.Hash, content io.ReadSeeker) {
	e.Header().Set("Content-Type", "application/octet-stream")
	e.Header().Set("ETag", `"`+name.String()+`"`)
	http.ServeContent(e, r, "", time.Time{}, countedReader{content, g.metrics.blobBytes})
}

type countedReader struct {
	io.ReadSeeker
	bytes prometheus.Counter
}

func (r countedReader) Read(p []byte) (int, error) {
	n, err := r.ReadSeeker.Read(p)
	r.bytes.Add(float64(n))
	return n, err
}

// beginDownload admits a live session that has been leased a running job that
// names the blob. The lease itself may be gone: agents fetch once for a job.
func (g *Gateway) beginDownload(token string, hash contract.Hash) (_ *session, _ *listing, refusal int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.byToken[token]
	if s == nil {
		return nil, nil, http.StatusUnauthorized
	}
	refusal = http.StatusNotFound
	for _, j := range s.jobs {
		switch _, found, sure := j.files.find(j.files.secret.Name(hash)); {
		case found && s.downloads < maxDownloads && j.files.downloads[s] < maxDownloadsOfJob:
			s.downloads++
			j.files.downloads[s]++
			return s, j.files, 0
		case found || !sure:
			refusal = http.StatusTooManyRequests
		}
	}
	return nil, nil, refusal
}

func (g *Gateway) endDownload(s *session, files *listing) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s.downloads--
	files.downloads[s]--
	if files.downloads[s] == 0 {
		delete(files.downloads, s)
	}
}
