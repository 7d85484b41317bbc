package results

import (
	"math/bits"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/jobs"
	"github.com/tidepool-compute/tidepool/internal/api/limit"
	"github.com/tidepool-compute/tidepool/reduce"
)

// outputBytes returns the room that reading a job's outputs takes. A contract gives only the largest
// possible size, which is 64 MiB for any concat. A job that has ended knows what it stores.
func outputBytes(job jobs.Snapshot) int64 {
	bytes := int64(reduce.MaxEncodedBytes(job.Contract, reduce.Block{Level: uint8(bits.Len64(job.Contract.Shards - 1))}))
	stored := int64(job.Record.KeptBytes)
	if job.Record.Result == nil || stored == 0 {
		return bytes
	}
	if slices.ContainsFunc(job.Contract.Outputs, func(o contract.Output) bool { return o.Type == contract.I64 }) {
		stored *= contract.ValueBytes // a small integer is stored in one byte
	}
	return min(bytes, stored)
}

// reserveOutputs keeps room for a job's outputs until the call ends, or releases it.
func (s *Server) reserveOutputs(c *gate.Call, job jobs.Snapshot) error {
	bytes := outputBytes(job)
	if bytes < limit.SmallBytes {
		return nil
	}
	return c.ReserveMemory(func() (func(), error) { return s.reading.Enter(c.Context(), c.Account.Name, bytes) })
}

// awaitOutputs is [Server.reserveOutputs] for a call that has sent nothing yet.
func (s *Server) awaitOutputs(c *gate.Call, job jobs.Snapshot) error {
	defer c.ShowLife()()
	return s.reserveOutputs(c, job)
}
