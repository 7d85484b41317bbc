package contract

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Version 3 ends with a list of clauses, each a key and some bytes. A contract has only those that
// it needs, so a new kind of clause changes no hash, and a reader refuses one that it does not know.
const (
	maxBytesClause = "max-bytes" // of an output
	sourceClause   = "source"    // of an input
	templateClause = "template"  // of an input
	tableClause    = "table"
	workdirClause  = "workdir"
	// From version 5:
	mayFailClause    = "may-fail"
	onlyShardsClause = "only-shards"
	stdoutClause     = "stdout"
)

// clauses returns the bytes of each, by its key. It allocates nothing for a contract without any.
func (c *Contract) clauses() (all map[string]Encoder) {
	add := func(key string, e Encoder) {
		if all == nil {
			all = map[string]Encoder{}
		}
		all[key] = e
	}
	for _, input := range c.Inputs {
		if input.Source != (Source{}) {
			var e Encoder
			e.Hash(input.Source.Contract)
			e.Text(input.Source.Output)
			e.Number(input.Source.Shards)
			add(sourceClause+"/"+input.Name, e)
		}
		if input.Template {
			add(templateClause+"/"+input.Name, nil)
		}
	}
	for _, output := range c.Outputs {
		if output.MaxBytes != 0 {
			var e Encoder
			e.Number(output.MaxBytes)
			add(maxBytesClause+"/"+output.Name, e)
		}
	}
	if c.Table != nil {
		var e Encoder
		e.Number(c.Table.Rows)
		e.Number(uint64(len(c.Table.Columns)))
		for _, column := range c.Table.Columns {
			e.Text(column)
		}
		add(tableClause, e)
	}
	if c.HasWorkdir() {
		var e Encoder
		e.Number(c.ScratchBytes)
		add(workdirClause, e)
	}
	if c.MayFail > 0 {
		var e Encoder
		e.Number(c.MayFail)
		add(mayFailClause, e)
	}
	if c.Stdout != "" {
		var e Encoder
		e.Text(c.Stdout)
		add(stdoutClause, e)
	}
	if len(c.OnlyShards) > 0 {
		var e Encoder
		e.Number(uint64(len(c.OnlyShards)))
		for _, shard := range c.OnlyShards {
			e.Number(shard)
		}
		add(onlyShardsClause, e)
	}
	return all
}

func (e *Encoder) clauses(all map[string]Encoder) {
	e.Number(uint64(len(all)))
	for _, key := range slices.Sorted(maps.Keys(all)) {
		e.Text(key)
		e.Text(string(all[key]))
	}
}

// readClauses leaves it to [Decode] to notice one that is repeated, out of order or of the wrong size.
func (c *Contract) readClauses(d *Decoder) error {
	count := d.Number()
	if count > 2*(MaxInputs+MaxOutputs) {
		return fmt.Errorf("the contract claims %d clauses", count)
	}
	for ; count > 0; count-- {
		key, value := d.Text(), Decoder{Rest: []byte(d.Text())}
		if !d.Short && !c.readClause(key, &value) {
			return fmt.Errorf("the contract has the clause %.240q, which this release does not know", key)
		}
	}
	return nil
}

func (c *Contract) readClause(key string, d *Decoder) (known bool) {
	kind, subject, _ := strings.Cut(key, "/")
	input, output := slices.IndexFunc(c.Inputs, func(input Input) bool { return input.Name == subject }), c.OutputIndex(subject)
	switch {
	case kind == sourceClause && input >= 0:
		c.Inputs[input].Source = Source{Contract: d.Hash(), Output: d.Text(), Shards: d.Number()}
	case kind == templateClause && input >= 0:
		c.Inputs[input].Template = true
	case kind == maxBytesClause && output >= 0:
		c.Outputs[output].MaxBytes = d.Number()
	case key == workdirClause:
		c.ScratchBytes = d.Number()
	case key == mayFailClause:
		c.MayFail = d.Number()
	case key == stdoutClause:
		c.Stdout = d.Text()
	case key == onlyShardsClause:
		for n := d.Number(); n > 0 && !d.Short; n-- {
			c.OnlyShards = append(c.OnlyShards, d.Number())
		}
	case key == tableClause:
		c.Table = &Table{Rows: d.Number()}
		for n := d.Number(); n > 0 && !d.Short; n-- {
			c.Table.Columns = append(c.Table.Columns, d.Text())
		}
	default:
		return false
	}
	return true
}
