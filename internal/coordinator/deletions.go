package coordinator

import (
	"net/http"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// AnswerDeleted tells a gateway which of some jobs have let go of their files. A deleted job does so once no other rests on it.
func (c *Coordinator) AnswerDeleted(r *http.Request, jobs []uint64) (deleted []uint64, err error) {
	err = c.Read(r.Context(), func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		for _, id := range jobs {
			if j := l.Job(id); j == nil || j.Contract() == nil {
				deleted = append(deleted, id)
			}
		}
		return nil
	})
	return deleted, err
}
