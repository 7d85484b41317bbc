package kernels

import (
	_ "embed"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
)

//go:generate clang-19 --target=wasm32-wasi -Xclang -O2 -nostdlib -fno-builtin -Wl,-z,stack-size=8192,--stack-first,--strip-all -o files.wasm src/files.c

//go:embed files.wasm
var filesKernel []byte

var admittedFiles = admitOnce(filesKernel)

// FileOutput is the name of the file that each shard writes, in a job that has FileBytes.
const FileOutput = "file"

func (j Job) usesFiles() bool { return j.FileBytes > 0 || j.FilesOf != "" }

func (j Job) addFiles(c *contract.Contract) {
	c.Args = []string{strconv.Itoa(j.FileBytes)}
	if j.FileBytes > 0 && !j.Unkept {
		c.Outputs = append([]contract.Output{{Name: FileOutput, Reduce: contract.Files, MaxBytes: contract.DefaultFileBytes}}, c.Outputs...)
	}
}
