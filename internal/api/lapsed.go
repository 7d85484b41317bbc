package api

import (
	"fmt"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A restore ends every right that it cannot know to have lasted. This file lets an operator see those, and grant them again.

func (s *server) listUnconfirmed(*call) (any, error) {
	return readBoth(s, func(l *ledger.Ledger, d *dispatch.Dispatcher) (any, error) {
		list := client.WorkerPage{Workers: []client.Worker{}}
		for _, w := range l.UnconfirmedWorkers() {
			list.Workers = append(list.Workers, viewWorker(l, d, w))
		}
		return list, nil
	})
}

func (s *server) confirmWorker(c *call) (any, error) {
	return s.changeWorker(c, func(l *ledger.Ledger) (*schema.Command, error) {
		w, err := findWorker(l, c.PathValue("id"))
		if err != nil {
			return nil, err
		}
		return &schema.Command{Op: &schema.Command_Confirm{Confirm: uint32(w.ID())}}, nil
	})
}

// describeLapsed says what a restore or a rollback has left for the operator to decide, if anything.
func describeLapsed(l *ledger.Ledger) string {
	var tasks []string
	analysts := 0
	for _, account := range l.Accounts() {
		if account.Lapsed && account.Role != schema.Role_ROLE_OPERATOR {
			analysts++
		}
	}
	if analysts > 0 {
		tasks = append(tasks, fmt.Sprintf("the tokens of %d of the analysts and offices: run `tidepool account reissue FOLDER`, or revoke them", analysts))
	}
	if machines := len(l.UnconfirmedWorkers()); machines > 0 {
		tasks = append(tasks, fmt.Sprintf("the vouching, group or pardon of %d of the workers: run `tidepool worker confirm`", machines))
	}
	return strings.Join(tasks, ". It has also ended ")
}
