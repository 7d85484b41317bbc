package frozen

import (
	"bytes"
	"context"
	"embed"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/experimental"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"

	"github.com/tidepool-compute/tidepool/sandbox"
)

//go:embed method*.wasm.zst
var programs embed.FS

func (m Method) programFile() string { return fmt.Sprintf("method%d.wasm.zst", m.Number) }

func (m Method) program() ([]byte, error) {
	packed, err := programs.ReadFile(m.programFile())
	if err != nil {
		return nil, err
	}
	return zstd.DecodeTo(nil, packed)
}

var (
	engine = sync.OnceValue(func() wazero.Runtime {
		r := wazero.NewRuntime(context.Background())
		wasi_snapshot_preview1.MustInstantiate(context.Background(), r)
		return r
	})
	compilers sync.Map // by Method
)

// compiled takes some seconds, once for each method.
func (m Method) compiled() (wazero.CompiledModule, error) {
	compile, _ := compilers.LoadOrStore(m, sync.OnceValues(func() (wazero.CompiledModule, error) {
		module, err := m.program()
		if err == nil {
			module, err = sandbox.ForWazero(module)
		}
		if err != nil {
			return nil, err
		}
		return engine().CompileModule(experimental.WithCompilationWorkers(context.Background(), runtime.GOMAXPROCS(0)), module)
	}))
	return compile.(func() (wazero.CompiledModule, error))()
}

// run runs the method's program to its end, with two of our folders as its givenFolder and scratchFolder.
func (m Method) run(ctx context.Context, given, scratch string, args []string, stdin io.Reader, stdout io.Writer) error {
	code, err := m.compiled()
	if err != nil {
		return err
	}
	ctx, release, err := sandbox.ReserveMemory(ctx)
	if err != nil {
		return err
	}
	defer release()
	var log bytes.Buffer
	folders := wazero.NewFSConfig().WithReadOnlyDirMount(given, givenFolder).WithDirMount(scratch, scratchFolder)
	instance, err := engine().InstantiateModule(ctx, code, wazero.NewModuleConfig().WithName("").WithArgs(append([]string{"driver"}, args...)...).
		WithFSConfig(folders).WithEnv("TMPDIR", scratchFolder).WithEnv("GOMEMLIMIT", "2560MiB").
		WithSysNanotime().WithSysNanosleep().WithStdin(stdin).WithStdout(stdout).WithStderr(&log))
	if err == nil {
		return instance.Close(ctx)
	}
	if strings.Contains(log.String(), "out of memory") {
		return fmt.Errorf("this study of method %d takes more than 3 GiB to rebuild; use release %s for it", m.Number, m.Release)
	}
	cause, _, _ := strings.Cut(log.String(), "\n")
	return fmt.Errorf("the program of method %d stopped: %s (%w)", m.Number, cause, err)
}
