package pki

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestADialOfASilentGatewayEndsSoonAfterItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		transport := NewTransport(ClientTLS(WebPKI), nil)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return near, nil }
		if _, err := (&http.Client{Transport: transport, Timeout: time.Second}).Get("https://127.0.0.1"); err == nil { //nolint:bodyclose // there is none
			t.Fatal("it answered")
		}
		_ = far.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := io.Copy(io.Discard, far); err != nil {
			t.Errorf("the connection is still open: %v", err)
		}
	})
}
