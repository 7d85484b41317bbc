package gateway

import (
	"bufio"
	"errors"
	"net"
	"sync"
)

// A corkedConn can gather writes. A WebSocket client masks and sends 4 KiB at
// a time, which would cost a system call for each answer in a batch.
type corkedConn struct {
	net.Conn
	mu     sync.Mutex
	buffer *bufio.Writer
	corked bool
}

func (c *corkedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, err := c.buffer.Write(p)
	if err == nil && !c.corked {
		err = c.buffer.Flush()
	}
	return n, err
}

// gather holds back what write writes until it returns.
func (c *corkedConn) gather(write func() error) error {
	c.mu.Lock()
	c.corked = true
	c.mu.Unlock()
	err := write()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked = false
	return errors.Join(err, c.buffer.Flush())
}
