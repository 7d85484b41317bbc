package sandboxbench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// Timing is one way's times for a workload, in milliseconds.
type Timing struct {
	Way    string  `json:"way"`
	Best   float64 `json:"best_ms"`
	Median float64 `json:"median_ms"`
	Worst  float64 `json:"worst_ms"`
}

// A runner runs a prepared workload, and returns its outputs.
type runner func(context.Context) ([][]byte, error)

// A way prepares a workload in an empty folder.
type way struct {
	name    string
	prepare func(w workload, dir string) (run runner, done func(), err error)
}

// errUnavailable leaves a way out of the comparison.
var errUnavailable = errors.New("this way is not available")

const plainWay = "plain wasmtime"

func ways() []way {
	all := []way{{"native", native}, {plainWay, plainWasmtime(false)}, {"wasmtime's NaN mode", plainWasmtime(true)}}
	for _, engine := range sandbox.Engines() {
		all = append(all, way{"sandbox on " + string(engine), sandboxed(engine)})
	}
	return all
}

// compare times w in each available way in turn, rounds times over, and checks
// that all give the same outputs. Compiling is not timed.
func compare(ctx context.Context, w workload, rounds int) ([]Timing, error) {
	dir, err := os.MkdirTemp("", "tidelab-sandbox-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	var timings []Timing
	var runners []runner
	for _, way := range ways() {
		run, done, err := way.prepare(w, dir)
		if errors.Is(err, errUnavailable) {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", way.name, err)
		}
		defer done()
		timings, runners = append(timings, Timing{Way: way.name}), append(runners, run)
	}

	var want [][]byte
	times := make([][]float64, len(runners))
	for round := range rounds {
		for i, run := range runners {
			start := time.Now()
			got, err := run(ctx)
			times[i] = append(times[i], time.Since(start).Seconds()*1000)
			if round == 0 && i == 0 {
				want = got
			}
			if err != nil {
				return nil, fmt.Errorf("%s: %w", timings[i].Way, err)
			} else if !slices.EqualFunc(got, want, bytes.Equal) {
				return nil, fmt.Errorf("%s and %s give different outputs", timings[i].Way, timings[0].Way)
			}
		}
	}
	for i, t := range times {
		slices.Sort(t)
		timings[i].Best, timings[i].Median, timings[i].Worst = t[0], t[len(t)/2], t[len(t)-1]
	}
	return timings, nil
}

func sandboxed(engine sandbox.Engine) func(workload, string) (runner, func(), error) {
	return func(w workload, _ string) (runner, func(), error) {
		p, err := sandbox.Load(engine, w.Contract, w.Admitted, inputs.Memory(w.Contract, w.Inputs))
		if err != nil {
			return nil, nil, err
		}
		return func(ctx context.Context) ([][]byte, error) {
			result, err := p.Run(ctx, 0, sandbox.RunOptions{Timeout: time.Hour})
			return result.Outputs, err
		}, p.Close, nil
	}
}

// native builds the workload with the machine's C compiler, and starts a process for each run.
func native(w workload, dir string) (runner, func(), error) {
	if _, err := exec.LookPath("cc"); err != nil || w.source == nil {
		return nil, nil, errUnavailable
	}
	program, result := filepath.Join(dir, "native"), filepath.Join(dir, "result")
	build := exec.Command("cc", "-O2", "-ffp-contract=off", "-DOUT="+strconv.Quote(result), "-o", program, "-x", "c", "-", "-lm")
	build.Stdin = bytes.NewReader(w.source)
	if text, err := build.CombinedOutput(); err != nil {
		return nil, nil, fmt.Errorf("%w: %s", err, text)
	}
	return func(ctx context.Context) ([][]byte, error) {
		if err := exec.CommandContext(ctx, program, w.Contract.Args...).Run(); err != nil {
			return nil, err
		}
		output, err := os.ReadFile(result)
		return [][]byte{output}, err
	}, func() {}, nil
}
