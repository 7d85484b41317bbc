package api

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// outline returns the submission's contract, without its kernel and its inputs' sizes. A kept input has only its name.
func outline(submission client.Submission) (*contract.Contract, error) {
	switch {
	case submission.Kernel == contract.Hash{}:
		return nil, invalid("kernel is missing")
	case submission.Seed == nil:
		return nil, invalid("seed is missing")
	}
	memory, ok := jobfile.ParseMemory(string(submission.Limits.Memory))
	if !ok && submission.Limits.Memory != "" {
		return nil, invalid("limits.memory must be %s", jobfile.MemoryForm)
	}
	spec := jobfile.Spec{Args: submission.Args, Seed: string(*submission.Seed), Shards: submission.Shards, MemoryBytes: memory, Workdir: submission.Workdir}
	spec.MayFail, spec.Stdout, spec.OnlyShards = submission.MayFail, submission.Stdout, submission.OnlyShards
	if spec.ScratchBytes, ok = jobfile.ParseScratch(string(submission.Limits.Scratch)); !ok && submission.Limits.Scratch != "" {
		return nil, invalid("limits.scratch must be %s", jobfile.ScratchForm)
	} else if ok && !spec.Workdir {
		return nil, invalidIf(jobfile.ErrScratchNeedsWorkdir)
	}
	for name, o := range submission.Outputs {
		maxBytes, ok := jobfile.ParseFileSize(string(o.MaxSize))
		if !ok && o.MaxSize != "" {
			return nil, invalid("the max_size of output %.220q must be %s", name, jobfile.FileSizeForm)
		}
		spec.Outputs = append(spec.Outputs, contract.Output{Name: name, Type: o.Type, Length: o.Length, Reduce: o.Reduce, Keep: o.Keep, MaxBytes: maxBytes})
	}
	terms := spec.Outline()
	for _, name := range slices.Sorted(maps.Keys(submission.Inputs)) {
		terms.Inputs = append(terms.Inputs, contract.Input{Name: name, Hash: submission.Inputs[name], Kind: submission.InputKinds[name]})
	}
	for name := range submission.KeptInputs {
		terms.Inputs = append(terms.Inputs, contract.Input{Name: name})
	}
	slices.SortFunc(terms.Inputs, func(a, b contract.Input) int { return cmp.Compare(a.Name, b.Name) })
	for _, name := range slices.Sorted(maps.Keys(submission.InputKinds)) {
		if _, ok := submission.Inputs[name]; !ok {
			return nil, invalid("input_kinds has %.220q, but inputs does not", name)
		}
	}
	for _, name := range submission.Templates {
		i := slices.IndexFunc(terms.Inputs, func(input contract.Input) bool { return input.Name == name })
		if i < 0 {
			return nil, invalid("templates has %.220q, but inputs does not", name)
		}
		terms.Inputs[i].Template = true
	}
	terms.Table, terms.RevisedSandbox = submission.Table, submission.RevisedSandbox
	if submission.ShardClocks || terms.NeedsVersion5() {
		terms.UseShardClocks()
	}
	return terms, invalidIf(terms.Validate())
}

func orderFor(submission client.Submission) (*schema.Order, error) {
	assurance, badAssurance := parseAssurance(submission.Assurance)
	timeoutMs, badTimeout := parseTimeout(cmp.Or(submission.Timeout, jobfile.DefaultTimeout.String()))
	return &schema.Order{
		Key: submission.Key, SubmittedKernel: submission.Kernel[:], Assurance: assurance, TimeoutMs: timeoutMs,
		Group: submission.Group, Vouched: submission.Vouched, MaxBlock: submission.MaxBlock, Abreast: submission.Abreast,
	}, cmp.Or(badAssurance, badTimeout, checkGroupName(submission.Group))
}

func parseTimeout(text string) (ms uint64, err error) {
	timeout, ok := jobfile.ParseTimeout(text)
	if !ok {
		return 0, invalid("timeout must be %s", jobfile.TimeoutForm)
	}
	return uint64(max(timeout.Milliseconds(), 1)), nil
}

func parseAssurance(name string) (schema.Assurance, error) {
	for number := range schema.Assurance_name {
		if assurance := schema.Assurance(number); coordinator.AssuranceName(assurance) == cmp.Or(name, jobfile.DefaultAssurance) {
			return assurance, nil
		}
	}
	return 0, invalid(`assurance is %.40q, but must be "screening", "paired", "standard" or "strict"`, name)
}

// columnsFor returns the names that a submission gives its outputs' columns.
func columnsFor(submission client.Submission, terms *contract.Contract) (columns []*schema.Columns, err error) {
	names := map[string][]string{}
	for name, output := range submission.Outputs {
		if len(output.Columns) > 0 {
			names[name] = output.Columns
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		columns = append(columns, &schema.Columns{Output: name, Names: names[name]})
	}
	return columns, invalidIf(jobfile.CheckColumns(terms, names))
}

func viewColumns(settings *schema.Settings) map[string][]string {
	names := map[string][]string{}
	for _, columns := range settings.Columns {
		names[columns.Output] = columns.Names
	}
	return names
}
