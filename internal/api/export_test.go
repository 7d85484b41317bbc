package api

import (
	"github.com/tidepool-compute/tidepool/internal/api/gate"
)

// A Route is an entry of the route table, for tests that must not miss one.
type Route struct {
	Method, Path              string
	Analysts, Operators, Page bool
}

func Routes() (all []Route) {
	for _, r := range new(server).routes() {
		all = append(all, Route{r.method, r.path, r.rights&gate.Analysts != 0, r.rights&gate.Operators != 0, r.rights&gate.Page != 0})
	}
	return all
}
