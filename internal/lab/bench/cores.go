package bench

import (
	"context"
	"fmt"
)

// coreShares divide this process's cores. All are nil unless the setup gives the servers some of their own.
type coreShares struct{ all, servers, others []int }

func (r *Rig) divideCores(context.Context) error {
	count := r.setup.ServerCores
	if count == 0 {
		return nil
	}
	all, err := allowedCores()
	if err != nil {
		return err
	}
	if count < 0 || count >= len(all) {
		return fmt.Errorf("the servers cannot have %d cores: there are %d, and the fleet needs one", count, len(all))
	}
	r.cores = coreShares{all, all[:count], all[count:]}
	return nil
}

// use moves this process to one of the shares, so that the next ones that it starts are there too.
func use(share []int) error {
	if share == nil {
		return nil
	}
	return moveTo(share)
}
