package kit_test

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
)

var withNumpy = flag.Bool("numpy", false, "build Python with numpy, which takes about ten minutes, and compare it with Debian's python3-numpy")

func TestNumpyAgreesWithDebians(t *testing.T) {
	if !*withNumpy {
		t.Skip("this needs -numpy")
	}
	built, script := libraries(t, "numpy"), must(filepath.Abs("testdata/arrays.py"))
	native := exec.Command("/usr/bin/python3", script)
	native.Dir = t.TempDir()
	want := string(must(native.Output()))
	got, err := logOfJob(t, fmt.Sprintf("kernel = %q\nargs = ['/in/model.py']\nworkdir = true\ninputs = {lib = %q, 'model.py' = %q}",
		filepath.Join(built, "python.wasm"), filepath.Join(built, "lib"), script))
	checkSameLog(t, got, want, err)
}
