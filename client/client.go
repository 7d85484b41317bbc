// Package client drives a Tidepool pool from Go. Its types are also the JSON
// of the HTTP API, which docs/api.md describes.
//
//	config, err := client.LoadConfig("")
//	pool, err := client.New(config)
//	file, err := jobfile.Load("job.toml")
//	job, err := pool.Submit(ctx, file, client.SubmitOptions{})
//	job, err = pool.Wait(ctx, job.ID, nil)
//
// Every call tries all gateways and rides out a fail-over, but gives up with
// [ErrUnavailable] within five seconds. If the pool works but is busy, a call comes
// back as it is asked to, for up to five minutes. Only [Client.Wait] waits for ever.
package client

import (
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/race"
)

// Prefix starts the path of every endpoint.
const Prefix = "/api/v1"

const (
	// idleTimeout closes a connection before a NAT forgets it.
	idleTimeout = 30 * time.Second
	// keptConnections lets a program that makes many calls at once use its connections again. A tunnel costs three handshakes.
	keptConnections = 256
	// openingAtOnce is for each gateway, and more than one command needs, even for an upload.
	openingAtOnce = 8
)

// Client talks to one pool as one account. It is safe for concurrent use.
type Client struct {
	config                     Config
	http                       *http.Client
	gatewayPin, coordinatorPin *pki.Follower
	// gateway is the index of the gateway to try first.
	gateway atomic.Int64
	// clockAhead is for [Client.ClockAhead].
	clockAhead atomic.Int64

	// calls counts those that are under way. served is for [Client.wasServedSince].
	calls  atomic.Int64
	served atomic.Pointer[time.Time]

	distance distance
	scouted  atomic.Bool
	receipts receipts
	permit   permit
}

// ClockAhead returns by how many whole seconds this machine's clock was ahead of the pool's at its last answer.
func (c *Client) ClockAhead() time.Duration { return time.Duration(c.clockAhead.Load()) }

// New returns a client. It does not connect yet.
func New(config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	gatewayPin, coordinatorPin := pki.Follow(pki.Pin(config.CAPin), config.movePin), pki.Follow(pki.Pin(config.CoordinatorPin), config.movePin)
	tag := pki.TagOf(config.Token)
	transport := pki.NewTransport(pki.ComingBack(gatewayPin.GatewayTLS(), tag), nil)
	c := &Client{config: config, gatewayPin: gatewayPin, coordinatorPin: coordinatorPin}
	transport.DialContext = c.distance.measuring(transport.DialContext)
	if config.CoordinatorPin != "" {
		transport.DisableKeepAlives = true // each of its connections becomes a tunnel, or is refused
		transport = pki.NewTunnelTransport(transport, coordinatorPin, tag)
	}
	transport.IdleConnTimeout, transport.MaxIdleConnsPerHost = idleTimeout, keptConnections
	transport.DialTLSContext = race.InTurn(openingAtOnce, transport.DialTLSContext)
	c.http = &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	c.receipts.load(config.ReceiptPath)
	c.permit.load(config.PermitPath)
	return c, nil
}

// Config returns the config that the client was made with, and the pool's newest pins.
func (c *Client) Config() Config {
	config := c.config
	config.CAPin, config.CoordinatorPin = string(c.gatewayPin.Pin()), string(c.coordinatorPin.Pin())
	return config
}

// Close closes idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// isWord reports whether text can stand in an HTTP header as it is.
func isWord(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > '~' })
}
