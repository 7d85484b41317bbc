//go:build !cgo

package sandboxbench

func plainWasmtime(bool) func(workload, string) (runner, func(), error) {
	return func(workload, string) (runner, func(), error) { return nil, nil, errUnavailable }
}
