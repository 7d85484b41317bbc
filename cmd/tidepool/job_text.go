package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sheet"
)

// A job as text fits one screen. All of it is in --json.
const (
	shownRows     = 3
	shownColumns  = 6
	shownLogLines = 15
)

// printJob prints a job as a command's result. A failed, cancelled or disputed one also makes the command fail.
func printJob(cmd *cobra.Command, job client.Job) error {
	if !cli.WantsJSON(cmd) {
		writeJob(cmd.OutOrStdout(), job)
	} else if err := job.WriteJSON(cmd.OutOrStdout()); err != nil { // An encoder would hold and scan the outputs' whole text.
		return err
	}
	return cli.AfterResult(faultOf(job))
}

// faultOf is [client.Job.Err], with a dispute counted as one.
func faultOf(job client.Job) error {
	if job.Dispute != nil {
		return fmt.Errorf("%s %s is DISPUTED: %v", job.Noun(), job.ID, job.Dispute)
	}
	return job.Err()
}

func writeJob(w io.Writer, job client.Job) {
	if job.ID != client.LocalID {
		writeField(w, job.Noun(), job.ID)
	}
	writeField(w, "name", job.Name)
	writeField(w, "state", describeState(job))
	if job.Dispute != nil {
		writeField(w, "DISPUTED", job.Dispute.String())
	}
	writeField(w, "shards", fmt.Sprintf("%s of %s, in %s runs", count(job.Progress()), count(job.Shards), count(job.Runs)))
	writeMissing(w, job.FailedShards)
	writeField(w, "under way", job.Underway.String())
	writeChecks(w, job.Checks, job.ID)
	writeTwoVotes(w, job.TwoVoteShards)
	writeField(w, "second engine", describeSecondEngine(job.SecondEngine))
	if job.OneClassShards > 0 {
		writeField(w, "one class", fmt.Sprintf("%s shards were checked on only one kind of processor, system and engine, and %s of those on one maker's processors",
			count(job.OneClassShards), count(job.OneMakerShards)))
	}
	if job.Vouched {
		writeField(w, "vouched", "every block needs a vouched machine's vote")
	}
	if job.KeptShards > 0 {
		writeField(w, "kept", fmt.Sprintf("its first %s shards: `tidepool outputs %s` shows them, and `tidepool stop %[2]s` makes a job of them", count(job.KeptShards), job.ID))
	}
	writeField(w, "waiting", job.Waiting)
	writeField(w, "labels", strings.Join(job.Labels, ", "))
	writeField(w, "shared with", strings.Join(job.SharedWith, ", "))
	writeField(w, "group", job.Group)
	writeField(w, "part of", job.Set)
	writeField(w, "extends", job.Extends)
	writeField(w, "stopped as", job.StoppedAs)
	if job.Priority != 0 {
		writeField(w, "priority", fmt.Sprint(job.Priority))
	}
	if job.Members != nil {
		writeMembers(w, job)
	} else {
		writeField(w, "contract hash", job.ContractHash.String())
	}
	if job.ResultHash != (contract.Hash{}) {
		writeField(w, "result hash", job.ResultHash.String())
	}
	if job.ProvisionalShards > 0 {
		writeField(w, "provisional", fmt.Sprintf("these outputs cover only the first %s shards, and may change", count(job.ProvisionalShards)))
	}
	for _, name := range slices.Sorted(maps.Keys(job.Outputs)) {
		writeOutput(w, name, job.Outputs[name], job.Columns[name])
	}
	writeTrace(w, job.Trace)
	if log := strings.TrimRight(job.Log, "\n"); log != "" {
		lines := strings.Split(cli.Lines(log), "\n")
		fmt.Fprintf(w, "\nThe end of the shard's log:\n  | %s\n", strings.Join(lines[max(0, len(lines)-shownLogLines):], "\n  | "))
	}
}

