package api

import (
	"cmp"
	"fmt"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// maxAuditEntries is years of a busy pool's log, and about 100 MB.
const maxAuditEntries = 1_000_000

func (s *server) getAuditLog(c *call) (any, error) {
	limit, err := c.number("limit", maxAuditEntries)
	if err != nil {
		return nil, err
	}
	log, keep := client.AuditLog{Entries: []client.AuditEntry{}}, cmp.Or(int(limit), defaultPageSize)
	err = s.node.Replica().Store().Scan(ledger.AuditPrefix(), func(_, value []byte) error {
		var entry schema.AuditEntry
		err := entry.UnmarshalVT(value)
		log.Entries = append(log.Entries[max(0, len(log.Entries)+1-keep):], client.AuditEntry{Time: timeOf(entry.Time), Actor: entry.Actor, Action: entry.Action})
		return err
	})
	return log, err
}

// note adds a line to the audit log for what is no command of the ledger. It
// comes before the deed, which may end this node's leadership.
func (s *server) note(c *call, format string, args ...any) error {
	_, err := s.node.Do(c.Context(), &schema.Command{Actor: c.account.Name, Op: &schema.Command_Note{Note: fmt.Sprintf(format, args...)}})
	return err
}
