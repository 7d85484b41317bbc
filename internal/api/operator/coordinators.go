package operator

import (
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/exchange"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/coordinator/backup"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/replica/host"
)

// Learner is the role of a coordinator that has no vote yet.
const Learner = string(replica.Learner)

// ViewCoordinators has one entry for each name, though a coordinator is two members while it changes disks.
func ViewCoordinators(status replica.Status) (coordinators []client.Coordinator) {
	for _, member := range status.Members {
		view := client.Coordinator{Name: member.Name, Address: member.Address, Role: Learner, Reachable: member.Reachable, Behind: member.Behind, Rules: member.Version}
		if member.Name == status.Leader {
			view.Role = string(replica.Leader)
		} else if member.Voter {
			view.Role = string(replica.Follower)
		}
		if at := slices.IndexFunc(coordinators, func(c client.Coordinator) bool { return c.Name == member.Name }); at < 0 {
			coordinators = append(coordinators, view)
		} else if view.Reachable {
			coordinators[at] = view
		}
	}
	return coordinators
}

// changeMembers records a request, carries it out, and answers with the coordinators as they then are.
func (s *Server) changeMembers(c *gate.Call, request string, change func(*host.Host) error) (any, error) {
	pool, err := s.ReadPool()
	if err == nil {
		err = c.Once(func() error {
			if err := c.Note("asked to %s", request); err != nil {
				return err
			}
			return change(s.node.Replica())
		})
	}
	pool.Coordinators = ViewCoordinators(s.node.Replica().Status())
	return pool, err
}

// AddCoordinator answers POST /coordinators.
func (s *Server) AddCoordinator(c *gate.Call, added client.NewCoordinator) (any, error) {
	return s.changeMembers(c, fmt.Sprintf("add coordinator %.80q at %.300q", added.Name, added.Address), func(*host.Host) error {
		defer c.ShowLife()()
		return s.node.AddMember(c.Context(), added.Name, added.Address)
	})
}

func (s *Server) namedCoordinator(c *gate.Call) (client.Coordinator, error) {
	for _, coordinator := range ViewCoordinators(s.node.Replica().Status()) {
		if coordinator.Name == c.PathValue("name") {
			return coordinator, nil
		}
	}
	return client.Coordinator{}, refuse.With(http.StatusNotFound, "no coordinator is named %.80q", c.PathValue("name"))
}

// RemoveCoordinator answers DELETE /coordinators/{name}.
func (s *Server) RemoveCoordinator(c *gate.Call) (any, error) {
	removed, err := s.namedCoordinator(c)
	if err != nil {
		return nil, err
	}
	request, acceptLoss := "remove coordinator "+removed.Name, c.URL.Query().Get("accept_loss") == "true"
	if acceptLoss {
		request += ", accepting the loss of what only it holds"
	}
	return s.changeMembers(c, request, func(*host.Host) error {
		defer c.ShowLife()()
		return s.node.RemoveMember(c.Context(), removed.Name, acceptLoss)
	})
}

// DrainCoordinator answers POST /coordinators/{name}/drain.
func (s *Server) DrainCoordinator(c *gate.Call) (any, error) {
	drained, err := s.namedCoordinator(c)
	if err != nil {
		return nil, err
	}
	return s.changeMembers(c, "drain coordinator "+drained.Name, func(host *host.Host) error {
		if drained.Name != host.Status().Name {
			return nil // only the leader gets here, and the others hold nothing that a stop would lose
		}
		return host.TransferLeadership(c.Context())
	})
}

// GetBackup answers GET /backup.
func (s *Server) GetBackup(c *gate.Call) (any, error) {
	write := func(w io.Writer) error { return backup.Write(c.Context(), s.node, w) }
	return exchange.Download{ContentType: "application/octet-stream", Filename: "tidepool.backup", Write: write}, c.Note("took a backup")
}
