//go:build !cgo

package sandboxbench

func plainWasmtime(bool) func(Workload, string) (runner, func(), error) {
	return func(Workload, string) (runner, func(), error) { return nil, nil, errUnavailable }
}
