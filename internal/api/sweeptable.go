package api

import (
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sheet"
)

// The leader builds a sweep's table for the web page, so these bound what an open page can cost it. `tidepool sweep table` has no such limits.
const (
	mostTableValues = 4_000_000
	mostTableBytes  = 1 << 30 // of outputs that are read for it
	// mostProvisional is the most unfinished variants that get values, since each takes a fold.
	mostProvisional = 500
	// shownValues is how many columns of values the page gets.
	shownValues = 100
)

var errTableTooLarge = refuse(http.StatusRequestEntityTooLarge, "the sweep's outputs are too large for the web page: `tidepool sweep table` saves them")

type sweepTable struct {
	sheet.Sheet
	// Parameters counts the columns between the variant's number and its state.
	Parameters int `json:"parameters"`
	// LeftOut counts the columns that only the CSV has.
	LeftOut int `json:"left_out,omitempty"`
}

func (s *server) getSweepTable(c *call) (any, error) {
	format := c.parameter("format")
	if format != "" && format != "csv" {
		return nil, invalid(`format is %.40q, but must be "csv"`, format)
	}
	defer c.showLife()()
	set, err := s.readJob(c, c.PathValue("job"), listsAll)
	if err != nil {
		return nil, err
	} else if set.view.Members == nil || set.view.Members.Kind != client.Sweep {
		return nil, refuse(http.StatusConflict, "%s is a %s, and only a sweep has a table", set.view.ID, set.view.Noun())
	}
	variants := set.view.Members.Variants()
	outputs, err := s.addValues(c, variants)
	if err != nil {
		return nil, err
	}
	table := sweepTable{Sheet: sheet.Compare(variants, outputs, sheet.DefaultQuantiles)}
	if format == "csv" {
		return download{"text/csv; charset=utf-8", filename(set.view, ".csv"), table.WriteCSV}, nil
	}
	if len(variants) > 0 {
		table.Parameters = len(variants[0].Parameters)
	}
	const before, after = 3, 2 // the number, state and shards; the job and its hash
	if table.LeftOut = max(len(table.Header)-before-table.Parameters-after-shownValues, 0); table.LeftOut > 0 {
		cut := func(row []string) []string { return slices.Delete(row, len(row)-after-table.LeftOut, len(row)-after) }
		table.Header = cut(table.Header)
		for i := range table.Rows {
			table.Rows[i] = cut(table.Rows[i])
		}
	}
	return table, nil
}

// addValues gives each variant those of its outputs that have one row, and returns what the first declares.
func (s *server) addValues(c *call, variants []client.Variant) (declared []contract.Output, _ error) {
	unfinished, values, bytes := 0, 0, int64(0)
	for _, v := range variants {
		if !v.State.Ended() {
			unfinished++
		}
	}
	for i := range variants {
		v := &variants[i]
		job, err := s.snapshotOfVariant(c, v.Job)
		if err != nil {
			return nil, err
		}
		if i == 0 {
			declared = job.contract.Outputs
		}
		hasProvisional := !v.State.Ended() && v.Runs > 0 && unfinished <= mostProvisional && outputBytes(job) < smallBytes
		if v.State != client.Sealed && v.State != client.Screened && !hasProvisional {
			continue
		}
		if bytes += outputBytes(job); bytes > mostTableBytes {
			return nil, errTableTooLarge
		}
		if err := s.readOneRowOutputs(c, job, &v.Job); err != nil {
			return nil, err
		}
		for _, output := range v.Outputs {
			values += output.Length()
		}
		if values > mostTableValues {
			return nil, errTableTooLarge
		}
	}
	return declared, nil
}

// snapshotOfVariant keeps the view that came with its set, which a follower has confirmed. To ask again for each would take seconds.
func (s *server) snapshotOfVariant(c *call, view client.Job) (snapshot, error) {
	return read(s, func(l *ledger.Ledger) (snapshot, error) {
		id, _ := ledger.ParseJobName(view.ID)
		j := l.Job(id)
		if !mayRead(c.account.Name, j) {
			return snapshot{}, refuse(http.StatusConflict, "the sweep has just changed: ask again")
		}
		return snapshot{id: id, view: view, record: j.Snapshot(), contract: j.Contract()}, c.Context().Err()
	})
}

func (s *server) readOneRowOutputs(c *call, job snapshot, into *client.Job) error {
	if err := s.reserveOutputs(c, job); err != nil {
		return err
	}
	defer c.releaseOutputs()
	value, provisional, err := s.valueOf(c, job)
	// It is being sealed, or its first shards overflow. The other variants still have their values.
	if errors.Is(err, coordinator.ErrNoResult) || errors.As(err, new(ledger.Refusal)) {
		return nil
	} else if err != nil || value == nil {
		return err
	}
	into.Outputs, into.Columns, into.ProvisionalShards, into.FailedShards = value.Outputs(), viewColumns(job.record.Settings), provisional, value.FailedShards()
	maps.DeleteFunc(into.Outputs, func(_ string, table reduce.Table) bool { return table.Rows() != 1 })
	return nil
}
