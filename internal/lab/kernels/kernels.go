// Package kernels holds a kernel that costs next to nothing, and describes jobs
// for it, so that tests and benchmarks measure the pool and not a model.
package kernels

import (
	"cmp"
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/sandbox"
)

//go:generate clang-19 --target=wasm32-wasi -Xclang -O2 -nostdlib -fno-builtin -Wl,-z,stack-size=8192,--stack-first,--strip-all -o sums.wasm src/sums.c

// Sums is the kernel as it is submitted. src/sums.c describes its arguments.
//
//go:embed sums.wasm
var Sums []byte

//go:generate clang-19 --target=wasm32-wasi -Xclang -O2 -mbulk-memory -nostdlib -Wl,-z,stack-size=8192,--stack-first,--strip-all -o maps.wasm src/maps.c

// mapsKernel is for a job that has wet cells.
//
//go:embed maps.wasm
var mapsKernel []byte

// Admitted returns Sums after admission.
var Admitted = admitOnce(Sums)

var admittedMaps = admitOnce(mapsKernel)

func admitOnce(kernel []byte) func() []byte {
	return sync.OnceValue(func() []byte {
		admitted, err := sandbox.Admit(kernel)
		if err != nil {
			panic(err)
		}
		return admitted
	})
}

// The usual numbers of sums.
const (
	MainRun    = 682     // a loss for each building of Muncie
	SmallValue = 8       // 64 bytes
	Map        = 250_000 // a grid of 500 × 500
	MapWet     = 60_000  // the cells of it that a flood reaches
)

const (
	inputName = "input"
	topKeep   = 100
)

// Job describes a job for [Sums]. Its outputs are "sums" and, with Top, "top".
type Job struct {
	Name      string
	Seed      string // "1" if empty
	Shards    uint64
	Assurance string
	Timeout   time.Duration

	// Sums is how many non-zero i64 sums a shard writes, or 1 if it is zero.
	Sums int
	// Wet, if set, makes the sums f64, of which only so many are not zero: along a river, or else
	// Scattered. That takes another kernel, src/maps.c, which knows none of the fields below.
	Wet       int
	Scattered bool
	// FileBytes, if set, has each shard write a file of about that size, which the job keeps unless it is Unkept. FilesOf is
	// instead the id of such a job, whose files it reads. Both take the kernel src/files.c, which has one sum and knows no other fields.
	FileBytes int
	Unkept    bool
	FilesOf   string
	// Top adds a row of two f64 from each shard: its total and its index.
	Top bool
	// Input, unless it is nil, is read whole by every shard, or with Unread by none.
	Input  []byte
	Unread bool

	// The shards that trap, exit with code 3, never end, or run out of memory.
	Trap, Exit, Loop, OutOfMemory []uint64
}

// Kernel returns the job's, as submitted and as admitted.
func (j Job) Kernel() (submitted, admitted []byte) {
	if j.Wet > 0 {
		return mapsKernel, admittedMaps()
	} else if j.usesFiles() {
		return filesKernel, admittedFiles()
	}
	return Sums, Admitted()
}

// Contract returns the contract that the job's file gives.
func (j Job) Contract() *contract.Contract {
	sums := cmp.Or(j.Sums, 1)
	_, admitted := j.Kernel()
	c := &contract.Contract{
		Kernel:      contract.HashOf(admitted),
		Args:        []string{strconv.Itoa(sums)},
		Seed:        cmp.Or(j.Seed, "1"),
		Shards:      j.Shards,
		MemoryBytes: contract.DefaultMemoryBytes,
		Outputs:     []contract.Output{{Name: "sums", Type: contract.I64, Length: uint32(sums), Reduce: contract.Sum}},
	}
	if j.Wet > 0 {
		c.Args, c.Outputs[0].Type = append(c.Args, strconv.Itoa(min(j.Wet, sums))), contract.F64
	}
	if j.usesFiles() {
		j.addFiles(c)
	}
	if j.Scattered {
		c.Args = append(c.Args, "scattered")
	}
	if j.Top {
		c.Args = append(c.Args, "top")
		c.Outputs = append(c.Outputs, contract.Output{Name: "top", Type: contract.F64, Length: 2, Reduce: contract.Top, Keep: topKeep})
	}
	if j.Input != nil {
		if !j.Unread {
			c.Args = append(c.Args, "read="+inputName)
		}
		content := inputs.FromBytes(j.Input)
		c.Inputs = []contract.Input{content.Outline(inputName, false)}
		_, _ = inputs.Describe(c.Inputs, []*inputs.Content{content}) // memory cannot fail to be read
	}
	fault := func(name string, shards []uint64) {
		for _, shard := range shards {
			c.Args = append(c.Args, fmt.Sprintf("%s=%d", name, shard))
		}
	}
	fault("trap", j.Trap)
	fault("exit", j.Exit)
	fault("loop", j.Loop)
	fault("oom", j.OutOfMemory)
	return c
}

// Inputs returns the job's inputs by name.
func (j Job) Inputs() map[string][]byte {
	if j.Input == nil {
		return nil
	}
	return map[string][]byte{inputName: j.Input}
}

// Load compiles the job for the default engine.
func (j Job) Load() (*sandbox.Program, error) {
	_, admitted := j.Kernel()
	return sandbox.Load(sandbox.DefaultEngine, j.Contract(), admitted, inputs.Memory(j.Contract(), j.Inputs()))
}

// Write puts the kernel, the input and job.toml in dir, and returns the job file's path.
func (j Job) Write(dir string) (path string, err error) {
	text, err := toml.Marshal(j.keys())
	if err != nil {
		return "", err
	}
	submitted, _ := j.Kernel()
	files := map[string][]byte{"job.toml": text, "sums.wasm": submitted}
	if j.Input != nil {
		files[inputName] = j.Input
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	for name, data := range files {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o644); err != nil {
			return "", err
		}
	}
	return filepath.Join(dir, "job.toml"), nil
}

func (j Job) keys() map[string]any {
	c, outputs := j.Contract(), map[string]any{}
	for _, o := range c.Outputs {
		output := map[string]any{"type": o.Type, "length": o.Length, "reduce": o.Reduce}
		if o.Reduce == contract.Files {
			output = map[string]any{"reduce": o.Reduce}
		} else if o.Keep > 0 {
			output["keep"] = o.Keep
		}
		outputs[o.Name] = output
	}
	keys := map[string]any{
		"name": cmp.Or(j.Name, "sums"), "kernel": "sums.wasm", "args": c.Args, "seed": c.Seed, "shards": c.Shards, "outputs": outputs,
	}
	if j.Assurance != "" {
		keys["assurance"] = j.Assurance
	}
	if j.Timeout > 0 {
		keys["timeout"] = j.Timeout.String()
	}
	if j.Input != nil {
		keys["inputs"] = map[string]string{inputName: inputName}
	}
	if j.FilesOf != "" {
		keys["inputs"] = map[string]any{"files": map[string]string{"job": j.FilesOf, "output": FileOutput}}
	}
	return keys
}
