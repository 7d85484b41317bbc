package api

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestABodyThatStallsEndsItsConnectionWhetherOrNotItIsRead(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(endingStalls(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/read" {
			_, err := io.Copy(io.Discard, r.Body)
			fmt.Fprint(w, err)
		}
	}), 50*time.Millisecond))
	defer server.Close()
	for path, want := range map[string]string{"/read": errStalled.Message, "/unread": "200 OK"} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: pool\r\nContent-Length: 1000\r\n\r\nx", path)
		if got, err := io.ReadAll(conn); err != nil || !strings.Contains(string(got), want) {
			t.Errorf("%s got %q and %v", path, got, err)
		}
		conn.Close()
	}
}
