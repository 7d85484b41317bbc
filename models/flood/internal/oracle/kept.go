package oracle

import (
	"bytes"
	"crypto/sha256"
	_ "embed" // for the equations
	"encoding/gob"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

var keep = flag.Bool("keep-oracle", false, "write the floods that the oracle has had to solve to testdata/oracle")

//go:embed oracle.go
var equations []byte

// An End is how a flood stood after the river's Seconds.
type End struct {
	Depth []float32
	// Lost is [Flood.Lost].
	Lost float64
	// Question is the hash of all that decides the rest.
	Question [sha256.Size]byte
}

// Solve is [Flood.Run], which takes seconds and depends on nothing that a test looks at. So the answer
// comes from the package's testdata/oracle/NAME, unless the river or the oracle has changed since.
func Solve(t testing.TB, name string, r *hydro.River, size float64) (end End) {
	f, path := New(r), filepath.Join("testdata", "oracle", name)
	question := sha256.Sum256(fmt.Append(bytes.Clone(equations), size, f.faces, f.necks, f.sources, r.Terrain.Bed, r.Terrain.Columns, r.Terrain.CellSize,
		r.Settings.Alpha, r.Settings.Manning, r.Settings.DryDepth, r.Inflows, r.Outlets, r.Seconds))
	if kept, err := os.ReadFile(path); err == nil && gob.NewDecoder(bytes.NewReader(kept)).Decode(&end) == nil && end.Question == question {
		return end
	}
	t.Logf("the oracle solves %s anew; -keep-oracle saves that time", name)
	end = End{Lost: f.Run(size).Lost(), Question: question}
	for _, depth := range f.Depth {
		end.Depth = append(end.Depth, float32(depth))
	}
	if *keep {
		var file bytes.Buffer
		_ = gob.NewEncoder(&file).Encode(end) // a buffer takes anything
		if err := os.WriteFile(path, file.Bytes(), 0o644); err != nil {
			t.Error(err)
		}
	}
	return end
}
