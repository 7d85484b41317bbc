package api

import (
	"maps"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sheet"
)

// A preview is as much of a job's outputs as a screen can show, however large they are.
const (
	previewRows    = 5
	previewColumns = 8
	previewPoints  = 160
	previewShards  = 20
)

type preview struct {
	ProvisionalShards uint64 `json:"provisional_shards,omitempty"`
	// FailedShards has the first few of the FailedCount that the outputs lack.
	FailedShards []uint64        `json:"failed_shards,omitempty"`
	FailedCount  int             `json:"failed_count,omitempty"`
	Outputs      []outputPreview `json:"outputs"`
}

type outputPreview struct {
	Name   string     `json:"name"`
	Rows   int        `json:"rows"`
	Length int        `json:"length"`
	Cells  [][]string `json:"cells"`
	// Columns names the cells of a row, if the job does.
	Columns []string `json:"columns,omitempty"`
	// Summary is "means" or "histogram" if the rows are those that `tidepool outputs` makes of such an output.
	Summary string `json:"summary,omitempty"`
	// Low and High bound equal stretches of the means, the bins' counts, the only row, or else the first column.
	Low  []float64 `json:"low"`
	High []float64 `json:"high"`
	// FileBytes is set for an output whose files are kept.
	FileBytes *uint64 `json:"file_bytes,omitempty"`
}

func (s *server) getPreview(c *call) (any, error) {
	job, err := s.jobWithOutputs(c)
	result := preview{ProvisionalShards: job.ProvisionalShards, Outputs: []outputPreview{}, FailedCount: len(job.FailedShards)}
	result.FailedShards = job.FailedShards[:min(len(job.FailedShards), previewShards)]
	for _, name := range slices.Sorted(maps.Keys(job.Outputs)) {
		result.Outputs = append(result.Outputs, previewOf(name, job.Outputs[name], job.Columns[name]))
	}
	return result, err
}

func previewOf(name string, table reduce.Table, columns []string) outputPreview {
	p := outputPreview{Name: name}
	if means := sheet.Means(name, table); means != nil {
		p.summarise("means", sheet.OfMeans(means[:min(len(means), previewRows)], columns), len(means))
		p.plot(len(means), func(i int) float64 { return means[i].Mean })
	} else if h := sheet.ReadHistogram(name, table); h != nil {
		p.summarise("histogram", h.Quantiles(sheet.DefaultQuantiles), len(sheet.DefaultQuantiles))
		p.plot(len(h.Counts), func(i int) float64 { return h.Counts[i] })
	} else {
		p.show(table, columns)
	}
	return p
}

func (p *outputPreview) summarise(kind string, first sheet.Sheet, rows int) {
	p.Summary, p.Rows, p.Length, p.Columns, p.Cells = kind, rows, len(first.Header), first.Header, first.Rows
}

func (p *outputPreview) show(table reduce.Table, columns []string) {
	p.Rows, p.Length, p.Cells = table.Rows(), table.Length(), make([][]string, min(table.Rows(), previewRows))
	p.Columns = columns[:min(len(columns), previewColumns)]
	if files, kept := table.Digest(); kept {
		p.FileBytes = &files.Size
	}
	for row := range p.Cells {
		for column := range min(table.Length(), previewColumns) {
			p.Cells[row] = append(p.Cells[row], table.Text(row, column))
		}
	}
	if table.Rows() == 1 {
		p.plot(table.Length(), func(i int) float64 { return table.Float(0, i) })
	} else {
		p.plot(table.Rows(), func(i int) float64 { return table.Float(i, 0) })
	}
}

// plot draws what JSON cannot hold, such as the mean of no values, as zero.
func (p *outputPreview) plot(values int, at func(int) float64) {
	points := min(values, previewPoints)
	p.Low, p.High = make([]float64, points), make([]float64, points)
	for point := range points {
		p.Low[point], p.High[point] = math.Inf(1), math.Inf(-1)
		for i := point * values / points; i < (point+1)*values/points; i++ {
			value := at(i)
			if math.IsNaN(value) || math.IsInf(value, 0) {
				value = 0
			}
			p.Low[point], p.High[point] = min(p.Low[point], value), max(p.High[point], value)
		}
	}
}