func describeSecondEngine(e *client.SecondEngine) string {
	switch {
	case e == nil:
		return ""
	case len(e.Faulty) > 0:
		return fmt.Sprintf("%s gets this kernel wrong, so its votes do not count", cli.Line(strings.Join(e.Faulty, " and ")))
	case e.Left > 0:
		return fmt.Sprintf("it has confirmed %s shards, and has %s more to check", count(e.Confirmed), count(e.Left))
	}
	return fmt.Sprintf("it has confirmed %s shards", count(e.Confirmed))
}

func describeState(job client.Job) string {
	switch {
	case job.State == client.Screened:
		return "screened, NOT sealed: `tidepool seal " + job.ID + "` buys the missing votes"
	case job.WorkKept && job.FailedShard != nil:
		return fmt.Sprintf("failed at shard %d, with its work kept", *job.FailedShard)
	case job.FailedShard != nil:
		return fmt.Sprintf("failed at shard %d", *job.FailedShard)
	case job.SecondsLeft > 0 && job.Members != nil && job.Members.Covers == client.ForeseenJobs:
		return fmt.Sprintf("running, about %v or more left", roughly(job.SecondsLeft))
	case job.SecondsLeft > 0 && job.Members != nil && job.Members.MoreToCome && job.Members.Covers == "":
		return fmt.Sprintf("running, about %v left for its jobs so far", roughly(job.SecondsLeft))
	case job.State == client.Running && job.SecondsLeft > 0:
		return fmt.Sprintf("running, about %v left", roughly(job.SecondsLeft))
	}
	return string(job.State)
}

// writeOutput shows means and histograms as what they stand for.
func writeOutput(w io.Writer, name string, table reduce.Table, columns []string) {
	const shownMeans = 10
	if h := sheet.ReadHistogram(name, table); h != nil {
		fmt.Fprintf(w, "\n%s (%s values)\n", cli.Line(name), count(uint64(h.Total)))
		writeSheet(w, h.Quantiles(sheet.DefaultQuantiles), len(sheet.DefaultQuantiles), shownColumns)
	} else if sheet.Means(name, table) != nil {
		fmt.Fprintf(w, "\n%s\n", cli.Line(name))
		writeSheet(w, sheet.Of(name, table, columns), shownMeans, shownColumns)
	} else {
		writeTable(w, name, table, columns...)
	}
}

func writeTable(w io.Writer, name string, table reduce.Table, columns ...string) {
	if digest, isFiles := table.Digest(); isFiles {
		fmt.Fprintf(w, "\n%s (%s, kept as files)\n  %v\n", cli.Line(name), humanize.IBytes(digest.Size), digest.Hash)
		return
	}
	fmt.Fprintf(w, "\n%s (%d × %d)\n", cli.Line(name), table.Rows(), table.Length())
	if len(columns) > 0 {
		fmt.Fprintln(w, " ", cli.Line(strings.Join(columns[:min(len(columns), shownColumns)], ", "))+":")
	}
	for row := range min(table.Rows(), shownRows) {
		for column := range min(table.Length(), shownColumns) {
			fmt.Fprint(w, "  ", table.Text(row, column))
		}
		if table.Length() > shownColumns {
			fmt.Fprint(w, "  …")
		}
		fmt.Fprintln(w)
	}
	if table.Rows() > shownRows {
		fmt.Fprintln(w, "  …")
	}
}

// shorten rounds a long decimal number for the screen.
func shorten(cell string) string {
	const longest, digits = 12, 7
	number, err := strconv.ParseFloat(cell, 64)
	if err != nil || len(cell) <= longest || !strings.Contains(cell, ".") {
		return cell
	}
	return strconv.FormatFloat(number, 'g', digits, 64)
}

// writeSheet writes a sheet's first rows and columns, aligned, and marks what it leaves out.
func writeSheet(w io.Writer, s sheet.Sheet, rows, columns int) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range append([][]string{s.Header}, s.Rows[:min(len(s.Rows), rows)]...) {
		for _, cell := range row[:min(len(row), columns)] {
			fmt.Fprint(table, "\t", cli.Line(shorten(cell)))
		}
		if len(row) > columns {
			fmt.Fprint(table, "\t…")
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	if len(s.Rows) > rows {
		fmt.Fprintln(w, "  …")
	}
}
