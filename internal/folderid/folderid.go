// Package folderid tells a folder from its copies, by what the file system knows and no copy takes along.
package folderid

import "time"

// An ID is the same for as long as a folder stays on its file system, under whatever name.
type ID struct {
	// Text differs for every copy.
	Text string
	// Born is when the folder was made. It is zero where the system does not say, or lets a copy keep that date.
	Born time.Time
}
