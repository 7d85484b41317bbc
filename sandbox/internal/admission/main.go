// Admission is the rewriting of a kernel as a program of its own, for replayers in other languages.
// It reads a kernel from standard input, and writes the admitted one. It exits with 1 if there is none.
//
// Every release admits a kernel to the same bytes, so the committed build never needs to be made again.
package main

//go:generate env GOOS=wasip1 GOARCH=wasm go build -trimpath -buildvcs=false -ldflags=-s -o ../../../replayer/admission.wasm

import (
	"io"
	"os"

	"github.com/tidepool-compute/tidepool/sandbox/internal/rewrite"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

func main() {
	submitted, err := io.ReadAll(os.Stdin)
	if err != nil {
		panic(err)
	}
	module, err := wasm.Decode(submitted)
	if err != nil || rewrite.Admit(module, rewrite.WhereVisible) != nil {
		os.Exit(1)
	}
	if _, err := os.Stdout.Write(module.Encode()); err != nil {
		panic(err)
	}
}
