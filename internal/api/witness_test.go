package api

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

func TestAWitnessIsRefusedOnlyIfALaterTryMaySucceed(t *testing.T) {
	for cause, want := range map[error]int{
		fmt.Errorf("reading the audit log: %w", replica.ErrDamaged): http.StatusOK,
		ledger.Refusal("the pool is halted"):                        http.StatusOK,
		errors.New("it no longer leads"):                            http.StatusServiceUnavailable,
	} {
		var question bytes.Buffer
		if err := gob.NewEncoder(&question).Encode("testimony"); err != nil {
			t.Fatal(err)
		}
		reply := httptest.NewRecorder()
		witnessHandler(func(*http.Request, string) (string, error) { return "a receipt", cause }).ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/", &question))
		var receipt string
		if err := gob.NewDecoder(reply.Body).Decode(&receipt); reply.Code != want || want == http.StatusOK && err != nil || receipt != "" {
			t.Errorf("after %q it answers %d with %q: %v", cause, reply.Code, receipt, err)
		}
	}
}
