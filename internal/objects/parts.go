package objects

import (
	"bytes"
	"context"
	"encoding/gob"
	"io"
	"net/http"
)

// A Part is a range of an object.
type Part struct {
	Name  Name
	Range Range
}

// ReadParts is [Store.Read] for many small parts, with one request at most to each other coordinator.
// It gives nil for a part that it could not read, and [Store.Get] then tells why.
func (s *Store) ReadParts(ctx context.Context, parts []Part) [][]byte {
	found := s.readOwnParts(ctx, parts)
	for _, other := range s.peers() {
		var places []int
		var lacking []Part
		for place, data := range found {
			if data == nil {
				places, lacking = append(places, place), append(lacking, parts[place])
			}
		}
		if lacking == nil {
			break
		}
		if theirs, err := other.readParts(ctx, lacking); err == nil && len(theirs) == len(places) {
			for i, place := range places {
				found[place] = theirs[i]
			}
		}
	}
	return found
}

func (s *Store) readOwnParts(ctx context.Context, parts []Part) [][]byte {
	found := make([][]byte, len(parts))
	for i, part := range parts {
		if part.Range.within(part.Name) && s.Inventory.isHeld(part.Name) {
			found[i], _ = s.home.Read(ctx, part.Name, part.Range) // nil then
		}
	}
	return found
}

func (s *Store) serveParts(w http.ResponseWriter, r *http.Request) {
	var parts []Part
	if err := gob.NewDecoder(r.Body).Decode(&parts); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	_ = gob.NewEncoder(w).Encode(s.readOwnParts(r.Context(), parts)) // the peer asks another
}

func (p peer) readParts(ctx context.Context, parts []Part) (found [][]byte, err error) {
	ctx, stop := context.WithTimeout(ctx, transferPatience)
	defer stop()
	var request bytes.Buffer
	if err := gob.NewEncoder(&request).Encode(parts); err != nil {
		return nil, err
	}
	err = p.call(ctx, http.MethodPost, partsName, request.Bytes(), func(body io.Reader) error { return gob.NewDecoder(body).Decode(&found) })
	return found, err
}
