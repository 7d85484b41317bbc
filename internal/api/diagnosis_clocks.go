package api

import (
	"fmt"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// checkClocks takes what the leader's own clock says, and the pool's date.
func checkClocks(status replica.Status, own, date time.Time) client.Finding {
	var wrong []string
	for _, m := range status.Members {
		said := own
		if m.Name != status.Name {
			if !m.Reachable || m.Clock.Said.IsZero() {
				continue
			}
			said = m.Clock.At(own)
		}
		switch off := said.Round(0).Sub(date).Round(time.Second); {
		case off > coordinator.ClockTolerance:
			wrong = append(wrong, fmt.Sprintf("the clock of %s is %v ahead", m.Name, off))
		case off < -coordinator.ClockTolerance:
			wrong = append(wrong, fmt.Sprintf("the clock of %s is %v behind", m.Name, -off))
		}
	}
	if len(wrong) > 0 {
		return finding(client.Warning, "clocks", "%s: set it right. The pool takes the date to be %s", strings.Join(wrong, ", and "), date.UTC().Format(time.RFC3339))
	}
	return finding(client.Fine, "clocks", "the coordinators agree on the date")
}
