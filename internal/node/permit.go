package node

import (
	"context"
	"os"
	"path/filepath"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// leavePermit lets the first command of the operator in a new plan's folder found the pool.
func leavePermit(dir string) error {
	config, err := client.LoadConfig(filepath.Join(dir, OperatorFile))
	if err != nil {
		return err
	}
	const text = "The first command that uses " + OperatorFile + " founds the pool, and deletes this file. Never put it back.\n"
	return atomicfile.Write(config.PermitPath, []byte(text), 0o600)
}

// Found makes the operator's first request, until that has spent the plan's permit, or ctx ends.
func (p *Plan) Found(ctx context.Context) error {
	config, err := client.LoadConfig(filepath.Join(p.dir, OperatorFile))
	if err != nil {
		return err
	}
	config.ReceiptPath = ""
	operator, err := client.New(config)
	if err != nil {
		return err
	}
	defer operator.Close()
	for {
		if _, spent := os.Stat(config.PermitPath); spent != nil {
			return nil
		}
		if _, err := operator.Me(ctx); err == nil || !wait.For(ctx, askPause) {
			return err
		}
	}
}
