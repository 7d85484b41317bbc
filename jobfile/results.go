package jobfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/syspath"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Result names an earlier job's result, whose outputs a kernel can read as /in/NAME/OUTPUT. Every way of naming it gives the same contract.
type Result struct {
	// Job is its id on a pool, from which it is fetched.
	Job string

	// Or it has this Hash, and Export is the path of an export that has it. With an Output, the hash may be left out.
	Hash   contract.Hash
	Export string

	// Or the caller has its Contract and its Root. With a Job too, they need not be fetched.
	Contract *contract.Contract
	Root     *reduce.Value

	// Output, if set, makes the input the files that this output kept instead, as /in/NAME/SHARD.
	Output string
	// Files, if set, is a folder that has them as OUTPUT/SHARD, for runs on this machine.
	Files string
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

// CheckSource refuses to let a job read a result that lacks some shards, unless it allows for failures itself.
// Otherwise its own result would look whole.
func CheckSource(reader *contract.Contract, source *reduce.Value) error {
	if failed := source.FailedShards(); len(failed) > 0 && reader.MayFail == 0 {
		return fmt.Errorf("that job lacks %s, which failed: to read it all the same, give this job may_fail too", reduce.NameShards(failed))
	}
	return nil
}

// resultContent returns a result's outputs or files, and notes where they came from.
func (j *Job) resultContent(input string, r Result, s Spec) (_ *inputs.Content, err error) {
	var export *bundle.Export
	switch {
	case r.Root != nil:
	case r.Job != "" && s.Fetch == nil:
		return nil, fmt.Errorf("it is job %s, so this file must be loaded through a pool's client", r.Job)
	case r.Job != "":
		if r.Contract, r.Root, err = s.Fetch(r.Job); err != nil {
			return nil, err
		}
	default:
		if export, err = bundle.Open(r.Export, nil); err != nil {
			return nil, err
		}
		defer export.Close()
		if export.Seal.Result != r.Hash && (r.Output == "" || r.Hash != contract.Hash{}) {
			return nil, fmt.Errorf("%q has the result %v, not %v", r.Export, export.Seal.Result, r.Hash)
		}
		r.Contract, r.Root, j.SealedAs[input] = export.Contract, export.Root, export.Seal.Job
	}
	if err := CheckSource(j.Contract, r.Root); err != nil {
		return nil, err
	}
	if r.Job != "" {
		j.Sources = append(j.Sources, Source{r.Job, contract.HashOf(r.Root.Encode())})
	} else {
		j.InputResults[input] = Result{Hash: reduce.ResultHash(r.Contract, r.Root), Export: r.Export, Output: r.Output, Files: r.Files}
	}
	if r.Output != "" {
		return keptContent(r, export, s.FetchKept)
	}
	if !slices.ContainsFunc(r.Contract.Outputs, func(o contract.Output) bool { return o.Reduce != contract.Files }) {
		return nil, fmt.Errorf("that job keeps only files: name those to read, as in output = %q", r.Contract.Outputs[0].Name)
	}
	return bundle.ResultFolder(r.Contract, r.Root)
}

func readResult(t table, jobFile string) Result {
	r := Result{Output: t.text("output")}
	if t.values["output"] == "" {
		t.refuse("output", "the name of an output")
	}
	if t.values["files"] != nil {
		t.require("output")
		r.Files = syspath.Beside(jobFile, t.text("files"))
	}
	if t.values["job"] != nil {
		t.allow("job", "output", "files")
		r.Job, _ = t.values["job"].(string)
		if r.Job = strings.ToLower(strings.TrimSpace(r.Job)); !jobID.MatchString(r.Job) {
			t.refuse("job", "a job's id, which is 16 hex digits in quotes")
		}
		return r
	}
	t.allow("result", "export", "output", "files")
	if r.Output == "" {
		t.require("result")
	}
	t.require("export")
	var err error
	if r.Hash, err = contract.ParseHash(t.text("result")); err != nil {
		t.refuse("result", "a result hash of 64 lower-case hex digits")
	}
	r.Export = syspath.Beside(jobFile, t.text("export"))
	return r
}
