//go:build cgo

package sandbox

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

var emulate = flag.Bool("arm64", false, "also run the tests of bits on arm64, under qemu")

func TestArm64GivesTheSameBits(t *testing.T) {
	if !*emulate {
		t.Skip("takes a minute or more: ask for it with -arm64")
	}
	program := filepath.Join(t.TempDir(), "arm64.test")
	execute(t, []string{"GOARCH=arm64", "CGO_ENABLED=1", "CC=aarch64-linux-gnu-gcc"}, "go", "test", "-tags=long", "-c", "-o", program)
	arm := execute(t, nil, "qemu-aarch64-static", "-L", "/usr/aarch64-linux-gnu", program, "-test.v",
		"-test.run=^Test(Bits|SelfTest|Depth|Failures|NothingCarries|Timeout|ProbesEqual|GeneratedModules)", "-modules", flag.Lookup("modules").Value.String())
	t.Log(arm)

	raw := regexp.MustCompile(`raw wasmtime \w+`)
	amd := execute(t, nil, os.Args[0], "-test.v", "-test.run=^TestBitsOfEveryInstruction")
	if a, b := raw.FindString(arm), raw.FindString(amd); a == "" || b == "" || a == b {
		t.Errorf("without the rewrite, arm64 gave %q and amd64 %q: want them to differ", a, b)
	}
}
