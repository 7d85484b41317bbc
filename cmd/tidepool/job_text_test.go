package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
)

func TestStatusShowsAnAlarmOnlyForAJobThatHasOne(t *testing.T) {
	line := regexp.MustCompile(`(?m)^ *alarm\b.*wrong answer.*four votes$`)
	for _, alarmed := range []bool{false, true} {
		var text strings.Builder
		writeJob(&text, client.Job{ID: "job", State: client.Running, Shards: 10, Alarmed: alarmed})
		if line.MatchString(text.String()) != alarmed {
			t.Errorf("alarmed is %v, and the status is:\n%s", alarmed, &text)
		}
	}
}
