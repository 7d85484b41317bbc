package client

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

// WriteCSV writes a line for each job. Names and labels stay text in a spreadsheet.
func (p JobPage) WriteCSV(w io.Writer) error {
	rows := [][]string{{"job", "name", "labels", "analyst", "state", "disputed", "shards", "done", "runs", "submitted", "contract_hash", "result_hash", "kind", "set"}}
	for _, j := range p.Jobs {
		rows = append(rows, []string{
			j.ID, TextCell(j.Name), TextCell(strings.Join(j.Labels, ", ")), j.Analyst, string(j.State), strconv.FormatBool(j.Dispute != nil),
			fmt.Sprint(j.Shards), fmt.Sprint(j.Progress()), fmt.Sprint(j.Runs), j.Submitted.Format(time.RFC3339), hashCell(j.ContractHash), hashCell(j.ResultHash),
			j.Noun(), j.Set,
		})
	}
	return csv.NewWriter(w).WriteAll(rows)
}

func hashCell(hash contract.Hash) string {
	if hash == (contract.Hash{}) {
		return ""
	}
	return hash.String()
}

// formulaStart finds where a spreadsheet could begin a formula: at the start of
// a cell, and after a semicolon, at which some locales split the line instead.
var formulaStart = regexp.MustCompile(`(^|;)([\s"]*[-=+@＝＋－＠])`)

// TextCell returns someone's text as a CSV cell that no spreadsheet will run.
func TextCell(text string) string { return formulaStart.ReplaceAllString(text, "$1'$2") }

// WriteCSV writes the job's outputs with one value a line, under the header
// output,row,column,value. Rows and columns count from 0. Outputs of any shape
// then fit one table, and no line is too wide for a spreadsheet. No cell can
// be a formula, since an output's name starts with a letter, a digit or _.
// Failed shards come first, as the rows of [reduce.FailedShardsTable].
func (j Job) WriteCSV(w io.Writer) error {
	out := csv.NewWriter(w)
	// The writer keeps its first error, for Error below.
	_ = out.Write([]string{"output", "row", "column", "value"})
	for row, shard := range j.FailedShards {
		_ = out.Write([]string{reduce.FailedShardsTable, strconv.Itoa(row), "0", strconv.FormatUint(shard, 10)})
	}
	for _, name := range slices.Sorted(maps.Keys(j.Outputs)) {
		table := j.Outputs[name]
		for row := range table.Rows() {
			for column := range table.Length() {
				if err := out.Write([]string{name, strconv.Itoa(row), strconv.Itoa(column), table.Text(row, column)}); err != nil {
					return err
				}
			}
		}
	}
	out.Flush()
	return out.Error()
}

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
	_, headErr := fmt.Fprintf(w, `%s,"outputs":`, rest[:len(rest)-len("}")])
	outputsErr := outputs.WriteJSON(w)
	_, err = io.WriteString(w, "}\n")
	return cmp.Or(headErr, outputsErr, err)
}
