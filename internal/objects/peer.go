package objects

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/internal/peer"
)

// PathPrefix is where a [Store] expects to be mounted. Let only coordinators in.
//
//	PUT NAME                      stores the body, and answers once it is durable
//	GET NAME?offset=0&length=100  reads from this coordinator's own shelf
//	POST parts                    takes a list of [Part], and gives the bytes of each that it has, all in gob
//	GET report                    is its [Report], in JSON
//	GET held                      names the objects on its own disk, one a line
//	GET proved?objects=BOOL       has it read its objects or all that it stores, unless it just has, and says in JSON how that went
//	POST dead                     takes a list of names, and gives those that no ledger will want again, in gob
//	GET pin?below=7               has it delete nothing with a lower stamp, until the request is ended
const PathPrefix = "/objects/1/"

const reportName, heldName, pinName, partsName, deadName, provedName = "report", "held", "pin", "parts", "dead", "proved"

// The errors that callers branch on.
var statuses = map[int]error{http.StatusGone: ErrNotFound, http.StatusInsufficientStorage: ErrFull}

// ServeHTTP answers another coordinator.
func (s *Store) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.routes.ServeHTTP(w, r) }

func (s *Store) newRoutes() *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle("PUT "+PathPrefix+"{name}", s.objectHandler(s.servePut))
	routes.Handle("GET "+PathPrefix+"{name}", s.objectHandler(s.serveGet))
	routes.HandleFunc("GET "+PathPrefix+reportName, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(s.Report()) // the peer asks again
	})
	routes.HandleFunc("GET "+PathPrefix+heldName, func(w http.ResponseWriter, r *http.Request) {
		names, err := s.onOwnDisk(r.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		for _, name := range names {
			fmt.Fprintln(w, name)
		}
	})
	routes.HandleFunc("GET "+PathPrefix+provedName, func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(s.proofOf(r.FormValue("objects") == "true").ask(r.FormValue("removal"))) // the peer asks again
	})
	routes.Handle("POST "+PathPrefix+partsName, peer.Handler(func(r *http.Request, parts []Part) ([][]byte, error) {
		return s.readOwnParts(r.Context(), parts), nil
	}))
	routes.Handle("POST "+PathPrefix+deadName, peer.Handler(func(_ *http.Request, names []Name) ([]Name, error) {
		return s.Inventory.deadAmong(names), nil
	}))
	routes.HandleFunc("GET "+PathPrefix+pinName, s.servePin)
	return routes
}

func (s *Store) objectHandler(serve func(*http.Request, Name) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var answer []byte
		name, err := ParseName(r.PathValue("name"))
		if err == nil {
			peer.PassingNews(w, r, func(ctx context.Context) {
				if s.Bucket == nil {
					peer.Tell(ctx, tellsProgress)
				}
				answer, err = serve(r.WithContext(ctx), name)
			})
		}
		answerWith(w, answer, err)
	}
}

func answerWith(w http.ResponseWriter, answer []byte, err error) {
	if err == nil {
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
		_, _ = w.Write(answer) // the peer counts the bytes
		return
	}
	status := http.StatusInternalServerError
	for code, known := range statuses {
		if errors.Is(err, known) {
			status = code
		}
	}
	http.Error(w, err.Error(), status)
}

func (s *Store) servePut(r *http.Request, name Name) ([]byte, error) {
	data := make([]byte, name.Size)
	for piece := range slices.Chunk(data, pieceBytes) {
		if _, err := io.ReadFull(r.Body, piece); err != nil {
			return nil, err
		}
		peer.Tell(r.Context(), peer.Moved)
	}
	if err := name.Check(data); err != nil {
		return nil, err
	}
	// A coordinator that lags behind the log cannot tell which objects have died. So those that its
	// ledger does not know take at most half of its room. It fetches the live ones as it catches up.
	if space, err := s.Folder.Space(); err == nil && s.Bucket == nil && s.Inventory.unclaimedBytes() > space.Room() {
		return nil, ErrFull
	}
	return nil, s.keep(r.Context(), name, data)
}

