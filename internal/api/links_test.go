package api_test

import (
	"cmp"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// forward returns an address whose connections go wherever next says. up copies what callers send.
func forward(t *testing.T, next func() string, up func(io.Writer, io.Reader) (int64, error)) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", next()); err == nil {
				go func() { _, _ = up(far, near); far.Close() }()
				go func() { _, _ = io.Copy(near, far); near.Close() }()
			}
		}
	}()
	return listener.Addr().String()
}

func TestAnAgentDownloadsFromAnotherGatewayThanItsSessions(t *testing.T) {
	tier.Long(t)
	p := startPool(t, launch.Options{Coordinators: 1, Gateways: 2})
	for _, owner := range []string{"library", "school", "office"} {
		first := p.Analyst.Gateways[0]
		balancer := forward(t, func() (gateway string) {
			gateway, first = cmp.Or(first, p.Analyst.Gateways[1]), ""
			return gateway
		}, io.Copy)
		word := strings.TrimSpace(p.operator.run("invite", "create", owner, "--gateway", balancer))
		background(t, pooltest.Program(t, "tidepool"), "agent", "--dir", t.TempDir(), "--invitation", word, "--slots", "1")
	}
	job := kernels.Job{Shards: 6, Input: noise(5<<20, 1)}
	got := p.analyst.await(p.analyst.submit(job).ID, func(job client.Job) bool { return job.State == client.Sealed })
	if want := p.analyst.job("run", writeJob(t, job)); got.ResultHash != want.ResultHash {
		t.Errorf("got %+v, want %v", got, want.ResultHash)
	}
}

// trickle copies 16 KiB a second.
func trickle(to io.Writer, from io.Reader) (int64, error) {
	for buffer := make([]byte, 1<<10); ; {
		n, err := from.Read(buffer)
		time.Sleep(time.Duration(n) * time.Second / (16 << 10))
		if _, broken := to.Write(buffer[:n]); err != nil || broken != nil {
			return 0, cmp.Or(err, broken)
		}
	}
}

func TestALongSubmissionGetsThroughASlowLink(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	terms := kernels.Job{Shards: 1}
	p.analyst.submit(terms) // which uploads the kernel
	file, config := must(jobfile.Load(writeJob(t, terms))), p.analyst.Config()
	file.Contract.Args = append(file.Contract.Args, strings.Repeat("x", 60<<10))
	config.Gateways = []string{forward(t, func() string { return p.Analyst.Gateways[0] }, trickle)}
	must(pooltest.Client(t, config).Submit(t.Context(), file, client.SubmitOptions{}))
}
