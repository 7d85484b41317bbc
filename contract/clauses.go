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
)

// clauses returns the bytes of each, by its key. It allocates nothing for a contract without any.
func (c *Contract) clauses() (all map[string]Encoder) {
	add := func(kind, subject string, e Encoder) {
		if all == nil {
			all = map[string]Encoder{}
		}
		all[kind+"/"+subject] = e
	}
	for _, input := range c.Inputs {
		if input.Source != (Source{}) {
			var e Encoder
			e.Hash(input.Source.Contract)
			e.Text(input.Source.Output)
			e.Number(input.Source.Shards)
			add(sourceClause, input.Name, e)
		}
	}
	for _, output := range c.Outputs {
		if output.MaxBytes != 0 {
			var e Encoder
			e.Number(output.MaxBytes)
			add(maxBytesClause, output.Name, e)
		}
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
	if count > MaxInputs+MaxOutputs {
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
	switch kind, subject, _ := strings.Cut(key, "/"); kind {
	case sourceClause:
		i := slices.IndexFunc(c.Inputs, func(input Input) bool { return input.Name == subject })
		if known = i >= 0; known {
			c.Inputs[i].Source = Source{Contract: d.Hash(), Output: d.Text(), Shards: d.Number()}
		}
	case maxBytesClause:
		i := c.OutputIndex(subject)
		if known = i >= 0; known {
			c.Outputs[i].MaxBytes = d.Number()
		}
	}
	return known
}
