package frozen

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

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

var compilers sync.Map // by Method and width

// compiled takes some seconds, once for each method.
func (m Method) compiled(wide bool) (sandbox.Trusted, error) {
	compile, _ := compilers.LoadOrStore([2]any{m, wide}, sync.OnceValues(func() (sandbox.Trusted, error) {
		module, err := m.program()
		if err != nil {
			return nil, err
		}
		return sandbox.CompileTrusted(module, wide)
	}))
	return compile.(func() (sandbox.Trusted, error))()
}

// On WebAssembly, Go gives function n the address 0x1000_0000 + n<<16, which a heap of over 256 MiB also has. Package reflect
// keeps such addresses as pointers, and so a collection during a template can die of "a bad pointer in Go heap". The
// collector ignores addresses that it never had, so the heap goes on after the last function's. A test moves it past 4 GiB.
var heapStart uint64 = 0x3d00_0000

// run runs the method's program to its end, with two of our folders as its givenFolder and scratchFolder.
func (m Method) run(ctx context.Context, given, scratch string, args []string, stdin io.Reader, stdout io.Writer) error {
	var log bytes.Buffer
	s := system{
		args: append([]string{"driver"}, args...), environment: []string{"TMPDIR=" + scratchFolder, fmt.Sprint("HEAP_START=", heapStart)},
		stdin: stdin, stdout: stdout, stderr: &log, folders: [2]string{given, scratch},
	}
	defer s.close()
	start := func(wide bool) error {
		program, err := m.compiled(wide)
		if err != nil {
			return err
		}
		return program(s.host(ctx))
	}
	err := start(true)
	if s.started.IsZero() { // this build lacks the engine for a wide memory, or this process may not reserve one
		whyNarrow := err
		s.environment = append(s.environment, "GOMEMLIMIT=2560MiB")
		if err = start(false); strings.Contains(log.String(), "out of memory") {
			return fmt.Errorf("this study of method %d takes more than 3 GiB to rebuild, which is all that it can have here (%w); "+
				"use the program for Linux or Windows, or release %s", m.Number, whyNarrow, m.Release)
		}
	}
	if errors.Is(err, exit(0)) {
		return nil
	}
	cause, _, _ := strings.Cut(log.String(), "\n")
	return fmt.Errorf("the program of method %d stopped: %s (%w)", m.Number, cause, err)
}
