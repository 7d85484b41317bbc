package flood

import _ "embed" // for the kernel

//go:generate go test -run TestKernelMatchesItsSource -update

// Kernel is ./kernel, built for WebAssembly. It is committed, so that every
// build of Tidepool, by any version of Go, gives a study the same hashes.
//
//go:embed kernel.wasm
var Kernel []byte
