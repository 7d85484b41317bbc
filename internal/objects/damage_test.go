package objects

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

// startOneObjectBucket returns a holder whose bucket lists nothing, and answers every read with send.
func startOneObjectBucket(t *testing.T, send func(http.ResponseWriter)) (_ *holder, deleted *atomic.Bool) {
	deleted = new(atomic.Bool)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodDelete:
			deleted.Store(true)
			w.WriteHeader(http.StatusNoContent)
		case r.URL.Query().Has("list-type"):
			_, _ = io.WriteString(w, "<ListBucketResult></ListBucketResult>")
		default:
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			send(w)
		}
	}))
	t.Cleanup(server.Close)
	return startHolders(t, 1, &BucketConfig{URL: server.URL + "/bucket", AccessKey: "a", SecretKey: "s"})[0], deleted
}

// A proxy may pass an answer on in chunks, without its length.
func TestABucketNeedNotStateTheLength(t *testing.T) {
	h, deleted := startOneObjectBucket(t, func(w http.ResponseWriter) {
		w.(http.Flusher).Flush()
		_, _ = io.WriteString(w, "depths")
	})
	if got, err := h.Get(t.Context(), NameOf(1, []byte("depths"))); string(got) != "depths" || deleted.Load() {
		t.Errorf("read %q, %v; deleted: %v", got, err, deleted.Load())
	}
}

func TestOneBadReadDoesNotDeleteTheOnlyCopy(t *testing.T) {
	name := NameOf(1, []byte("depths"))
	for _, damaged := range []string{"dep", "dePths"} {
		h, deleted := startOneObjectBucket(t, func(w http.ResponseWriter) { _, _ = io.WriteString(w, damaged) })
		if _, err := h.Get(t.Context(), name); err == nil || deleted.Load() {
			t.Errorf("%q from a bucket: %v; deleted: %v", damaged, err, deleted.Load())
		}

		h = startHolders(t, 1, nil)[0]
		keepEverywhere(t, []*holder{h}, []byte("depths"))
		if err := os.WriteFile(h.Folder.path(name), []byte(damaged), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := h.Get(t.Context(), name); err == nil {
			t.Errorf("%q was read from the disk", damaged)
		}
		if _, err := os.Stat(h.Folder.path(name)); err != nil {
			t.Errorf("%q on the only disk: %v", damaged, err)
		}
		eventually(t, "it was reported lost", func() bool { return h.Report().Lost == 1 })
		if err := h.survey(t.Context()); err != nil || h.Report().Lost != 1 {
			t.Errorf("after a survey: %+v, %v", h.Report(), err)
		}

		// As if only the read had gone wrong.
		if err := os.WriteFile(h.Folder.path(name), []byte("depths"), 0o600); err != nil {
			t.Fatal(err)
		}
		if h.fetch(t.Context(), name); h.Report().Counts != (Counts{HeldBytes: name.Size}) {
			t.Errorf("once it reads well: %+v", h.Report())
		}
	}
}

func TestAListingDoesNotTakeADamagedCopyBack(t *testing.T) {
	for _, change := range []func(Name) Change{
		func(name Name) Change { return Change{Added: []Name{name}, Spared: []Name{name}} },
		func(Name) Change { return Change{} }, // its ledger lags
	} {
		h, name := startHolders(t, 1, nil)[0], NameOf(1, []byte("depths"))
		must(0, h.keep(t.Context(), name, []byte("depths")))
		h.Inventory.Follow(change(name))
		must(0, os.WriteFile(h.Folder.path(name), []byte("dePths"), 0o600))
		if _, err := h.Get(t.Context(), name); err == nil {
			t.Fatal("it was read")
		}
		if held := must(h.onOwnDisk(t.Context())); len(held) > 0 {
			t.Errorf("a removal would count on %v", held)
		}
		h.Inventory.Follow(Change{Dropped: []Name{name}, Floor: 2})
		eventually(t, "the dead file was deleted", func() bool { _, err := os.Stat(h.Folder.path(name)); return err != nil })
	}
}

func TestOnlyAGoodReadEndsAQuestion(t *testing.T) {
	holders := startHolders(t, 1, nil)
	h, good, bad := holders[0], keepEverywhere(t, holders, []byte("losses")), keepEverywhere(t, holders, []byte("depths"))
	must(0, os.WriteFile(h.Folder.path(bad), []byte("dePths"), 0o600))
	h.Inventory.Question(good, bad)
	eventually(t, "both were read", func() bool { return !h.Inventory.InQuestion(good) && h.Inventory.IsLost(bad) })
	if !h.Inventory.InQuestion(bad) {
		t.Error("the damaged object was confirmed")
	}
}
