package node

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestRequestsPastTheLimitAreRefusedUntilOthersEnd(t *testing.T) {
	var limited http.Handler
	var statuses []int
	ask := func(http.ResponseWriter, *http.Request) {
		answer := httptest.NewRecorder()
		limited.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/", nil))
		statuses = append(statuses, answer.Code)
	}
	limited = atMost(2, http.HandlerFunc(ask)) // each request lasts as long as the next
	ask(nil, nil)
	ask(nil, nil)
	if want := []int{503, 200, 200, 503, 200, 200}; !slices.Equal(statuses, want) {
		t.Errorf("got %v, want %v", statuses, want)
	}
}
