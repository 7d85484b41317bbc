package main

import (
	"encoding/pem"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

func newCACommand() *cobra.Command {
	return poolCommand("ca", "Print the pool's CA certificate, for curl, Python or a browser", "tidepool ca > ca.pem",
		func(cmd *cobra.Command, pool *client.Client, _ []string) error {
			authority, err := pool.Authority(cmd.Context())
			if err != nil {
				return err
			}
			text := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Raw}))
			return cli.Print(cmd, map[string]string{"certificate": text}, func(w io.Writer) { fmt.Fprint(w, text) })
		})
}
