package volunteer

// State is what an agent is doing, in a word.
type State string

// The states.
const (
	Stopped State = "stopped"
	// Offline may still be working on leases that it holds.
	Offline State = "offline"
	Resting State = "resting"
	Waiting State = "waiting"
	Working State = "working"
	// Troubled is offering work that the machine then fails to run.
	Troubled State = "troubled"
)

// Status is what an agent is doing, and what it has contributed.
type Status struct {
	Version int   `json:"version"`
	State   State `json:"state"`
	// Why explains a state other than working.
	Why     string `json:"why,omitempty"`
	Gateway string `json:"gateway,omitempty"`

	// Program is the version that runs. Update says why a newer one does not yet, if that is known.
	Program string `json:"program,omitempty"`
	Update  string `json:"update,omitempty"`

	// What the pool said when it last welcomed the agent.
	Worker          uint32 `json:"worker"`
	Owner           string `json:"owner,omitempty"`
	Standing        string `json:"standing,omitempty"`
	ConfirmedShards uint64 `json:"confirmed_shards"`

	Slots       int    `json:"slots"`
	MemoryBytes uint64 `json:"memory_bytes"`
	DiskBytes   uint64 `json:"disk_bytes"`
	Running     int    `json:"running"`
	// Undelivered counts answers that the pool has yet to acknowledge.
	Undelivered int `json:"undelivered"`

	// Shards and CoreSeconds count all work since the machine joined.
	Shards      uint64  `json:"shards"`
	CoreSeconds float64 `json:"core_seconds"`
}

// Status returns the agent's last report.
func (h Home) Status() (Status, error) {
	if err := h.checkJoined(); err != nil {
		return Status{}, err
	}
	if !h.running() {
		return h.lastStatus().stopped("start it with tidepool agent, or as a service with tidepool agent install"), nil
	}
	return h.lastStatus(), nil
}

func (s Status) stopped(why string) Status {
	s.State, s.Why, s.Slots, s.Running, s.Gateway = Stopped, why, 0, 0, ""
	return s
}

// lastStatus starts afresh if the file is lost or damaged, since nothing depends on it.
func (h Home) lastStatus() Status {
	status := Status{Version: formatVersion, State: Offline, Why: "connecting"}
	_ = h.loadJSON(statusFile, &status)
	return status
}
