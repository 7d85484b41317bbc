// Command driver rebuilds the export that its argument names, and leaves its jobs unpacked in the temporary folder.
package main

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"log"
	"os"
	"path/filepath"

	"github.com/tidepool-compute/tidepool/models/flood/proof"
)

// These have the fields of package method1's.
type (
	verdict struct {
		Link, Problem string
		Results       []byte
		RawFiles      int
		Figures       []string
		Jobs          string
	}
	message struct {
		Database, Query string
		Verdict         verdict
	}
)

var toHost, fromHost = gob.NewEncoder(os.Stdout), gob.NewDecoder(os.Stdin)

func main() {
	var v verdict
	opened, err := proof.Open(context.Background(), os.Args[1], nil)
	if link, ok := errors.AsType[*proof.LinkError](err); ok {
		v.Link, v.Problem, err = link.Link, link.Err.Error(), nil
	} else if err == nil {
		unpacked, _ := filepath.Glob(filepath.Join(os.TempDir(), "tidepool-verify-*"))
		v.RawFiles, v.Figures, v.Jobs = opened.RawFiles, opened.Figures, unpacked[0]
		v.Results, err = json.Marshal(opened.Results)
	}
	if err == nil {
		err = toHost.Encode(message{Verdict: v})
	}
	if err != nil {
		log.Fatal(err)
	}
}
