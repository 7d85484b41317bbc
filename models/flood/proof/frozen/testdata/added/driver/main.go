// Command driver checks or writes a study's export.
//
//	driver verify EXPORT              leaves its jobs unpacked in the temporary folder
//	driver export RESULTS STUDY FILE  finds the jobs there, and asks the host for the study's files
package main

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"log"
	"os"

	"github.com/tidepool-compute/tidepool/models/flood/proof"
)

// These have the fields of package frozen's.
type (
	verdict struct {
		Link, Problem string
		Results       []byte
		RawFiles      int
		Figures       []string
		Jobs          string
	}
	message struct {
		File            string
		Database, Query string
		Verdict         verdict
	}
)

var toHost, fromHost = gob.NewEncoder(os.Stdout), gob.NewDecoder(os.Stdin)

func main() {
	var v verdict
	var err error
	if os.Args[1] == "verify" {
		v, err = verify(os.Args[2])
	} else {
		v.RawFiles, err = proof.ExportFrom(os.Args[4], os.Args[3], locate, os.Args[2], os.TempDir())
	}
	if link, ok := errors.AsType[*proof.LinkError](err); ok {
		v, err = verdict{Link: link.Link, Problem: link.Err.Error()}, nil
	}
	if err == nil {
		err = toHost.Encode(message{Verdict: v})
	}
	if err != nil {
		log.Fatal(err)
	}
}

func verify(path string) (verdict, error) {
	opened, err := proof.Open(context.Background(), path, nil)
	if err != nil {
		return verdict{}, err
	}
	results, err := json.Marshal(opened.Results)
	return verdict{Results: results, RawFiles: opened.RawFiles, Figures: opened.Figures, Jobs: opened.Dir()}, err
}

var located = map[string]string{}

// locate has the host copy each file once.
func locate(name string) string {
	path, known := located[name]
	if !known {
		if err := errors.Join(toHost.Encode(message{File: name}), fromHost.Decode(&path)); err != nil {
			log.Fatal(err)
		}
		located[name] = path
	}
	return path
}
