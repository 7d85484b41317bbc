package volunteer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/agent/update"
	"github.com/tidepool-compute/tidepool/internal/heap"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// The installed program runs any newer version as its child, and stays to go back if that fails.
// Programs installed years ago will launch today's, so none of this may change: the child is
// `tidepool agent --dir HOME`, with the launcher's release keys in launchedVariable. It reads [orders] from its
// standard input, stops when that closes, and exits with exitUpdated to be replaced by a newer one still.
const (
	launchedVariable = "TIDEPOOL_AGENT_LAUNCHED"
	exitUpdated      = 75
)

const (
	// trial is how long a new version has to be welcomed by the pool.
	trial = 10 * time.Minute
	// maxCrashes in a row, each within a trial's time, set aside even a version that has worked.
	maxCrashes = 3
	crashPause = time.Second
)

// errUpdated ends a run, so that a newer version can start.
var errUpdated = errors.New("a newer version is ready")

var errQuit = errors.New("it quit, though nobody had asked it to")

type orders struct {
	Slots      int    `json:"slots"`
	Invitation string `json:"invitation,omitempty"`
}

func (h Home) updates() (_ update.Store, ok bool) {
	channel, ok := update.Built()
	channel.LauncherKeys = strings.Fields(os.Getenv(launchedVariable))
	return update.Store{Channel: channel, Dir: h.path(updatesDir), Running: agent.Version()}, ok
}

// runNewest makes no use of updates in a home that is not ours, or an
// administrator would run whatever the service's account had put there.
func (h Home) runNewest(ctx context.Context, options Options, ours bool) error {
	heap.Allow(heap.Allowance{LeastBytes: 8 << 20, LeastPercent: 25}) // garbage counts against the volunteer's memory
	store, updating := h.updates()
	if os.Getenv(launchedVariable) != "" {
		options.mayUpdate = updating
		err := h.runAsLaunched(ctx, options)
		if errors.Is(err, errUpdated) {
			os.Exit(exitUpdated)
		}
		return err
	}
	options.mayUpdate = updating && ours
	for crashes := 0; ctx.Err() == nil; options.Invite = nil {
		version, ok := store.Newest()
		if !ok || !options.mayUpdate {
			if err := h.Run(ctx, options); !errors.Is(err, errUpdated) {
				return err
			}
			continue
		}
		if !h.awaitRunning(false, lockPatience) { // which is no fault of that version's
			return fmt.Errorf("an agent is already running in %s", h)
		}
		_ = os.Remove(h.path(stopFile)) // it was meant for an earlier agent
		began := time.Now()
		err := h.launch(ctx, store, version, options)
		if h.toldToStop() {
			return nil
		} else if err == nil {
			err = errQuit
			wait.For(ctx, crashPause) // a signal to both may have reached it first
		}
		if crashes++; time.Since(began) > trial {
			crashes = 1
		}
		switch {
		case ctx.Err() != nil: // it was asked to stop, so however it ended is no fault
		case errors.Is(err, errUpdated):
			crashes = 0
		case store.Proven(version) && crashes < maxCrashes:
			options.Logger.Warn("starting the agent again", "version", version, "error", err)
			wait.For(ctx, crashPause)
		default:
			options.Logger.Warn("going back to an earlier version", "from", version, "error", err)
			crashes, _ = 0, store.Reject(version, err) // its program is gone, even if the reason cannot be kept
			wait.For(ctx, crashPause)
		}
	}
	return nil
}

func (h Home) toldToStop() bool {
	_, err := os.Stat(h.path(stopFile))
	return err == nil || errors.Is(h.checkJoined(), ErrNotJoined)
}

// launch runs a version until it ends, or fails its trial.
func (h Home) launch(ctx context.Context, store update.Store, version string, options Options) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	child := exec.CommandContext(ctx, store.Program(version), "agent", "--dir", string(h))
	child.Env, child.Stderr, child.WaitDelay = append(os.Environ(), launchedVariable+"="+strings.Join(store.Keys, " ")), options.Log, stopPatience
	input, err := child.StdinPipe()
	if err != nil {
		return err
	}
	child.Cancel = input.Close
	if err := child.Start(); err != nil {
		return err
	}
	given := orders{Slots: options.Slots}
	if options.Invite != nil {
		given.Invitation = options.Invite.String()
	}
	_ = json.NewEncoder(input).Encode(given) // if it has died, Wait says so
	verdict := time.AfterFunc(trial, func() {
		if !store.Proven(version) {
			stop(fmt.Errorf("it did not reach the pool in %v", trial))
		}
	})
	defer verdict.Stop()
	switch err := child.Wait(); {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case child.ProcessState.ExitCode() == exitUpdated:
		return errUpdated
	default:
		return err
	}
}

func (h Home) runAsLaunched(ctx context.Context, options Options) error {
	var given orders
	if err := json.NewDecoder(os.Stdin).Decode(&given); err != nil {
		return fmt.Errorf("%s is set, but no launcher has given orders: %w", launchedVariable, err)
	}
	if options.Slots = given.Slots; given.Invitation != "" {
		invite, err := pki.ParseInvite(given.Invitation)
		if err != nil {
			return err
		}
		options.Invite = &invite
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	return h.Run(ctx, options)
}
