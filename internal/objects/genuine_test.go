package objects

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const maintenancePage = "<html><head><title>Maintenance</title></head><body>Back soon</body></html>"

// sendPage answers as a web server does from a file.
func sendPage(w http.ResponseWriter, page string, inChunks bool) {
	w.Header().Set("ETag", `"page"`)
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	if inChunks {
		w.(http.Flusher).Flush()
	}
	fmt.Fprint(w, page)
}

func TestNoPagePassesForAnAnswerOfTheBucket(t *testing.T) {
	for _, page := range []string{maintenancePage, `<?xml version="1.0"?><status>down</status>`, `{"status": "down"}`, "OK"} {
		for _, inChunks := range []bool{false, true} {
			t.Run(fmt.Sprint(page[:2], inChunks), func(t *testing.T) {
				t.Parallel()
				bucket, name, ctx := startMockBucket(t), NameOf(1, []byte("depths")), t.Context()
				bucket.SetFault(func(w http.ResponseWriter, _ *http.Request) bool { sendPage(w, page, inChunks); return true })
				b := must(OpenBucket(*bucket.config("pool")))
				_, unlisted := b.keys(ctx, b.folder())
				_, unread := ReadChecked(ctx, b, name)
				_, unreadPart := b.Read(ctx, name, Range{Offset: 1, Length: 1})
				for what, err := range map[string]error{
					"listing": unlisted, "read": unread, "read of a part": unreadPart,
					"probe": b.probe(ctx), "write": b.Write(ctx, name, []byte("depths")), "deletion": b.Delete(ctx, name),
				} {
					if err == nil || lacks(err) {
						t.Errorf("a %s gave %v", what, err)
					}
				}
			})
		}
	}
}

func TestAPageInPlaceOfOneReadIsNoDamage(t *testing.T) {
	bucket, name := startMockBucket(t), NameOf(1, []byte("depths"))
	bucket.Put("pool/0/"+name.String(), "depths")
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) (isRead bool) {
		if isRead = !r.URL.Query().Has("list-type"); isRead {
			sendPage(w, maintenancePage, false)
		}
		return isRead
	})
	if _, err := ReadChecked(t.Context(), must(OpenBucket(*bucket.config("pool"))), name); err == nil || lacks(err) {
		t.Errorf("got %v", err)
	}
}

func TestARolledBackPoolThatStartsBehindAPageStillFindsTheLaterStatesMark(t *testing.T) {
	bucket, later := startMockBucket(t), NameOf(2, []byte("depths"))
	h := startHolders(t, 1, bucket.config("pool"))[0]
	bucket.Put("pool/7/"+later.String(), "depths")
	bucket.Put("pool/7/floor-2", "")
	var pages atomic.Int64
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) (shown bool) {
		if shown = r.URL.Query().Get("prefix") == "pool/7/" && pages.Add(1) <= 4; shown {
			sendPage(w, maintenancePage, false)
		}
		return shown
	})
	s := h.restarted(t, Change{Epoch: 7, Floor: 1}, true)
	eventually(t, "the folder was claimed", s.Inventory.Claimed)
	s.Inventory.Follow(Change{Epoch: 7, Floor: 3})
	if s.deleteDead(t.Context()); !s.Report().Forked || !bucket.Has("pool/7/"+later.String()) {
		t.Errorf("the bucket has %v, and the report is %+v", bucket.Files(), s.Report())
	}
}

func FuzzLookingAtAListingLeavesItWhole(f *testing.F) {
	f.Add(maintenancePage)
	f.Add(`<?xml version="1.0" encoding="UTF-8"?>` + "\n" + `<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"/>`)
	f.Fuzz(func(t *testing.T, body string) {
		response := &http.Response{Body: io.NopCloser(strings.NewReader(body))}
		err := checkShape(httptest.NewRequest(http.MethodGet, "/?list-type=2", nil), response)
		if got := must(io.ReadAll(response.Body)); string(got) != body || err == nil && !strings.Contains(body, "ListBucketResult") {
			t.Errorf("%q reads as %q: %v", body, got, err)
		}
	})
}
