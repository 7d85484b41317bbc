package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/lab/bench"
	"github.com/tidepool-compute/tidepool/models/flood/basin"
)

func newBenchPrecisionCommand() *cobra.Command {
	var program, against string
	var years, againstYears int
	var large bool
	run := bench.Precision{Town: basin.Small()}
	cmd := &cobra.Command{
		Use: "precision", Short: "Measure the CPU time and the errors of a flood study in which every year is solved, on this machine",
		Example: "  tidelab bench precision --seeds 3\n  tidelab bench precision --years 512 --against old/tidepool --against-years 1000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if run.Seeds < 2 {
				return errors.New("a scatter takes at least two --seeds")
			}
			dir, err := os.MkdirTemp("", "tidelab-precision-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			if program == "" {
				if program, err = bench.FindTidepool(cmd.Context(), dir); err != nil {
					return err
				}
			}
			if run.Sides = []bench.PrecisionSide{{Program: program, Length: "precision = 0.02"}}; years > 0 {
				run.Sides[0].Length = fmt.Sprint("years = ", years)
			}
			if against != "" {
				run.Sides = append(run.Sides, bench.PrecisionSide{Program: against, Length: fmt.Sprint("years = ", againstYears)})
			}
			if large {
				run.Town = basin.Large()
			}
			results, err := run.Run(cmd.Context(), dir, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			return cli.Print(cmd, results, func(w io.Writer) { bench.WritePrecision(w, results) })
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&run.Seeds, "seeds", 8, "studies to run with each program")
	flags.IntVar(&years, "years", 0, "years to simulate (default: as many as a precision of 2% takes)")
	flags.BoolVar(&large, "large", false, "take the town of 1,000 × 1,000 cells, and not that of flood init --basin")
	flags.StringVar(&program, "tidepool", "", "the `program` to measure (default: the one beside tidelab)")
	flags.StringVar(&against, "against", "", "another `program` to run by turns with it")
	flags.IntVar(&againstYears, "against-years", 1000, "years for that one")
	return cmd
}
