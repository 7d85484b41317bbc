// Package method1 rebuilds the study exports of release 0.3.0.
//
// It runs that release's own package proof, built for WebAssembly. So today's packages hold
// no rule of method 1, and no new Go or library can change a byte of what it gives. The test
// builds the program again from the repository's history and the files in testdata.
// journal/frozen-method.md compares other ways.
package method1

import (
	"bytes"
	"context"
	_ "embed" // for the program
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/experimental"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"

	"github.com/tidepool-compute/tidepool/sandbox"
)

//go:embed method1.wasm.zst
var packedProgram []byte

// The folders that the program sees.
const exportFolder, scratchFolder = "/export", "/scratch"

// Verdict is what the program found. Either Link and Problem are set, or the rest.
type Verdict struct {
	Link, Problem string
	Results       []byte // as JSON
	RawFiles      int
	Figures       []string
	Jobs          string // the folder that holds LABEL.zip for each job
}

// A message is from the program, which sends any number of queries and then its verdict.
type message struct {
	Database, Query string
	Verdict         Verdict
}

type program struct {
	runtime wazero.Runtime
	code    wazero.CompiledModule
}

func unpackProgram() ([]byte, error) {
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(packedProgram, nil)
}

var compiled = sync.OnceValues(func() (p program, err error) {
	module, err := unpackProgram()
	if err != nil {
		return p, err
	}
	ctx := experimental.WithCompilationWorkers(context.Background(), runtime.GOMAXPROCS(0))
	p.runtime = wazero.NewRuntime(ctx)
	wasi_snapshot_preview1.MustInstantiate(ctx, p.runtime)
	p.code, err = p.runtime.CompileModule(ctx, module)
	return p, err
})

// Rebuild checks every link of the export at path, but runs no shard and pins no key. It
// writes in the folder scratch. If ctx ends first, the program stops at its next message.
func Rebuild(ctx context.Context, path, scratch string) (Verdict, error) {
	p, err := compiled()
	if err != nil {
		return Verdict{}, err
	}
	input, toProgram := io.Pipe()
	fromProgram, output := io.Pipe()
	defer toProgram.Close()
	defer fromProgram.Close()
	defer context.AfterFunc(ctx, func() { output.CloseWithError(ctx.Err()) })()

	folders := wazero.NewFSConfig().WithReadOnlyDirMount(filepath.Dir(path), exportFolder).WithDirMount(scratch, scratchFolder)
	config := wazero.NewModuleConfig().WithName("").WithArgs("method1", exportFolder+"/"+filepath.Base(path)).
		WithFSConfig(folders).WithEnv("TMPDIR", scratchFolder).WithEnv("GOMEMLIMIT", "2560MiB").
		WithSysNanotime().WithSysNanosleep().WithStdin(input).WithStdout(output)
	go func() { output.CloseWithError(p.run(ctx, config)) }()

	messages, answers := gob.NewDecoder(fromProgram), gob.NewEncoder(toProgram)
	for {
		var m message
		if err := messages.Decode(&m); err != nil {
			return Verdict{}, err
		}
		if m.Query == "" {
			m.Verdict.Jobs = onHost(scratch, m.Verdict.Jobs)
			return m.Verdict, nil
		}
		if err := serveQuery(ctx, answers, scratch, m.Database, m.Query); err != nil {
			return Verdict{}, err
		}
	}
}

// onHost turns a path within the program's scratchFolder into ours.
func onHost(scratch, path string) string {
	return filepath.Join(scratch, strings.TrimPrefix(path, scratchFolder))
}

func (p program) run(ctx context.Context, config wazero.ModuleConfig) error {
	ctx, release, err := sandbox.ReserveMemory(ctx)
	if err != nil {
		return err
	}
	defer release()
	var log bytes.Buffer
	instance, err := p.runtime.InstantiateModule(ctx, p.code, config.WithStderr(&log))
	if err == nil {
		return instance.Close(ctx)
	}
	if strings.Contains(log.String(), "out of memory") {
		return errors.New("this study of method 1 takes more than 3 GiB to rebuild; verify it with release 0.3.0")
	}
	cause, _, _ := strings.Cut(log.String(), "\n")
	return fmt.Errorf("the program of method 1 stopped: %s (%w)", cause, err)
}
