package peer

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestNewsReachTheCallerBeforeTheAnswer(t *testing.T) {
	heard := make(chan News, 1)
	server := httptest.NewServer(Handler(func(r *http.Request, question News) (News, error) {
		Tell(r.Context(), question)
		return <-heard, nil
	}))
	defer server.Close()
	var answer News
	ctx := Listening(t.Context(), func(news News) { heard <- news })
	if err := NewClient(nil).Call(ctx, server.Listener.Addr().String(), News("half done"), &answer); err != nil || answer != "half done" {
		t.Errorf("the answer is %q, and the error %v", answer, err)
	}
}
