package sheet

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
)

// Compare returns a row for each variant of a sweep: its parameters, how far it has come, and its values.
// Those are of the outputs that have one row, with means and quantiles in place of what they are read from.
func Compare(variants []client.Variant, outputs []contract.Output, quantiles []float64) Sheet {
	var s Sheet
	values := make([][]string, len(variants))
	for i, v := range variants {
		if header, row := summarise(v.Job, outputs, quantiles); len(row) >= len(s.Header) {
			s.Header, values[i] = header, row
		}
	}
	for _, row := range values {
		if len(row) < len(s.Header) {
			row = make([]string, len(s.Header))
		}
		s.Rows = append(s.Rows, row)
	}
	return s.framed(variants)
}

// Stack returns the rows of one output, of every variant in turn.
func Stack(variants []client.Variant, name string) Sheet {
	var s Sheet
	var owners []client.Variant
	for _, v := range variants {
		if table, ok := v.Outputs[name]; ok {
			part := Of(name, table, v.Columns[name])
			if len(part.Header) > len(s.Header) {
				s.Header = part.Header
			}
			s.Rows, owners = append(s.Rows, part.Rows...), append(owners, slices.Repeat([]client.Variant{v}, len(part.Rows))...)
		}
	}
	return s.framed(owners)
}

// framed says on each row which variant it is of, and how far it can be trusted, since it will be read away from the pool.
func (s Sheet) framed(variants []client.Variant) Sheet {
	var parameters []string
	if len(variants) > 0 {
		parameters = slices.Sorted(maps.Keys(variants[0].Parameters))
	}
	before, after := slices.Concat([]string{"variant"}, parameters, []string{"state", "shards"}), []string{"job", "result_hash"}
	someFailed := slices.ContainsFunc(variants, func(v client.Variant) bool { return len(v.FailedShards) > 0 })
	if someFailed {
		before = append(before, "failed_shards")
	}
	s.Header = slices.Concat(before, distinct(s.Header, slices.Concat(before, after)), after)
	for i, v := range variants {
		row, state, shards, hash := []string{strconv.Itoa(v.Number)}, string(v.State), v.ProvisionalShards, ""
		for _, name := range parameters {
			row = append(row, v.Parameters[name])
		}
		if v.State == client.Sealed || v.State == client.Screened {
			shards = v.Shards
		}
		if v.State == client.Sealed {
			hash = v.ResultHash.String()
		}
		if v.Dispute != nil {
			state = "disputed"
		}
		if row = append(row, state, fmt.Sprint(shards)); someFailed {
			row = append(row, strconv.Itoa(len(v.FailedShards)))
		}
		s.Rows[i] = slices.Concat(row, s.Rows[i], []string{v.ID, hash})
	}
	return s
}

// distinct puts "output." before each heading that is taken, since scripts find a column by its name.
func distinct(headings, others []string) (renamed []string) {
	taken := map[string]bool{}
	for _, other := range others {
		taken[other] = true
	}
	for _, heading := range headings {
		for taken[heading] {
			heading = "output." + heading
		}
		taken[heading], renamed = true, append(renamed, heading)
	}
	return renamed
}

func summarise(job client.Job, outputs []contract.Output, quantiles []float64) (header, row []string) {
	for _, o := range outputs {
		table, columns := job.Outputs[o.Name], job.Columns[o.Name]
		if !o.Reduce.OneRow() || table.Rows() != 1 {
			continue
		}
		title := func(stem string, column, of int) string {
			if of == 1 && len(columns) == 0 {
				return stem
			}
			return stem + "." + columnName(columns, column)
		}
		stem := o.Name[:max(strings.LastIndex(o.Name, "."), 0)]
		if means := Means(o.Name, table); means != nil {
			for i, m := range means {
				name := title(stem, i, len(means))
				header, row = append(header, name+".mean", name+".error"), append(row, numbers(m.Mean, m.Error)...)
			}
		} else if h := ReadHistogram(o.Name, table); h != nil {
			for _, share := range quantiles {
				header, row = append(header, fmt.Sprint(stem, ".q", share)), append(row, numbers(h.Quantile(share))...)
			}
		} else {
			for column := range table.Length() {
				header, row = append(header, title(o.Name, column, table.Length())), append(row, table.Text(0, column))
			}
		}
	}
	return header, row
}
