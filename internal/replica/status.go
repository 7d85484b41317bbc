package replica

// A Role is what a member does now.
type Role string

// The roles. Only a leader and followers vote.
const (
	Waiting  Role = "waiting" // knows no leader, or is not yet admitted
	Learner  Role = "learner" // catching up
	Follower Role = "follower"
	Leader   Role = "leader"
)

// A Member is one disk's place in the group. A coordinator that loses its disk
// keeps its name, and comes back under a new id.
type Member struct {
	ID      uint64 `json:"id,string"`
	Name    string `json:"name"`
	Address string `json:"address"`
	Voter   bool   `json:"voter"`
}

// Status is one member's own view, which may be stale.
type Status struct {
	Name          string   `json:"name"`
	Role          Role     `json:"role"`
	Leader        string   `json:"leader,omitempty"`
	LeaderAddress string   `json:"leader_address,omitempty"`
	Members       []Member `json:"members"`
	Term          uint64   `json:"term"`
	Committed     uint64   `json:"committed"`
	Applied       uint64   `json:"applied"`
	// Why says in words what the member waits for, if anything.
	Why string `json:"why,omitempty"`
}
