package operator

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/exchange"
)

func TestTheLeaderShowsLifeWhileItReadsSealsAndStopsWithItsCaller(t *testing.T) {
	endless := func(yield func([]byte) bool) {
		for yield(nil) {
			time.Sleep(time.Millisecond)
		}
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = dateKeys(&exchange.Exchange{Request: r, Reply: w}, endless, nil)
	}))
	defer server.Close() // which waits for the reading to end
	ctx, giveUp := context.WithTimeout(t.Context(), time.Minute)
	defer giveUp()
	alive := errors.New("a sign of life came")
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error { return alive }})
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
	request.Header.Set(client.LifeHeader, "yes")
	response, err := server.Client().Do(request)
	if err == nil {
		response.Body.Close()
	}
	if !errors.Is(err, alive) {
		t.Errorf("got %v", err)
	}
}