const rangeQuery = "offset=%d&length=%d"

func (s *Store) serveGet(r *http.Request, name Name) ([]byte, error) {
	var part Range
	if _, err := fmt.Sscanf(r.URL.RawQuery, rangeQuery, &part.Offset, &part.Length); err != nil || !part.within(name) {
		return nil, fmt.Errorf("%.80q is no range of %s", r.URL.RawQuery, name)
	}
	data, err := s.readHome(r.Context(), name, part)
	for _, earlier := range s.earlierHomes() {
		if lacks(err) {
			data, err = earlier.Read(r.Context(), name, part)
		}
	}
	if lacks(err) {
		err = ErrNotFound
	}
	return data, err
}

// A remote is another coordinator's shelf.
type remote struct {
	Member
	client      peer.Client
	standstills *standstills
	// onPiece is called for each pieceBytes that a read has got.
	onPiece func()
}

const pieceBytes = 32 << 10

func (s *Store) remote(member Member) remote {
	return remote{member, s.client.To(member.Name), &s.standstills, func() {}}
}

// peers returns the other coordinators, those that are known to answer first. They take turns at being the very first.
func (s *Store) peers() (peers []remote) {
	members := slices.Clone(s.Group().Members)
	rand.Shuffle(len(members), func(i, k int) { members[i], members[k] = members[k], members[i] })
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, member := range members {
		if _, answers := s.reports[member.Name]; answers && member.Name != s.Name {
			peers = slices.Insert(peers, 0, s.remote(member))
		} else if member.Name != s.Name {
			peers = append(peers, s.remote(member))
		}
	}
	return peers
}

func (p remote) call(ctx context.Context, method, path string, body []byte, read func(io.Reader) error) error {
	err := p.client.Send(ctx, method, p.Address+PathPrefix+path, body, read)
	if err == nil {
		return nil
	}
	refusal, _ := errors.AsType[peer.Refusal](err)
	return fmt.Errorf("%s: %w", p.Name, cmp.Or(statuses[refusal.Status], err))
}

func (p remote) write(ctx context.Context, name Name, data []byte) error {
	return p.standstills.watch(ctx, p.Name, name.Size, func(ctx context.Context) error {
		return p.call(ctx, http.MethodPut, name.String(), data, nil)
	})
}

func (p remote) Read(ctx context.Context, name Name, part Range) (data []byte, err error) {
	err = p.standstills.watch(ctx, p.Name, part.Length, func(ctx context.Context) error {
		data, err = p.read(ctx, name, part)
		return err
	})
	return data, err
}

func (p remote) read(ctx context.Context, name Name, part Range) (data []byte, err error) {
	err = p.call(ctx, http.MethodGet, fmt.Sprintf("%s?"+rangeQuery, name, part.Offset, part.Length), nil, func(body io.Reader) error {
		data = make([]byte, part.Length)
		for piece := range slices.Chunk(data, pieceBytes) {
			if _, err := io.ReadFull(body, piece); err != nil {
				return err
			}
			p.onPiece()
			peer.Tell(ctx, peer.Moved)
		}
		return nil
	})
	return data, err
}

func (p remote) report(ctx context.Context) (report Report, err error) {
	err = p.call(ctx, http.MethodGet, reportName, nil, func(body io.Reader) error { return json.NewDecoder(body).Decode(&report) })
	return report, err
}

func (p remote) held(ctx context.Context) (names []Name, err error) {
	err = p.call(ctx, http.MethodGet, heldName, nil, func(body io.Reader) error {
		lines := bufio.NewScanner(body)
		for lines.Scan() {
			name, err := ParseName(lines.Text())
			if err != nil {
				return err
			}
			names = append(names, name)
		}
		return lines.Err()
	})
	return names, err
}
