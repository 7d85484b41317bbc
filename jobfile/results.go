package jobfile

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
)

// Result names an earlier job's result, whose outputs a kernel can read as /in/NAME/OUTPUT.
type Result struct {
	Hash contract.Hash
	// Export is the path of an export that has it.
	Export string
}

// content returns the outputs, and the job that sealed them.
func (r Result) content() (content *inputs.Content, job string, err error) {
	export, err := bundle.Open(r.Export, nil)
	if err != nil {
		return nil, "", err
	}
	defer export.Close()
	if export.Seal.Result != r.Hash {
		return nil, "", fmt.Errorf("%q has the result %v, not %v", r.Export, export.Seal.Result, r.Hash)
	}
	content, err = bundle.ResultFolder(export.Contract, export.Root)
	return content, export.Seal.Job, err
}

func readResult(t table, dir string) Result {
	t.allow("result", "export")
	t.require("result", "export")
	hash, err := contract.ParseHash(t.text("result"))
	if err != nil {
		t.refuse("result", "a result hash of 64 lower-case hex digits")
	}
	return Result{hash, resolve(dir, t.text("export"))}
}
