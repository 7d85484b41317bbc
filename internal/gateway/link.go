package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/tidepool-compute/tidepool/internal/socket"
	"github.com/tidepool-compute/tidepool/internal/timeline"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// quietAfter is when API requests give up on a leader that has frozen or been
// cut off. Analysts must have their refusal within 5 s, long before the link closes.
const quietAfter = 3 * wire.LinkHeartbeat

var (
	errLinkSilent = errors.New("the coordinator fell silent")
	errDeposed    = errors.New("another coordinator leads in a later term")
	errMissedNews = errors.New("the coordinator told of its jobs before it was followed")
)

// A link is one connection to one coordinator, whether or not it leads.
type link struct {
	address string
	name    string
	socket  *corkedConn
	conn    *socket.Conn
	ctx     context.Context
	close   context.CancelCauseFunc
	heard   atomic.Int64  // uptime
	echoMs  atomic.Uint64 // as in [wire.Pulse]
	onTrial atomic.Bool
	writing sync.Mutex

	// What the coordinator last said of itself. Guarded by Gateway.mu.
	leading, takesParcels bool
	term                  uint64
	timeline              timeline.Timeline
	coordinators          []string
	why                   string
	// unheardTerm is the last in which it led, and was not listened to. A leader tells of each job once on a link.
	unheardTerm uint64
}

func (l *link) silence() time.Duration { return uptime() - time.Duration(l.heard.Load()) }

func (l *link) quiet() bool { return l.silence() > quietAfter }

func (l *link) write(frame []byte) {
	l.writing.Lock()
	defer l.writing.Unlock()
	// Closing the link closes the socket, which ends a write that is stuck.
	err := l.socket.gather(func() error { return l.conn.Write(context.Background(), websocket.MessageBinary, frame) })
	if err != nil {
		l.close(err)
	}
}

func (g *Gateway) keepAlive(l *link) {
	for wait.For(l.ctx, wire.LinkHeartbeat/2) {
		l.write(marshal(nil, &wire.FromGateway{Pulse: &wire.Pulse{EchoMs: l.echoMs.Load(), Trouble: g.cache.trouble()}}))
	}
}

func (g *Gateway) addLink(key string, l *link) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.links[key] != nil {
		return false
	}
	g.links[key] = l
	return true
}

func (g *Gateway) removeLink(key string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.links, key)
	g.chooseLeader()
}

// readLink handles a coordinator's frames until the link fails.
func (g *Gateway) readLink(l *link) error {
	watchdog := time.AfterFunc(wire.LinkSilence, func() { l.close(errLinkSilent) })
	defer watchdog.Stop()
	var buffer bytes.Buffer
	var diligence wire.Diligence
	moved := func() {
		watchdog.Reset(wire.LinkSilence)
		l.heard.Store(int64(uptime()))
	}
	for {
		if err := l.conn.Receive(&buffer, moved); err != nil {
			return err
		}
		frame, came := new(wire.ToGateway), time.Now()
		if err := frame.UnmarshalVT(buffer.Bytes()); err != nil {
			return fmt.Errorf("unreadable frame: %w", err)
		}
		if frame.Leadership != nil {
			g.hearLeadership(l, frame.Leadership)
		}
		g.hearLeader(l, frame)
		if diligence.KeepsUp(came) {
			l.echoMs.Store(frame.SentMs)
		} else {
			l.echoMs.Store(0)
		}
	}
}

func (g *Gateway) hearLeadership(l *link, news *wire.Leadership) {
	line := timeline.Timeline{Epoch: news.Epoch, First: news.Founded}
	if news.Leading && (!l.leading || l.term != news.Term) { // before it gets any request or agent from here
		g.pool.Show(l.ctx, g.toKeepers, l.address)
	}
	g.noting.Lock()
	defer g.noting.Unlock()
	// First, since an operator who sees the gateway work with the new coordinators may stop the old ones, and restart it.
	if !news.Leading || len(news.Coordinators) == 0 || g.followsLaterTerm(line, news.Term) {
		g.pool.HearFollower(news.Coordinators)
	} else if err := g.pool.HearLeader(news.Coordinators, line); err != nil {
		g.log.Error("refusing a leader", "address", l.address, "error", err)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	l.leading, l.takesParcels, l.term, l.timeline, l.why = news.Leading, news.TakesParcels, news.Term, line, news.Why
	l.coordinators = news.Coordinators
	g.chooseLeader()
	g.dialAll()
}

// confirmLeader tells the directory that the pool is still led, or by whom it is now that a refusal has lapsed.
func (g *Gateway) confirmLeader() {
	g.noting.Lock()
	defer g.noting.Unlock()
	var coordinators []string
	var line timeline.Timeline
	g.mu.Lock()
	if g.chooseLeader(); g.leader != nil {
		coordinators, line = g.leader.link.coordinators, g.leader.link.timeline
	}
	g.mu.Unlock()
	if len(coordinators) > 0 {
		_ = g.pool.HearLeader(coordinators, line) // the next choice heeds a refusal
	}
}

// followsLaterTerm compares only within one timeline.
func (g *Gateway) followsLaterTerm(line timeline.Timeline, term uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.leader != nil && g.leader.term > term && g.leader.link.timeline == line
}

// hearLeader acts on a frame, unless it is from a coordinator that the gateway does not follow.
func (g *Gateway) hearLeader(l *link, frame *wire.ToGateway) {
	announced := g.decodeJobs(frame.Jobs)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.leader == nil || g.leader.link != l {
		if l.leading {
			l.unheardTerm = l.term
		}
		return
	}
	g.led.Store(int64(uptime()))
	for _, j := range announced {
		g.announceJob(j)
	}
	for _, delivery := range frame.Deliveries {
		if delivery.Frame.GetRefusal() != nil && g.sessions[delivery.Session] != nil {
			g.sessions[delivery.Session].refused = true
		}
	}
	for _, delivery := range frame.Deliveries {
		if s := g.sessions[delivery.Session]; s != nil && delivery.Frame != nil {
			g.deliver(s, delivery.Frame)
		}
	}
	for _, shipment := range frame.Shipments {
		g.ship(shipment)
	}
	g.leader.depot.drop(frame.DroppedParcels...)
	for _, id := range frame.EndedJobs {
		g.endJob(id)
	}
}
