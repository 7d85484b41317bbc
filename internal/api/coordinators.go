package api

import (
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator/backup"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

const learner = string(replica.Learner)

// viewCoordinators has one entry for each name, though a coordinator is two members while it changes disks.
func viewCoordinators(status replica.Status) (coordinators []client.Coordinator) {
	for _, member := range status.Members {
		view := client.Coordinator{Name: member.Name, Address: member.Address, Role: learner, Reachable: member.Reachable, Behind: member.Behind, Rules: member.Version}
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
func (s *server) changeMembers(c *call, request string, change func(*replica.Host) error) (any, error) {
	pool, err := s.readPool()
	if err == nil {
		err = s.once(c, func() error {
			if err := s.note(c, "asked to %s", request); err != nil {
				return err
			}
			return change(s.node.Replica())
		})
	}
	pool.Coordinators = viewCoordinators(s.node.Replica().Status())
	return pool, err
}

func (s *server) addCoordinator(c *call, added client.NewCoordinator) (any, error) {
	return s.changeMembers(c, fmt.Sprintf("add coordinator %.80q at %.300q", added.Name, added.Address), func(*replica.Host) error {
		defer c.showLife()()
		return s.node.AddMember(c.Context(), added.Name, added.Address)
	})
}

func (s *server) namedCoordinator(c *call) (client.Coordinator, error) {
	for _, coordinator := range viewCoordinators(s.node.Replica().Status()) {
		if coordinator.Name == c.PathValue("name") {
			return coordinator, nil
		}
	}
	return client.Coordinator{}, refuse(http.StatusNotFound, "no coordinator is named %.80q", c.PathValue("name"))
}

func (s *server) removeCoordinator(c *call) (any, error) {
	removed, err := s.namedCoordinator(c)
	if err != nil {
		return nil, err
	}
	request, acceptLoss := "remove coordinator "+removed.Name, c.isOn("accept_loss")
	if acceptLoss {
		request += ", accepting the loss of what only it holds"
	}
	return s.changeMembers(c, request, func(*replica.Host) error {
		defer c.showLife()()
		return s.node.RemoveMember(c.Context(), removed.Name, acceptLoss)
	})
}

func (s *server) drainCoordinator(c *call) (any, error) {
	drained, err := s.namedCoordinator(c)
	if err != nil {
		return nil, err
	}
	return s.changeMembers(c, "drain coordinator "+drained.Name, func(host *replica.Host) error {
		if drained.Name != host.Status().Name {
			return nil // only the leader gets here, and the others hold nothing that a stop would lose
		}
		return host.TransferLeadership(c.Context())
	})
}

func (s *server) getBackup(c *call) (any, error) {
	write := func(w io.Writer) error { return backup.Write(c.Context(), s.node, w) }
	return download{"application/octet-stream", "tidepool.backup", write}, s.note(c, "took a backup")
}
