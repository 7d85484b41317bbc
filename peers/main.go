// Peers measures how many single records a second a three-node etcd and a
// three-node NATS JetStream make durable on this machine, to set beside
// `tidelab bench votes`. It is a module of its own, so that the product does not
// depend on either. Run it from this folder:
//
//	go run .
//
// Each peer gets several numbers of writers, and its best rate counts.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	nodes = 3
	// recordBytes is that of the outputs in Tidepool's own benchmark.
	recordBytes = 64
	// connections are shared by all writers.
	connections = 16
	warmUp      = time.Second
	startLimit  = 30 * time.Second
)

// A put makes one record durable on a majority. Each writer has its own number.
type put func(ctx context.Context, writer int, sequence uint64, record []byte) error

type peer struct {
	name  string
	start func(context.Context, *servers) (put, error)
}

func main() {
	duration := flag.Duration("for", 10*time.Second, "how long to measure each number of writers")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	for _, p := range []peer{{"etcd", startEtcd}, {"NATS JetStream, sync always", startNATS}} {
		best, err := p.bestRate(ctx, *duration)
		if err != nil {
			log.Panicf("%s: %v", p.name, err)
		}
		fmt.Printf("%s: %.0f records/s\n", p.name, best)
	}
}

func (p peer) bestRate(ctx context.Context, duration time.Duration) (best float64, err error) {
	s, err := newServers()
	if err != nil {
		return 0, err
	}
	defer s.stop()
	put, err := p.start(ctx, s)
	if err != nil {
		return 0, err
	}
	for _, writers := range []int{256, 1024, 4096} {
		rate, err := measure(ctx, put, writers, duration)
		if err != nil {
			return 0, err
		}
		log.Printf("%s, %d writers: %.0f records/s", p.name, writers, rate)
		best = max(best, rate)
	}
	return best, nil
}

// measure has each writer wait for one record's acknowledgement before it sends the next.
func measure(ctx context.Context, put put, writers int, duration time.Duration) (float64, error) {
	var sent, done atomic.Uint64
	var over atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	for writer := range writers {
		group.Go(func() error {
			for record := make([]byte, recordBytes); !over.Load(); done.Add(1) {
				if err := put(ctx, writer, sent.Add(1), record); err != nil {
					return err
				}
			}
			return nil
		})
	}
	time.Sleep(warmUp)
	before, began := done.Load(), time.Now()
	time.Sleep(duration)
	rate := float64(done.Load()-before) / time.Since(began).Seconds()
	over.Store(true)
	return rate, group.Wait()
}

// untilReady tries again until a cluster that is starting answers.
func untilReady(ctx context.Context, try func(context.Context) error) error {
	for deadline := time.Now().Add(startLimit); ; time.Sleep(200 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, 2*time.Second)
		err := try(attempt)
		if cancel(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
