package limit

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/time/rate"

	"github.com/tidepool-compute/tidepool/contract"
)

func TestOnlyAGoodTokenEscapesItsAddressesLimit(t *testing.T) {
	l, token, request := NewRates(), contract.HashOf([]byte("token")), &http.Request{RemoteAddr: "192.0.2.1:1"}
	for i := range l.addresses {
		l.addresses[i] = rate.NewLimiter(0, 0) // spent
	}
	unknown := l.Allow(token, request)
	l.Know(token)
	good := l.Allow(token, request)
	l.Forget(token)
	if revoked := l.Allow(token, request); unknown || !good || revoked {
		t.Errorf("allowed when unknown: %v, good: %v, revoked: %v", unknown, good, revoked)
	}
}

func TestAFloodOfWrongTokensIsRefusedWithoutLockingOutAGoodOne(t *testing.T) {
	l, good := NewRates(), contract.Hash{1}
	l.Know(good)
	request := httptest.NewRequest("GET", "/", nil)
	for tries := 0; l.Allow(contract.Hash{2, byte(tries)}, request); tries++ {
		if tries > 100*addressRate {
			t.Fatal("the flood was never refused")
		}
	}
	if !l.Allow(good, request) {
		t.Error("the good token was refused")
	}
}
