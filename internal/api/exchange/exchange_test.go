package exchange

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// Each interim answer reads the response's headers from another goroutine. A write to that map would end the process.
func TestReadingABodyLeavesTheHeadersToShowLife(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := (&Exchange{Request: r, Reply: w}).Decode(4, new(string))
		if err == nil || len(w.Header()) > 0 {
			t.Errorf("a body over the limit gave %v, and set %v", err, w.Header())
		}
	}))
	defer server.Close()
	response, err := server.Client().Post(server.URL, "application/json", strings.NewReader(`"too long"`))
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
}
