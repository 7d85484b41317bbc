package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	registry *prometheus.Registry

	answers, batches, badValues       prometheus.Counter
	violations, throttled, turnedAway prometheus.Counter
	leaderChanges, refusedRequests    prometheus.Counter
	blobFetches, blobBytes            prometheus.Counter
	endings                           *prometheus.CounterVec
}

func newMetrics(g *Gateway) *metrics {
	registry := prometheus.NewRegistry()
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("tidepool_gateway_", registry))
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name + "_total", Help: help})
	}
	gauge := func(name, help string, read func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			g.mu.Lock()
			defer g.mu.Unlock()
			return float64(read())
		})
	}
	gauge("agents", "Agents that have proved their key.", func() int { return len(g.sessions) })
	gauge("links", "Coordinators that the gateway is linked to.", func() int { return len(g.links) })
	gauge("has_leader", "1 while the gateway follows a leader.", func() int {
		if g.leader == nil {
			return 0
		}
		return 1
	})
	gauge("queued_bytes", "Events that wait for the leader.", func() int {
		if g.leader == nil {
			return 0
		}
		return g.leader.queuedBytes
	})
	return &metrics{
		registry:        registry,
		answers:         counter("answers", "Answers passed on to the leader."),
		batches:         counter("batches", "Frames of events sent to the leader."),
		badValues:       counter("bad_values", "Values that did not match their hash or contract."),
		violations:      counter("violations", "Connections closed for breaking the protocol."),
		throttled:       counter("throttled", "Pauses imposed on agents that sent too much."),
		turnedAway:      counter("turned_away", "Agents turned away because the gateway was full."),
		leaderChanges:   counter("leader_changes", "Times that the gateway began to follow a leader."),
		refusedRequests: counter("refused_requests", "API requests that the gateway could not pass on."),
		blobFetches:     counter("blob_fetches", "Kernels, inputs and chunks fetched from the leader."),
		blobBytes:       counter("blob_bytes", "Bytes of kernels and inputs sent to agents and their caches."),
		endings: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sessions_ended_total", Help: "Agents' connections that ended, by cause.",
		}, []string{"cause"}),
	}
}

// Collector returns the gateway's Prometheus metrics.
func (g *Gateway) Collector() prometheus.Collector { return g.metrics.registry }
