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

	"github.com/tidepool-compute/tidepool/internal/timeline"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// quietAfter is when API requests give up on a leader that has frozen or been
// cut off. Analysts must have their refusal within 5 s, long before the link closes.
const quietAfter = 3 * wire.LinkHeartbeat

var (
	errLinkSilent = errors.New("the coordinator fell silent")
	errDeposed    = errors.New("another coordinator has taken over from it")
	errMissedNews = errors.New("the coordinator told of its jobs before it was followed")
)

// A link is one connection to one coordinator for one cell, whether or not that coordinator holds it.
type link struct {
	cell    *cell
	address string
	name    string
	socket  *corkedConn
	conn    *websocket.Conn
	ctx     context.Context
	close   context.CancelCauseFunc
	heard   atomic.Int64 // uptime
	onTrial atomic.Bool
	writing sync.Mutex

	// What the coordinator last said of itself. Guarded by Gateway.mu.
	leading, takesParcels bool
	holderID
	grants       []uint64
	timeline     timeline.Timeline
	coordinators []string
	why          string
	// unheard is the last in which it held the cell, and was not listened to. A holder tells of each job once on a link.
	unheard holderID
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

func (l *link) keepAlive() {
	for wait.For(l.ctx, wire.LinkHeartbeat/2) {
		l.write(nil)
	}
}

func (g *Gateway) addLink(key string, l *link) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if l.cell.links[key] != nil {
		return false
	}
	l.cell.links[key] = l
	return true
}

func (g *Gateway) removeLink(key string, l *link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(l.cell.links, key)
	g.chooseHolder(l.cell)
}

// readLink handles a coordinator's frames until the link fails.
func (g *Gateway) readLink(l *link) error {
	watchdog := time.AfterFunc(wire.LinkSilence, func() { l.close(errLinkSilent) })
	defer watchdog.Stop()
	var buffer bytes.Buffer
	for {
		_, body, err := l.conn.Reader(context.Background())
		if err != nil {
			return err
		}
		buffer.Reset()
		if _, err := buffer.ReadFrom(body); err != nil {
			return err
		}
		watchdog.Reset(wire.LinkSilence)
		l.heard.Store(int64(uptime()))

		frame := new(wire.ToGateway)
		if err := frame.UnmarshalVT(buffer.Bytes()); err != nil {
			return fmt.Errorf("unreadable frame: %w", err)
		}
		if frame.Leadership != nil {
			g.hearLeadership(l, frame.Leadership)
		}
		g.hearHolder(l, frame)
	}
}

func (g *Gateway) hearLeadership(l *link, news *wire.Leadership) {
	line := timeline.Timeline{Epoch: news.Epoch, First: news.Founded}
	if l.cell == g.first {
		g.tellDirectory(l, news, line)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	l.leading, l.takesParcels, l.holderID, l.timeline, l.why = news.Leading, news.TakesParcels, holderID{news.Since, news.Term}, line, news.Why
	l.coordinators, l.grants = news.Coordinators, news.Grants
	g.chooseHolder(l.cell)
	g.dialAll()
}

func (g *Gateway) tellDirectory(l *link, news *wire.Leadership, line timeline.Timeline) {
	if news.Leading && (!l.leading || l.term != news.Term) { // before it gets any request or agent from here
		g.pool.Show(l.ctx, g.toKeepers, l.address)
	}
	// First, since an operator who sees the gateway work with the new coordinators may stop the old ones, and restart it.
	if !news.Leading || len(news.Coordinators) == 0 || g.followsLaterTerm(line, news.Term) {
		g.pool.HearFollower(news.Coordinators)
	} else if err := g.pool.HearLeader(news.Coordinators, line); err != nil {
		g.log.Error("refusing a leader", "address", l.address, "error", err)
	}
}

// confirmLeader tells the directory that the pool is still led, or by whom it is now that a refusal has lapsed.
func (g *Gateway) confirmLeader() {
	var coordinators []string
	var line timeline.Timeline
	g.mu.Lock()
	for cell := 0; cell < len(g.cells); cell++ { // which the first may change
		g.chooseHolder(g.cells[cell])
	}
	if leader := g.first.holder; leader != nil {
		coordinators, line = leader.link.coordinators, leader.link.timeline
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
	leader := g.first.holder
	return leader != nil && leader.term > term && leader.link.timeline == line
}

// hearHolder acts on a frame, unless it is from a coordinator that the gateway does not follow.
func (g *Gateway) hearHolder(l *link, frame *wire.ToGateway) {
	contracts := g.decodeContracts(frame.Jobs)
	g.mu.Lock()
	defer g.mu.Unlock()
	c := l.cell
	if c.holder == nil || c.holder.link != l {
		if l.leading {
			l.unheard = l.holderID
		}
		return
	}
	c.heard = uptime()
	if c == g.first {
		g.led.Store(int64(c.heard))
	}
	for i, terms := range contracts {
		if terms != nil {
			g.announceJob(c, frame.Jobs[i], terms)
		}
	}
	for _, delivery := range frame.Deliveries {
		if delivery.Frame.GetRefusal() != nil && g.sessionIn(c, delivery.Session) != nil {
			g.sessions[delivery.Session].refused = true
		}
	}
	for _, delivery := range frame.Deliveries {
		switch s := g.sessionIn(c, delivery.Session); {
		case s == nil:
		case delivery.BelongsIn != nil:
			g.move(s, *delivery.BelongsIn)
		case delivery.Pass != nil:
			g.becomeGuest(s, delivery.Pass)
		case delivery.Frame != nil:
			g.deliver(c, s, delivery.Frame)
		}
	}
	for _, shipment := range frame.Shipments {
		g.ship(c.holder, shipment)
	}
	c.holder.depot.drop(frame.DroppedParcels...)
	for _, id := range frame.EndedJobs {
		g.endJob(c.number, id)
	}
}
