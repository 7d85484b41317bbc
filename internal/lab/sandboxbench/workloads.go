package sandboxbench

import (
	_ "embed"
	"fmt"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/sandbox"
)

//go:generate clang-19 --target=wasm32-wasi -Xclang -O2 -Wl,--strip-all -o workloads.wasm src/workloads.c

var (
	//go:embed workloads.wasm
	workloadsKernel []byte
	//go:embed src/workloads.c
	workloadsSource []byte
)

type workload struct {
	Name                string
	Submitted, Admitted []byte
	Contract            *contract.Contract
	Inputs              map[string][]byte

	source []byte // in C, if it can also run natively
}

// builtIn returns workloads of about 0.2 s, and short ones that are all overhead but for the last.
func builtIn() (long, short []workload, err error) {
	admitted, err := sandbox.Admit(workloadsKernel)
	inC := func(name, size string) workload {
		c := &contract.Contract{
			Kernel: contract.HashOf(admitted), Args: []string{name, size}, Seed: "1",
			Shards: contract.MaxShards, MemoryBytes: contract.DefaultMemoryBytes,
			Outputs: []contract.Output{{Name: "result", Type: contract.F64, Length: 1, Reduce: contract.Sum}},
		}
		return workload{Name: name + " " + size, Submitted: workloadsKernel, Admitted: admitted, Contract: c, source: workloadsSource}
	}
	sums := func(n int, top bool) workload {
		job := kernels.Job{Shards: contract.MaxShards, Sums: n, Top: top}
		return workload{Name: fmt.Sprint("sums ", n), Admitted: kernels.Admitted(), Contract: job.Contract()}
	}
	long = []workload{inC("solver", "400"), inC("loop", "15000"), inC("calls", "24")}
	return long, []workload{sums(1, false), sums(kernels.MainRun, true), inC("loop", "100")}, err
}

// SolverJob returns a job whose shards each take so many steps of the solver, which is real work that a checkpoint must save.
func SolverJob(steps int, shards uint64) (*jobfile.Job, error) {
	return jobfile.New(jobfile.Spec{
		Name: "solver", Kernel: workloadsKernel, Args: []string{"solver", fmt.Sprint(steps)}, Seed: "1", Shards: shards,
		Outputs: []contract.Output{{Name: "result", Type: contract.F64, Length: 1, Reduce: contract.Sum}},
	})
}

func fromJobFile(path string) (long, short []workload, err error) {
	job, err := jobfile.Load(path)
	if err != nil {
		return nil, nil, err
	}
	inputs, err := job.Inputs()
	w := []workload{{Name: job.Name, Submitted: job.Submitted, Admitted: job.Admitted, Contract: job.Contract, Inputs: inputs}}
	return w, w, err
}
