//go:build linux

package gateway_test

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestMain(m *testing.M) {
	// These tests mostly wait, so all of them may run at once on any number of cores.
	_ = flag.Set("test.parallel", "100")
	pooltest.Main(m)
}

// startProcess runs `tidepool gateway` apart, so that its memory and processor time are its own.
func startProcess(b *testing.B) (*rig, *link, procfs.Proc) {
	listeners := []net.Listener{listen(), listen()}
	plan := must(node.NewPlan(b.TempDir(),
		[]node.Host{{Name: "c1", Address: listeners[0].Addr().String()}},
		[]node.Host{{Name: "g1", Address: listeners[1].Addr().String(), Data: b.TempDir(), Monitor: "127.0.0.1:0"}}))
	r := newRigOf(b, must(pki.LoadAuthority(plan.Folder("c1"))))
	r.address = listeners[1].Addr().String()
	listeners[1].Close()
	c := r.newCoordinatorAt("c1", listeners[0])

	command := exec.CommandContext(b.Context(), pooltest.Program(b, "tidepool"), "gateway", "--config", plan.Folder("g1"))
	if err := command.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = command.Wait() })
	l := receive(b, c.links)
	l.lead(1)
	return r, l, must(procfs.NewProc(command.Process.Pid))
}

// BenchmarkAnswers has each agent answer at once, with a leader that only
// acknowledges and leases again. One operation is an answer and the next lease.
func BenchmarkAnswers(b *testing.B) {
	for _, run := range []struct{ agents, sums int }{{1, 682}, {200, 8}, {200, 682}, {10_000, 682}} {
		b.Run(fmt.Sprintf("agents=%d/sums=%d", run.agents, run.sums), func(b *testing.B) {
			r, l, gateway := startProcess(b)
			empty, j := must(gateway.Stat()), newJob(1, uint32(run.sums))
			agents := make([]*agent, run.agents)
			for i := range agents {
				agents[i] = r.join(l)
				l.grant(agents[i], j, 0)
			}
			go leaseAgain(l)
			before := must(gateway.Stat())

			b.ResetTimer()
			trips := answerAll(agents, j, b.N)
			b.StopTimer()

			after := must(gateway.Stat())
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "answers/s")
			b.ReportMetric((after.CPUTime()-before.CPUTime())*1e6/float64(b.N), "gateway-µs/answer")
			b.ReportMetric(float64(trips[len(trips)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(trips[len(trips)*99/100].Microseconds()), "p99-µs")
			if run.agents >= 1000 {
				perAgent := func(bytes int) float64 { return float64(bytes-empty.ResidentMemory()) / 1024 / float64(run.agents) }
				b.ReportMetric(perAgent(before.ResidentMemory()), "idle-KiB/agent")
				b.ReportMetric(perAgent(int(must(gateway.NewStatus()).VmHWM)), "peak-KiB/agent")
			}
		})
	}
}

func leaseAgain(l *link) {
	for frame := range l.frames {
		reply := new(wire.ToGateway)
		for _, event := range frame.Events {
			for _, answer := range event.Answers {
				next := &wire.ToAgent{Acks: []*wire.Ack{{Block: answer.Lease.Block}}, Leases: []*wire.Lease{answer.Lease}}
				reply.Deliveries = append(reply.Deliveries, &wire.Delivery{Session: event.Session, Frame: next})
			}
		}
		l.send(reply)
	}
}

// answerAll returns the sorted round trips of total answers.
func answerAll(agents []*agent, j job, total int) []time.Duration {
	frame := must((&wire.FromAgent{Answers: []*wire.Answer{j.answer(0)}}).MarshalVT())
	trips := make([]time.Duration, total)
	var taken atomic.Int64
	var done sync.WaitGroup
	for _, a := range agents {
		done.Go(func() {
			for i := taken.Add(1) - 1; i < int64(total); i = taken.Add(1) - 1 {
				began := time.Now()
				_ = a.write(frame)
				if _, _, err := a.conn.Read(context.Background()); err != nil {
					a.t.Error(err)
					return
				}
				trips[i] = time.Since(began)
			}
		})
	}
	done.Wait()
	slices.Sort(trips)
	return trips
}
