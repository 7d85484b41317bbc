package agent

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// freezing is a world in which one gateway never answers a download.
type freezing struct {
	*world
	frozen *string
}

func (f freezing) Fetch(ctx context.Context, gateway string, _ Pass, _ contract.Hash, _ int64) (io.ReadCloser, int64, error) {
	if gateway == *f.frozen {
		<-ctx.Done()
		return nil, 0, ctx.Err()
	}
	return io.NopCloser(strings.NewReader("dem")), 3, nil
}

func TestADownloadFollowsItsAgentThroughAnyOutage(t *testing.T) {
	for _, outage := range []time.Duration{0, time.Hour} {
		inBubble(t, func(w *world) {
			var frozen string
			w.start(func(c *Config) { c.Dialer = freezing{w, &frozen} })
			p, ended := w.welcome(), make(chan error, 1)
			frozen = p.gateway
			d := download{path: filepath.Join(w.TempDir(), "part"), hash: contract.HashOf([]byte("dem")), maxBytes: 3, reserve: func(uint64) error { return nil }}
			go func() {
				ended <- d.run(w.Context(), origin{Shard: Shard{Job: new(Job), Blobs: w.agent}, turns: make(chan struct{}, 1)})
			}()
			w.pass(time.Second)
			w.locked(func() { w.down = outage > 0 })
			p.die()
			w.pass(outage)
			w.locked(func() { w.down = false })
			w.welcome()
			back := time.Now()
			if err := <-ended; err != nil || time.Since(back) > 2*time.Second {
				w.Errorf("after an outage of %v, the download took %v more, and gave %v", outage, time.Since(back), err)
			}
		})
	}
}

func TestADownloadEndsWithItsAgent(t *testing.T) {
	inBubble(t, func(w *world) {
		w.down = true
		w.start()
		time.AfterFunc(time.Minute, w.stop)
		ctx, cancel := context.WithTimeout(w.Context(), time.Hour)
		defer cancel()
		job := download{path: filepath.Join(w.TempDir(), "part"), maxBytes: 3}
		if err := job.run(ctx, origin{Shard: Shard{Job: new(Job), Blobs: w.agent}, turns: make(chan struct{}, 1)}); !errors.Is(err, ErrNoBlob) {
			w.Errorf("others who share its kernels would wait for ever: %v", err)
		}
	})
}

// dripping sends a step of zeros each second.
type dripping struct {
	size int64
	sent atomic.Int64
}

func (d *dripping) FetchBlob(context.Context, contract.Hash, int64) (io.ReadCloser, int64, error) {
	return io.NopCloser(d), d.size, nil
}

func (d *dripping) Read(p []byte) (int, error) {
	time.Sleep(time.Second)
	d.sent.Add(int64(len(p)))
	clear(p)
	return len(p), nil
}

func TestAPauseHoldsADownloadWhereItIs(t *testing.T) {
	inBubble(t, func(w *world) {
		const size = 100 * fetchStepBytes
		source, gate, ended := &dripping{size: size}, new(sandbox.Gate), make(chan error, 1)
		d := download{path: filepath.Join(w.TempDir(), "part"), hash: contract.HashOf(make([]byte, size)), maxBytes: size, paused: gate, reserve: func(uint64) error { return nil }}
		go func() {
			ended <- d.run(w.Context(), origin{Shard: Shard{Job: new(Job), Blobs: source}, turns: make(chan struct{}, 1)})
		}()
		w.pass(10 * time.Second)
		gate.Close()
		if w.pass(time.Hour); source.sent.Load() > 11*fetchStepBytes {
			w.Errorf("it went on to %d bytes", source.sent.Load())
		}
		gate.Open()
		if err := <-ended; err != nil || source.sent.Load() > size+1 {
			w.Errorf("it gave %v, after %d bytes", err, source.sent.Load())
		}
	})
}
