package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/recovery"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// startPatience is how long a coordinator that has just been started may take to answer.
	startPatience = 10 * time.Second
	askPatience   = 3 * time.Second
	askPause      = 100 * time.Millisecond
	// confirmPatience allows for a restore that first applies a long log.
	confirmPatience = 2 * time.Minute
)

// Recover lets the restore on a running coordinator become the pool, or the copies that it and others were started on. It first asks every
// coordinator that the pool is known to have had what it holds, and refuses if one may have more, unless the operator gives that up as lost.
func Recover(ctx context.Context, config *Config, lost []string) (survey recovery.Survey, err error) {
	if config.Coordinator == nil {
		return survey, fmt.Errorf("%s is not set up as a coordinator", config.Name)
	}
	authority, err := pki.LoadAuthority(config.dir)
	if err != nil {
		return survey, err
	}
	identity, err := authority.NewIdentity(pki.Coordinator, config.Name)
	if err != nil {
		return survey, err
	}
	peers := peer.NewClient(identity.DialTLS())
	defer peers.CloseIdleConnections()
	own := recovery.Host{Name: config.Name, Address: config.Coordinators[config.Name]}
	call := func(ctx context.Context, host recovery.Host, path string, request, answer any) error {
		if host == own {
			host.Address = config.Coordinator.Listen // its own host may not reach it through a router
		}
		return peers.To(host.Name).Call(ctx, host.Address+path, request, answer)
	}
	ask := func(host recovery.Host) (holding recovery.Holding, err error) {
		ctx, stop := context.WithTimeout(ctx, askPatience)
		defer stop()
		err = call(ctx, host, holdingPath, struct{}{}, &holding)
		return holding, err
	}
	for began := time.Now(); ; {
		survey = recovery.Take(own, lost, ask)
		if !survey.AwaitsAnswer() || time.Since(began) > startPatience || !wait.For(ctx, askPause) {
			break
		}
	}
	if err := survey.Check(); err != nil {
		return survey, err
	}
	ctx, stop := context.WithTimeout(ctx, confirmPatience)
	defer stop()
	copies := copiesWord{Group: survey.Group}
	for _, voter := range survey.Voters() {
		copies.Voters = append(copies.Voters, voter.Name)
	}
	var calls errgroup.Group // at once, or the first two could elect a leader, who would have the third rejoin
	for _, voter := range survey.Released() {
		calls.Go(func() error { return call(ctx, voter.Host, copiesPath, copies, new(bool)) })
	}
	if err := calls.Wait(); err != nil || !survey.Staged {
		return survey, err
	}
	return survey, call(ctx, own, confirmPath, confirmation{survey.Group, survey.Epoch, survey.Surveyed()}, new(bool))
}
