package replica

import (
	"io"
	"net/http"
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica/link"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// PathPrefix is where a [Host] expects to be mounted. Let only coordinators in.
const PathPrefix = link.PathPrefix

const snapshotRetry = 500 * time.Millisecond

func (h *Host) newLinks() *link.Links[Message] {
	return link.New(h.ctx, link.Config[Message]{
		TLS: h.cfg.TLS, Logger: h.cfg.Logger, Patience: h.cfg.Patience,
		Queue:  2 * inflightMessages, // Raft's own limit on messages in flight keeps a healthy link below this
		Append: appendSized, Read: readMessage, Sender: func(m Message) string { return m.From },
		// The node is made later, since it sends as it starts.
		Receive:         func(m Message) { h.node.Step(m) },
		ReceiveSnapshot: func(r io.Reader) error { return h.node.ReceiveSnapshot(r) },
		Lost:            func(name string) { h.node.Lost(name) },
	})
}

// ServeHTTP takes one stream from a peer.
func (h *Host) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !h.enter() {
		http.Error(w, errStopped.Error(), http.StatusServiceUnavailable)
		return
	}
	defer h.busy.Done()
	h.links.ServeHTTP(w, r)
}

// send may drop the message, and Raft then sends it again.
func (h *Host) send(address string, m Message) { h.links.Send(address, m, m.Bulk()) }

func (h *Host) sendSnapshot(address string, s *Snapshot) {
	send := func() {
		endTransfer := func() {}
		err := h.links.SendSnapshot(address, func(w io.Writer) error {
			endTransfer = h.BeginTransfer()
			return s.Stream(w)
		})
		if endTransfer(); err != nil {
			wait.For(h.ctx, snapshotRetry) // Raft tries again as soon as it is told
		}
		s.Finish(err)
	}
	if !h.spawn(send) {
		go s.Finish(errStopped)
	}
}
