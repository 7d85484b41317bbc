package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

func newDoctorCommand() *cobra.Command {
	return poolCommand("doctor", "Check the pool, and say what to do about each fault", "tidepool doctor",
		func(cmd *cobra.Command, pool *client.Client, _ []string) error {
			diagnosis, err := pool.Diagnose(cmd.Context())
			if err := show(cmd, writeDiagnosis)(diagnosis, err); err != nil {
				return err
			}
			for _, finding := range diagnosis.Findings {
				if finding.Severity == client.Problem {
					return cli.AfterResult(fmt.Errorf("the pool has a problem: %s", finding.Subject))
				}
			}
			return nil
		})
}

func writeDiagnosis(w io.Writer, diagnosis client.Diagnosis) {
	writeRows(w, "STATE CHECK FINDING", diagnosis.Findings, func(f client.Finding) []any { return []any{f.Severity, f.Subject, f.Message} })
}
