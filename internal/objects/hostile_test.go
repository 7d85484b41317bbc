package objects

import (
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"
	"time"
)

func TestABucketCanNeitherChangeAnObjectUnnoticedNorLearnItsKey(t *testing.T) {
	bucket := startMockBucket(t)
	config := bucket.config("pool")
	config.SecretKey = "only the pool knows this"
	holders := startHolders(t, 1, config)
	name := keepEverywhere(t, holders, []byte("depths"))
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
		if seen, _ := httputil.DumpRequest(r, true); strings.Contains(string(seen), config.SecretKey) {
			t.Errorf("the bucket was sent %s", seen)
		}
		forged := r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, name.String())
		if forged {
			http.ServeContent(w, r, "", time.Now(), strings.NewReader("debths"))
		}
		return forged
	})
	if data, err := holders[0].Get(t.Context(), name); err == nil {
		t.Errorf("it was served as %q", data)
	}
}
