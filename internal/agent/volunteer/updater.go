package volunteer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/agent/route"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// fetchPatience allows for a link of 100 kbit/s.
	fetchPatience = time.Hour
	// selfTestPatience allows for a busy machine, on which an agent gets little time.
	selfTestPatience = 5 * time.Minute
	busyFilePause    = 50 * time.Millisecond
	trafficPoll      = 5 * time.Second
	// drainPatience is how long an update waits for the blocks that have been started.
	drainPatience = 30 * time.Minute
)

// An updater looks for newer versions while the agent works.
type updater struct {
	home    Home
	network *route.Network
	log     *slog.Logger
	news    atomic.Value // a text for the status
	// trafficUsed is set while the volunteer's cap for the day is reached.
	trafficUsed atomic.Bool
}

// run returns true once a newer version is ready, and the agent has finished what it had started.
func (u *updater) run(ctx context.Context, a *agent.Agent, key ed25519.PublicKey) bool {
	store, _ := u.home.updates()
	client := &http.Client{Transport: u.network.Transport(pki.ClientTLS(pki.WebPKI)), Timeout: fetchPatience}
	// The waits are random, so that an office whose machines start together does not download together.
	for pause := store.Interval / 2; wait.For(ctx, rand.N(pause)); pause = 2 * store.Interval {
		if !u.awaitTraffic(ctx) || !u.wanted() {
			u.news.Store("")
			continue
		}
		version, err := store.Fetch(ctx, client, key, func(program, version string) error { return selfTest(ctx, program, version) })
		if version != "" {
			u.tell("version " + version + " starts once the work in hand is done")
			draining, cancel := context.WithTimeout(ctx, drainPatience)
			resume := a.Drain(draining)
			if cancel(); u.wanted() {
				if err = store.Confirm(ctx, client, key, version); err == nil {
					return true
				}
			}
			resume()
		}
		if err != nil && ctx.Err() == nil {
			u.tell(err.Error())
		} else {
			u.news.Store("")
		}
	}
	return false
}

func (u *updater) wanted() bool {
	settings, err := u.home.settings()
	return err == nil && !settings.NoUpdates
}

// awaitTraffic returns as soon as a new day's traffic begins, before work has used that too.
func (u *updater) awaitTraffic(ctx context.Context) (ok bool) {
	for ok = true; ok && u.trafficUsed.Load(); {
		ok = wait.For(ctx, trafficPoll)
	}
	return ok
}

func (u *updater) tell(news string) {
	if u.news.Swap(news) != news {
		u.log.Info("update", "news", news)
	}
}

// selfTest also checks the version, or a mislabelled program would be fetched again for ever.
func selfTest(ctx context.Context, program, version string) error {
	ctx, cancel := context.WithTimeout(ctx, selfTestPatience)
	defer cancel()
	run := func() ([]byte, error) {
		test := exec.CommandContext(ctx, program, "agent", "self-test")
		test.WaitDelay = time.Second
		return test.CombinedOutput()
	}
	output, err := run()
	// A sandbox that was forked during the download holds the file open for writing until it has loaded its own program.
	for errors.Is(err, syscall.ETXTBSY) && wait.For(ctx, busyFilePause) {
		output, err = run()
	}
	if err != nil {
		return fmt.Errorf("it failed its self-test (%w): %.200q", err, bytes.TrimSpace(output))
	}
	if !bytes.Contains(output, []byte(" "+version+" ")) {
		return fmt.Errorf("it calls itself another version: %.200q", bytes.TrimSpace(output))
	}
	return nil
}
