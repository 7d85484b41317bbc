package engine

import (
	"cmp"
	"context"
	"runtime"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"github.com/tidepool-compute/tidepool/sandbox/internal/linear"
	"github.com/tidepool-compute/tidepool/sandbox/internal/rewrite"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// A Host answers a trusted program's call of an import, or stops the program.
type Host = func(function string, memory []byte, args []uint64) (result uint32, stop error)

// Trusted runs a program of our own, which has no guards.
type Trusted func(Host) error

type hostKey struct{}

// CompileNarrow compiles a trusted program, which it changes, for wazero and a memory of up to 4 GiB.
func CompileNarrow(m *wasm.Module) (Trusted, error) {
	ctx := context.Background()
	r, builders := wazero.NewRuntime(ctx), map[string]wazero.HostModuleBuilder{}
	for _, i := range m.Imports {
		if builders[i.Module] == nil {
			builders[i.Module] = r.NewHostModuleBuilder(i.Module)
		}
		s := m.Types[i.Type]
		builders[i.Module].NewFunctionBuilder().WithGoModuleFunction(narrowImport(i.Name, s), valueTypes(s.Params), valueTypes(s.Results)).Export(i.Name)
	}
	for _, builder := range builders {
		if _, err := builder.Instantiate(ctx); err != nil {
			return nil, err
		}
	}
	if err := rewrite.Straighten(m); err != nil {
		return nil, err
	}
	if err := rewrite.ForWazero(m, runtime.GOARCH); err != nil {
		return nil, err
	}
	code, err := r.CompileModule(experimental.WithCompilationWorkers(ctx, runtime.GOMAXPROCS(0)), m.Encode())
	return func(host Host) error {
		memory, err := linear.Reserve(4 << 30) // wazero's own would grow by copying
		if err != nil {
			return err
		}
		defer memory.Release()
		var stop error
		ctx := context.WithValue(Lend(ctx, memory, 4<<30/wasm.PageBytes), hostKey{}, func(function string, memory []byte, args []uint64) (result uint32, _ error) {
			if result, stop = host(function, memory, args); stop != nil {
				panic(stop) // which is how wazero is stopped
			}
			return result, nil
		})
		instance, err := r.InstantiateModule(ctx, code, wazero.NewModuleConfig().WithName(""))
		if err != nil {
			return cmp.Or(stop, err)
		}
		return instance.Close(ctx)
	}, err
}

func narrowImport(name string, s wasm.Signature) api.GoModuleFunc {
	return func(ctx context.Context, instance api.Module, stack []uint64) {
		for i, t := range s.Params {
			if t == wasm.I32 {
				stack[i] = uint64(uint32(stack[i]))
			}
		}
		memory, _ := instance.Memory().Read(0, instance.Memory().Size())
		if result, _ := ctx.Value(hostKey{}).(Host)(name, memory, stack[:len(s.Params)]); len(s.Results) > 0 {
			stack[0] = uint64(result)
		}
	}
}
