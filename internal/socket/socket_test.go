package socket

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// pair returns both ends of a connection, the dialled one first.
func pair(t *testing.T) [2]*Conn {
	accepted := make(chan *Conn, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _ := Accept(w, r)
		accepted <- conn
	}))
	defer server.Close()
	dialled, _, err := Dial(t.Context(), *server.Client(), server.URL, nil) //nolint:bodyclose // Dial owns it
	if err != nil {
		t.Fatal(err)
	}
	ends := [2]*Conn{dialled, <-accepted}
	t.Cleanup(ends[0].HangUp)
	t.Cleanup(ends[1].HangUp)
	return ends
}

func TestAMessageThatIsCutAnywhereIsNoMessage(t *testing.T) {
	// "abcdef" in two fragments, as each end sends it.
	for sender, frames := range []string{"\x02\x83\x00\x00\x00\x00abc\x80\x83\x00\x00\x00\x00def", "\x02\x03abc\x80\x03def"} {
		for cut := range len(frames) + 1 {
			ends := pair(t)
			_, _ = io.WriteString(ends[sender].stream.(io.Writer), frames[:cut])
			ends[sender].HangUp()
			var got bytes.Buffer
			if err := ends[1-sender].Receive(&got, func() {}); (err == nil) != (cut == len(frames)) {
				t.Errorf("%d of %d bytes gave %q, and the error %v", cut, len(frames), &got, err)
			}
		}
	}
}

func TestAMessageShowsProgressBeforeItEnds(t *testing.T) {
	ends, message := pair(t), bytes.Repeat([]byte("tide"), 1<<18)
	ends[1].SetReadLimit(-1)
	sent := make(chan int)
	go func() {
		steps := 0
		_ = ends[0].Send(message, func() { steps++ })
		sent <- steps
	}()
	var got bytes.Buffer
	received := 0
	if err := ends[1].Receive(&got, func() { received++ }); err != nil || !bytes.Equal(got.Bytes(), message) {
		t.Fatalf("%d bytes came: %v", got.Len(), err)
	}
	if steps := <-sent; steps < 16 || received < len(message)/stepBytes {
		t.Errorf("a MiB was sent in %d steps, and came in %d", steps, received)
	}
}
