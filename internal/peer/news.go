package peer

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"time"
)

// Buffers hide from a sender how far its bytes have come, and nothing shows how far work on them has.
// So the server says so, in interim answers, to a caller that asks. A server of release 0.6.0 says nothing.

// News is a word on how a request gets on.
type News string

// Moved says only that it does. It is sent at most once in movedInterval.
const Moved News = "moved"

const (
	newsHeader    = "Tidepool-News"
	movedInterval = time.Second
)

type listenerKey struct{}

// Listening returns a context for work whose news go to hear, whether it is done here or by the server of a request.
func Listening(ctx context.Context, hear func(News)) context.Context {
	return context.WithValue(ctx, listenerKey{}, hear)
}

// Tell passes news to whoever listens to ctx.
func Tell(ctx context.Context, news News) {
	if hear, listens := ctx.Value(listenerKey{}).(func(News)); listens {
		hear(news)
	}
}

func askingForNews(request *http.Request) *http.Request {
	ctx := request.Context()
	if ctx.Value(listenerKey{}) == nil {
		return request
	}
	request.Header.Set(newsHeader, "yes")
	return request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
		Tell(ctx, News(header.Get(newsHeader)))
		return nil
	}}))
}

// PassingNews calls work with a context whose news go to the request's sender. Meanwhile nothing else may use w.
func PassingNews(w http.ResponseWriter, r *http.Request, work func(context.Context)) {
	var mu sync.Mutex
	wanted, told := r.Header.Get(newsHeader) != "", time.Now()
	work(Listening(r.Context(), func(news News) {
		mu.Lock()
		defer mu.Unlock()
		if wanted && (news != Moved || time.Since(told) >= movedInterval) {
			told = time.Now()
			w.Header().Set(newsHeader, string(news))
			w.WriteHeader(http.StatusProcessing)
		}
	}))
	mu.Lock()
	defer mu.Unlock()
	wanted = false
}
