package main

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
)

func TestASweepsWaitOutlastsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cmd := new(cobra.Command)
		cmd.SetContext(t.Context())
		cmd.SetErr(t.Output())
		answers := []error{client.ErrUnavailable, &client.Error{Status: http.StatusLocked}, &client.Error{Status: http.StatusNotFound}, nil}
		for waits, want := range map[bool]int{false: 1, true: 3} {
			calls := 0
			if err := throughOutages(cmd, waits, func() error { calls++; return answers[calls-1] }); err == nil || calls != want {
				t.Errorf("got %v after %d calls, want %d", err, calls, want)
			}
		}
	})
}
