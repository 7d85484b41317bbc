// Package race makes a connection by whichever of several ways first works.
package race

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"
)

// ErrNoWay is from an attempt that had nothing to try. It is left out of the errors of others.
var ErrNoWay = errors.New("there is no such way")

// An Attempt is one way to connect.
type Attempt func(context.Context) (net.Conn, error)

// First starts each attempt once one before it has failed or had its head start. It returns
// the first connection, or else all the errors, in the attempts' order.
func First(ctx context.Context, headStart time.Duration, attempts []Attempt) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	over := make(chan struct{})
	defer close(over)
	ends, failures := make(chan net.Conn), make([]error, len(attempts))
	for started, ended := 0, 0; ended < len(attempts); {
		var next <-chan time.Time
		if i := started; i < len(attempts) {
			started, next = started+1, time.After(headStart)
			go func() {
				var conn net.Conn
				conn, failures[i] = attempts[i](ctx)
				select {
				case ends <- conn:
				case <-over:
					if conn != nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case conn := <-ends:
			if ended++; conn != nil {
				return conn, nil
			}
		case <-next:
		}
	}
	return nil, inOneLine(failures)
}

func inOneLine(failures []error) (all error) {
	for _, err := range failures {
		switch {
		case errors.Is(err, ErrNoWay):
		case all == nil:
			all = err
		default:
			all = fmt.Errorf("%w; %w", all, err)
		}
	}
	if all == nil {
		return ErrNoWay
	}
	return all
}
