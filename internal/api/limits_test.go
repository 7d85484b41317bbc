package api

import (
	"net/http"
	"testing"

	"golang.org/x/time/rate"

	"github.com/tidepool-compute/tidepool/contract"
)

func TestOnlyAGoodTokenEscapesItsAddressesLimit(t *testing.T) {
	l, token, request := newLimits(), contract.HashOf([]byte("token")), &http.Request{RemoteAddr: "192.0.2.1:1"}
	for i := range l.addresses {
		l.addresses[i] = rate.NewLimiter(0, 0) // spent
	}
	unknown := l.allow(token, request)
	l.know(token)
	good := l.allow(token, request)
	l.forget(token)
	if revoked := l.allow(token, request); unknown || !good || revoked {
		t.Errorf("allowed when unknown: %v, good: %v, revoked: %v", unknown, good, revoked)
	}
}
