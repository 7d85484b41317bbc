//go:build cgo

package sandboxbench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/bytecodealliance/wasmtime-go/v48"
)

// plainWasmtime runs the kernel as submitted, with wasmtime's defaults and its own WASI.
func plainWasmtime(nanMode bool) func(workload, string) (runner, func(), error) {
	return func(w workload, dir string) (runner, func(), error) {
		config := wasmtime.NewConfig()
		config.SetCraneliftNanCanonicalization(nanMode)
		p := plain{workload: w, engine: wasmtime.NewEngineWithConfig(config), dir: dir}
		p.linker = wasmtime.NewLinker(p.engine)
		var err error
		p.module, err = wasmtime.NewModule(p.engine, w.Submitted)
		err = errors.Join(err, p.linker.DefineWasi(), os.MkdirAll(p.path("in"), 0o755), os.MkdirAll(p.path("out"), 0o755))
		for name, data := range w.Inputs {
			err = errors.Join(err, os.WriteFile(p.path("in", name), data, 0o644))
		}
		return p.run, p.engine.Close, err
	}
}

type plain struct {
	workload
	engine *wasmtime.Engine
	linker *wasmtime.Linker
	module *wasmtime.Module
	dir    string
}

func (p plain) path(names ...string) string { return filepath.Join(p.dir, filepath.Join(names...)) }

func (p plain) run(ctx context.Context) ([][]byte, error) {
	store := wasmtime.NewStore(p.engine)
	defer store.Close()
	if err := errors.Join(ctx.Err(), p.setWASI(store)); err != nil {
		return nil, err
	}
	instance, err := p.linker.Instantiate(store, p.module)
	if err != nil {
		return nil, err
	}
	if _, err := instance.GetFunc(store, "_start").Call(store); err != nil && !exitedWell(err) {
		return nil, err
	}
	outputs := make([][]byte, len(p.Contract.Outputs))
	for i, output := range p.Contract.Outputs {
		if outputs[i], err = os.ReadFile(p.path("out", output.Name)); err != nil {
			return nil, err
		}
	}
	return outputs, nil
}

func (p plain) setWASI(store *wasmtime.Store) error {
	wasi := wasmtime.NewWasiConfig()
	wasi.SetArgv(append([]string{"kernel"}, p.Contract.Args...))
	wasi.SetEnv([]string{"TIDEPOOL_SHARD", "TIDEPOOL_JOB_SEED", "TIDEPOOL_SEED"},
		[]string{"0", fmt.Sprintf("%x", p.Contract.JobSeed()), fmt.Sprintf("%x", p.Contract.ShardSeed(0))})
	err := errors.Join(
		wasi.PreopenDir(p.path("in"), "/in", false),
		wasi.PreopenDir(p.path("out"), "/out", true))
	store.SetWasi(wasi)
	return err
}

func exitedWell(err error) bool {
	if exit, ok := errors.AsType[*wasmtime.Error](err); ok {
		code, exited := exit.ExitStatus()
		return exited && code == 0
	}
	return false
}
