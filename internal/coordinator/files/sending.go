package files

import (
	"context"
	"net/http"
	"time"
)

// sendPatience is how long a frozen gateway keeps its share of [Parts], which all gateways draw on.
const sendPatience = time.Minute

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
