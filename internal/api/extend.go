package api

import (
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (s *server) extendJob(c *call) (any, error) {
	var extension client.Extension
	if err := c.decode(&extension); err != nil {
		return nil, err
	}
	parent, err := s.ownJob(c)
	if err != nil {
		// A retry must find its job, though the base may have been deleted since the first try.
		if earlier, _ := read(s, func(l *ledger.Ledger, _ *dispatch.Dispatcher) (uint64, error) {
			return earlierExtension(l, c, extension), nil
		}); earlier != 0 {
			return s.answerJob(c, earlier)
		}
		return nil, err
	}
	terms, order := *parent.contract, parent.record.Order
	terms.Shards, order.Key, order.Extends = extension.Shards, extension.Key, parent.id
	return s.submit(c, &terms, order, &schema.Settings{Name: parent.view.Name, Labels: parent.view.Labels, Priority: parent.view.Priority, Columns: parent.record.Settings.Columns})
}

func earlierExtension(l *ledger.Ledger, c *call, extension client.Extension) (id uint64) {
	base, err := ledger.ParseJobName(c.PathValue("job"))
	j := l.JobByKey(c.account.Name, extension.Key)
	if err != nil || j == nil || j.Deleted() || j.Order().Extends != base || j.Contract().Shards != extension.Shards {
		return 0
	}
	return j.ID()
}
