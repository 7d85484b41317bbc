package files

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/contract"
)

const (
	// sendingBytes bounds the files that are in memory on their way to one gateway.
	sendingBytes = 2 * contract.MaxFileBytes
	// sendPatience is how long a frozen gateway keeps one of them there.
	sendPatience = time.Minute
)

// sendingRooms has a semaphore for each gateway, so that one which is frozen holds up no other.
type sendingRooms struct{ byGateway sync.Map }

func (rooms *sendingRooms) enter(ctx context.Context, gateway string, bytes uint64) (leave func(), err error) {
	found, _ := rooms.byGateway.LoadOrStore(gateway, semaphore.NewWeighted(sendingBytes))
	room, weight := found.(*semaphore.Weighted), int64(min(bytes, contract.MaxFileBytes))
	return func() { room.Release(weight) }, room.Acquire(ctx, weight)
}

func gatewayOf(r *http.Request) string {
	if r.TLS == nil || len(r.TLS.PeerCertificates) == 0 {
		return ""
	}
	return r.TLS.PeerCertificates[0].Subject.CommonName
}

// A timedResponse fails a write that stands still.
type timedResponse struct {
	http.ResponseWriter
	ctx context.Context
}

func (w timedResponse) Write(p []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(sendPatience)) // fails only if the connection has
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}
