package peer

import (
	"encoding/json"
	"net/http"
	"slices"
)

// memoryHeader has a [Memory] in JSON.
const memoryHeader = "Tidepool-Memory"

// A Memory is what a gateway or a keeper knows of its pool. It tells each coordinator that it calls,
// so that no second pool is founded, and a restore supersedes all that the node has seen.
type Memory struct {
	// Epoch is zero if it has never followed a leader.
	Epoch uint64 `json:"epoch,omitempty"`
	// Coordinators are the addresses that its last leader gave.
	Coordinators []string `json:"coordinators,omitempty"`
}

// Memory returns what the directory knows.
func (d *Directory) Memory() Memory {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Memory{d.timeline.Epoch, slices.Clone(d.roster)}
}

// Header tells of that, in a request to a coordinator.
func (d *Directory) Header() http.Header {
	text, _ := json.Marshal(d.Memory()) // a plain struct cannot fail
	return http.Header{memoryHeader: {string(text)}}
}

// MemoryIn returns what a request tells of, if it does.
func MemoryIn(r *http.Request) (memory Memory, told bool) {
	if text := r.Header.Get(memoryHeader); text != "" {
		told = json.Unmarshal([]byte(text), &memory) == nil
	}
	return memory, told
}
