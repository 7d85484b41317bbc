package faults

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/client"
)

// A login is an account's config. A restore ends its token, and the operator then gives it another.
type login struct {
	config atomic.Pointer[client.Config]
	// ended has the tokens that a restore has ended.
	ended sync.Map
}

func newLogin(config client.Config) *login {
	l := &login{}
	l.config.Store(&config)
	return l
}

func (l *login) current() client.Config { return *l.config.Load() }

// end comes before a restored pool serves.
func (l *login) end() { l.ended.Store(l.current().Token, nil) }

func (l *login) renew(token string) {
	config := l.current()
	config.Token = token
	l.config.Store(&config)
}

// isLapse reports whether a client's error only says that a restore has ended its token.
func (l *login) isLapse(pool *client.Client, err error) bool {
	_, ended := l.ended.Load(pool.Config().Token)
	refusal, refused := errors.AsType[*client.Error](err)
	return ended && refused && refusal.Status == http.StatusUnauthorized
}

// A user keeps one client for as long as its login keeps its token.
type user struct {
	*login
	gateways []string

	mu   sync.Mutex
	last *client.Client
}

func (l *login) through(gateways []string) (*user, error) {
	config := l.current()
	config.Gateways = gateways
	first, err := client.New(config)
	return &user{login: l, gateways: gateways, last: first}, err
}

func (u *user) client() *client.Client {
	u.mu.Lock()
	defer u.mu.Unlock()
	if config := u.current(); config.Token != u.last.Config().Token {
		config.Gateways = u.gateways
		u.last.Close()
		u.last, _ = client.New(config) // only its token differs from one that was valid
	}
	return u.last
}
