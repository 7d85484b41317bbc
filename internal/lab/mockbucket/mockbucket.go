// Package mockbucket is just enough of S3 for tests.
package mockbucket

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// A Bucket takes any credentials.
type Bucket struct {
	// URL ends with a slash.
	URL string

	mu    sync.Mutex
	files map[string]string
	fault func(http.ResponseWriter, *http.Request) (answered bool)
}

// Start returns an empty one that lasts as long as the test.
func Start(t testing.TB) *Bucket {
	b := &Bucket{files: map[string]string{}}
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	b.URL = server.URL + "/floods/"
	return b
}

// SetFault lets a function answer requests in the bucket's place.
func (b *Bucket) SetFault(fault func(http.ResponseWriter, *http.Request) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fault = fault
}

// Put stores a file.
func (b *Bucket) Put(key, data string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.files[key] = data
}

// Clear loses all files.
func (b *Bucket) Clear() {
	b.mu.Lock()
	defer b.mu.Unlock()
	clear(b.files)
}

// Has reports whether there is a file with a key.
func (b *Bucket) Has(key string) bool {
	_, found := b.Files()[key]
	return found
}

// Files returns all, by their keys.
func (b *Bucket) Files() map[string]string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.files)
}

func (b *Bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	b.mu.Lock()
	fault := b.fault
	b.mu.Unlock()
	if fault != nil && fault(w, r) {
		return
	}
	body, _ := io.ReadAll(r.Body)
	b.mu.Lock()
	defer b.mu.Unlock()
	key := strings.TrimPrefix(r.URL.Path, "/floods/")
	switch data, found := b.files[key]; {
	case r.Method == http.MethodPut:
		b.files[key] = string(body)
		w.Header().Set("ETag", `"stored"`)
	case r.Method == http.MethodDelete:
		delete(b.files, key)
		w.WriteHeader(http.StatusNoContent)
	case r.URL.Query().Has("list-type"):
		fmt.Fprint(w, "<ListBucketResult>")
		for _, key := range slices.Sorted(maps.Keys(b.files)) {
			rest, below := strings.CutPrefix(key, r.URL.Query().Get("prefix"))
			if _, file, deeper := strings.Cut(rest, "/"); below && deeper {
				fmt.Fprintf(w, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", strings.TrimSuffix(key, file))
			} else if below {
				fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", key, len(b.files[key]))
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case found:
		http.ServeContent(w, r, "", time.Now(), strings.NewReader(data))
	default:
		NoSuchKey(w)
	}
}

// NoSuchKey answers as S3 does for a key that it lacks.
func NoSuchKey(w http.ResponseWriter) {
	http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
}
