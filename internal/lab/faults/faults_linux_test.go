package faults

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/faults/history"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestMain(m *testing.M) { pooltest.Main(m) }

// testAgents keep the load within two cores.
const testAgents = 40

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recorded returns the figures of a run, whose history must be clean.
func recorded(t *testing.T, run func(*history.Recorder) error) history.Figures {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	record, err := history.Create(path)
	must(t, err)
	must(t, run(record))
	must(t, record.Close())
	h, err := history.Load(path)
	must(t, err)
	for _, violation := range history.Check(h) {
		t.Error(violation)
	}
	return history.Measure(h)
}

func TestAPoolKeepsItsPromisesUnderFaults(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it takes most of a minute")
	}
	t.Parallel()
	options := Options{
		Seed: 1, Duration: 25 * time.Second, Analysts: 2, Fleet: Volunteers(testAgents, 1), Log: t.Output(), Tidelab: pooltest.Program(t, "tidelab"),
		Dir: t.TempDir(), Program: pooltest.Program(t, "tidepool"), Coordinators: 3, Gateways: 2,
		Only: []string{"empty-disk", "cut-from-peers", "no-majority", "gateway-kill"},
	}
	t.Cleanup(func() { pooltest.ShowLogsIfFailed(t, options.Dir) })
	figures := recorded(t, func(record *history.Recorder) error { return Run(t.Context(), options, record) })
	if len(figures.Faults) == 0 || figures.Jobs[client.Sealed] == 0 {
		t.Errorf("the run shows too little: %+v", figures)
	}
}

func TestRecordingAPoolThatRunsElsewhere(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Coordinators: 1})
	options := Options{Seed: 2, Duration: time.Second, Analysts: 2, Fleet: Volunteers(testAgents, 2), Log: t.Output(), Tidelab: pooltest.Program(t, "tidelab")}
	figures := recorded(t, func(record *history.Recorder) error {
		return Record(t.Context(), pool.Analyst, pool.Operator, options, record)
	})
	if figures.Replays == 0 {
		t.Errorf("the run shows too little: %+v", figures)
	}
}

func TestARelayCutsOneWayAndLosesNothing(t *testing.T) {
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	self, err := os.FindProcess(os.Getpid())
	must(t, err)
	n := newNetwork(func(conn net.Conn) string {
		if holdsSocket(self, farInode(conn)) {
			return "near"
		}
		return ""
	})
	front, back := listen(), listen()
	go n.relay(t.Context(), front, "far", back.Addr().String())
	near, err := net.Dial("tcp", front.Addr().String())
	must(t, err)
	defer near.Close()
	far, err := back.Accept()
	must(t, err)

	lift := n.obstruct(obstacle{from: []string{"far"}, to: []string{"near"}})
	_, err = io.WriteString(far, "held")
	must(t, err)
	_, err = io.WriteString(near, "!")
	must(t, err)
	_, err = io.ReadFull(far, make([]byte, 1))
	must(t, err)
	must(t, far.Close())
	must(t, near.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	if got, err := io.ReadAll(near); len(got) > 0 || !os.IsTimeout(err) {
		t.Fatalf("%q and %v passed the cut", got, err)
	}
	lift()
	must(t, near.SetReadDeadline(time.Time{}))
	if got, err := io.ReadAll(near); string(got) != "held" || err != nil {
		t.Fatalf("got %q and %v after the cut", got, err)
	}
}
