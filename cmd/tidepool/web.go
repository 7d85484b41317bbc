package main

import (
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/web"
)

func newWebCommand() *cobra.Command {
	var port uint16
	cmd := poolCommand("web", "Show the pool's web page at a local address, with no certificate warning", "tidepool web --port 8080",
		func(cmd *cobra.Command, pool *client.Client, _ []string) error {
			switch _, err := pool.Me(cmd.Context()); {
			case errors.Is(err, client.ErrUnavailable):
				cmd.PrintErrf("%s. The page will show it once it is back.\n", cli.Line(err.Error()))
			case err != nil:
				return err
			}
			listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
			if err != nil {
				return err
			}
			server := &http.Server{Handler: web.Handler(pool.Proxy()), ReadHeaderTimeout: time.Minute}
			defer server.Close()
			url := fmt.Sprintf("http://%s/", listener.Addr())
			if err := cli.Printf(cmd, map[string]string{"url": url},
				"Open %s and sign in with your token. Ctrl-C stops.\n", url); err != nil {
				return err
			}
			failed := make(chan error, 1)
			go func() { failed <- server.Serve(listener) }()
			select {
			case err := <-failed:
				return cli.AfterResult(err)
			case <-cmd.Context().Done():
				return nil
			}
		})
	cmd.Flags().Uint16Var(&port, "port", 0, "the loopback port (default: a free one)")
	return cmd
}

func newCACommand() *cobra.Command {
	return poolCommand("ca", "Print the pool's CA certificate, for curl, Python or a browser", "tidepool ca > ca.pem",
		func(cmd *cobra.Command, pool *client.Client, _ []string) error {
			authority, err := pool.Authority(cmd.Context())
			if err != nil {
				return err
			}
			next, err := pool.NextAuthority(cmd.Context())
			if err != nil {
				return err
			}
			text := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Raw}))
			if next != nil {
				text += string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: next.Raw}))
			}
			return cli.Printf(cmd, map[string]string{"certificate": text}, "%s", text)
		})
}
