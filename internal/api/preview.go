package api

import (
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A preview is as much of a job's outputs as a screen can show, however large they are.
const (
	previewRows    = 5
	previewColumns = 8
	previewPoints  = 160
)

type preview struct {
	ProvisionalShards uint64          `json:"provisional_shards,omitempty"`
	Outputs           []outputPreview `json:"outputs"`
}

type outputPreview struct {
	Name   string     `json:"name"`
	Rows   int        `json:"rows"`
	Length int        `json:"length"`
	Cells  [][]string `json:"cells"`
	// Columns names the cells of a row, if the job does.
	Columns []string `json:"columns,omitempty"`
	// Low and High bound equal stretches of the only row, or else of the first column.
	Low  []float64 `json:"low"`
	High []float64 `json:"high"`
	// FileBytes is set for an output whose files are kept.
	FileBytes *uint64 `json:"file_bytes,omitempty"`
}

func (s *server) getPreview(c *call) (any, error) {
	job, err := s.jobWithOutputs(c)
	result := preview{ProvisionalShards: job.ProvisionalShards, Outputs: []outputPreview{}}
	for _, name := range slices.Sorted(maps.Keys(job.Outputs)) {
		result.Outputs = append(result.Outputs, previewOf(name, job.Outputs[name], job.Columns[name]))
	}
	return result, err
}

func previewOf(name string, table reduce.Table, columns []string) outputPreview {
	p := outputPreview{Name: name, Rows: table.Rows(), Length: table.Length(), Cells: make([][]string, min(table.Rows(), previewRows))}
	if files, kept := table.Digest(); kept {
		p.FileBytes = &files.Size
	}
	for column := 0; len(columns) > 0 && column < min(table.Length(), previewColumns); column++ {
		p.Columns = append(p.Columns, columnTitle(columns, column, table.Length()))
	}
	for row := range p.Cells {
		for column := range min(table.Length(), previewColumns) {
			p.Cells[row] = append(p.Cells[row], table.Text(row, column))
		}
	}
	values, at := table.Rows(), func(i int) float64 { return table.Float(i, 0) }
	if table.Rows() == 1 {
		values, at = table.Length(), func(i int) float64 { return table.Float(0, i) }
	}
	points := min(values, previewPoints)
	p.Low, p.High = make([]float64, points), make([]float64, points)
	for point := range points {
		first, end := point*values/points, (point+1)*values/points
		p.Low[point], p.High[point] = at(first), at(first)
		for i := first; i < end; i++ {
			p.Low[point], p.High[point] = min(p.Low[point], at(i)), max(p.High[point], at(i))
		}
	}
	return p
}

// columnTitle allows for an output of means, which has one name for each three values.
func columnTitle(names []string, column, length int) string {
	if len(names) == length {
		return names[column]
	}
	return names[column/jobfile.MeanValues] + [jobfile.MeanValues]string{": count", ": sum", ": sum of squares"}[column%jobfile.MeanValues]
}
