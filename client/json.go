package client

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
)

// WriteJSON writes the job as [json.Encoder] would, but with its outputs last, and never holds their text in memory.
func (j Job) WriteJSON(w io.Writer) error {
	outputs := j.Outputs
	if len(outputs) == 0 {
		return json.NewEncoder(w).Encode(j)
	}
	j.Outputs = nil
	rest, err := json.Marshal(j)
	if err != nil {
		return err
	}
	before := string(rest[:len(rest)-len("}")]) + `,"outputs":{`
	for _, name := range slices.Sorted(maps.Keys(outputs)) {
		quoted, _ := json.Marshal(name) // any text can be
		if _, err := fmt.Fprintf(w, "%s%s:", before, quoted); err != nil {
			return err
		}
		if err := outputs[name].WriteJSON(w); err != nil {
			return err
		}
		before = ","
	}
	_, err = io.WriteString(w, "}}\n")
	return err
}
