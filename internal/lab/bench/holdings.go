package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/tidepool-compute/tidepool/internal/launch"
)

// holdingParts is how many parts a span is divided into, to show whether the servers' holdings grow.
const holdingParts = 4

// noteHoldings notes the most memory and descriptors that any server of a role has, in each part of the time until an end.
// It asks the system, since an overloaded server may not answer.
func (o observer) noteHoldings(ctx context.Context, end time.Time) {
	began := time.Now()
	for part := 1; part <= holdingParts && ctx.Err() == nil; part++ {
		bytes, descriptors := map[string]uint64{}, map[string]int32{}
		for partEnd := began.Add(end.Sub(began) / holdingParts * time.Duration(part)); time.Now().Before(partEnd); {
			for _, n := range o.rig.Pool.Nodes {
				p := &process.Process{Pid: int32(n.PID)}
				if memory, err := p.MemoryInfo(); err == nil {
					open, _ := p.NumFDs() // zero on systems that cannot tell
					bytes[n.Role], descriptors[n.Role] = max(bytes[n.Role], memory.RSS), max(descriptors[n.Role], open)
				}
			}
			if sleep(ctx, min(time.Second, time.Until(partEnd))) != nil {
				break
			}
		}
		for _, role := range []string{launch.Coordinator, launch.Gateway} {
			o.note(fmt.Sprintf("a %s's most MiB, in part %d of the load", role, part), float64(bytes[role]>>20))
			o.note(fmt.Sprintf("a %s's most descriptors, in part %d of the load", role, part), float64(descriptors[role]))
		}
	}
}
