package jobfile

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Result names an earlier job's result, whose outputs a kernel can read as /in/NAME/OUTPUT. Either way of naming it gives the same contract.
type Result struct {
	// Job is its id on a pool, from which it is fetched.
	Job string

	// Otherwise it has this Hash, and Export is the path of an export that has it.
	Hash   contract.Hash
	Export string
}

// Fetch returns the contract and the outputs of a pool's job.
type Fetch func(job string) (*contract.Contract, *reduce.Value, error)

// remembering fetches each job once, so that all variants of a sweep read the same outputs.
func (f Fetch) remembering() Fetch {
	if f == nil {
		return nil
	}
	terms, roots := map[string]*contract.Contract{}, map[string]*reduce.Value{}
	return func(job string) (_ *contract.Contract, _ *reduce.Value, err error) {
		if roots[job] == nil {
			terms[job], roots[job], err = f(job)
		}
		return terms[job], roots[job], err
	}
}

// A Source is an earlier job on a pool, whose outputs went into a new one's inputs.
type Source struct {
	Job string `json:"job"`
	// OutputsHash is that of the outputs that were read. Without it the source must be sealed.
	OutputsHash contract.Hash `json:"outputs_hash,omitzero"`
}

var jobID = regexp.MustCompile(`^[0-9a-f]{16}$`)

// resultContent returns a result's outputs, and notes where they came from.
func (j *Job) resultContent(input string, r Result, fetch Fetch) (*inputs.Content, error) {
	if r.Job == "" {
		return j.exportContent(input, r)
	}
	if fetch == nil {
		return nil, fmt.Errorf("it is job %s, so this file must be loaded through a pool's client", r.Job)
	}
	terms, root, err := fetch(r.Job)
	if err != nil {
		return nil, err
	}
	j.Sources = append(j.Sources, Source{r.Job, contract.HashOf(root.Encode())})
	return bundle.ResultFolder(terms, root)
}

func (j *Job) exportContent(input string, r Result) (*inputs.Content, error) {
	export, err := bundle.Open(r.Export, nil)
	if err != nil {
		return nil, err
	}
	defer export.Close()
	if export.Seal.Result != r.Hash {
		return nil, fmt.Errorf("%q has the result %v, not %v", r.Export, export.Seal.Result, r.Hash)
	}
	j.SealedAs[input] = export.Seal.Job
	return bundle.ResultFolder(export.Contract, export.Root)
}

func readResult(t table, dir string) Result {
	if t.values["job"] != nil {
		t.allow("job")
		id, _ := t.values["job"].(string)
		if id = strings.ToLower(strings.TrimSpace(id)); !jobID.MatchString(id) {
			t.refuse("job", "a job's id, which is 16 hex digits in quotes")
		}
		return Result{Job: id}
	}
	t.allow("result", "export")
	t.require("result", "export")
	hash, err := contract.ParseHash(t.text("result"))
	if err != nil {
		t.refuse("result", "a result hash of 64 lower-case hex digits")
	}
	return Result{Hash: hash, Export: resolve(dir, t.text("export"))}
}
