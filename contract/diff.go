package contract

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// Difference is one field in which two contracts differ. A side that lacks the field is "none".
type Difference struct {
	Field  string `json:"field"`
	First  string `json:"first"`
	Second string `json:"second"`
}

// Diff lists the fields in which two contracts differ, sorted by name. It is empty only if their hashes are equal.
func Diff(first, second *Contract) []Difference {
	a, b := first.Fields(), second.Fields()
	all := maps.Clone(a)
	maps.Copy(all, b)
	differences := []Difference{}
	for _, field := range slices.Sorted(maps.Keys(all)) {
		if a[field] != b[field] {
			differences = append(differences, Difference{field, cmp.Or(a[field], "none"), cmp.Or(b[field], "none")})
		}
	}
	return differences
}

// Fields describes the whole contract in text that is safe to print, under the job file's names.
func (c *Contract) Fields() map[string]string {
	fields := map[string]string{
		"kernel":        c.Kernel.String(),
		"args":          fmt.Sprintf("%q", c.Args),
		"seed":          strconv.Quote(c.Seed),
		"shards":        strconv.FormatUint(c.Shards, 10),
		"limits.memory": fmt.Sprintf("%d KiB", c.MemoryBytes>>10),
	}
	for _, input := range c.Inputs {
		fields["inputs."+input.Name] = fmt.Sprintf("%v (%d bytes)", input.Hash, input.Size)
		if input.Kind != Whole {
			fields["inputs."+input.Name] += " " + string(input.Kind)
		}
		if input.Template {
			fields["inputs."+input.Name] += " template"
		}
		if from := input.Source; input.Kind == Kept {
			fields["inputs."+input.Name] += fmt.Sprintf(" as %s by %d shards of %v", from.Output, from.Shards, from.Contract)
		}
	}
	for _, o := range c.Outputs {
		if o.Reduce == Files {
			fields["outputs."+o.Name] = fmt.Sprintf("files of at most %d bytes", o.MaxBytes)
			continue
		}
		reducer := string(o.Reduce)
		if o.Reduce == Top {
			reducer = fmt.Sprintf("top %d", o.Keep)
		}
		fields["outputs."+o.Name] = fmt.Sprintf("%s of rows of %d %s", reducer, o.Length, o.Type)
	}
	if c.HasWorkdir() {
		fields["workdir"] = fmt.Sprintf("with %d bytes of scratch", c.ScratchBytes)
	}
	if c.ShardClocks {
		fields["sandbox"] = "with a clock for each shard, as in version 5"
	} else if c.RevisedSandbox {
		fields["sandbox"] = "as revised in version 4"
	}
	if c.Table != nil {
		fields["table"] = fmt.Sprintf("%d rows of %q", c.Table.Rows, c.Table.Columns)
	}
	if c.MayFail > 0 {
		fields["may_fail"] = strconv.FormatUint(c.MayFail, 10)
	}
	if c.Stdout != "" {
		fields["stdout"] = c.Stdout
	}
	if len(c.OnlyShards) > 0 {
		fields["only_shards"] = fmt.Sprint(c.OnlyShards)
	}
	return fields
}
