package main

import (
	"path/filepath"
	"strings"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// A jobSource is a job file or an export.
type jobSource struct {
	contract *contract.Contract
	file     *jobfile.Job
	export   *bundle.Export
}

func openJobSource(path string, pin poolKeyFlag) (jobSource, error) {
	if strings.EqualFold(filepath.Ext(path), ".toml") {
		file, err := jobfile.Load(path)
		if err != nil {
			return jobSource{}, err
		}
		return jobSource{contract: file.Contract, file: file}, nil
	}
	export, err := pin.open(path)
	if err != nil {
		return jobSource{}, err
	}
	return jobSource{contract: export.Contract, export: export}, nil
}

func (s jobSource) close() {
	if s.export != nil {
		s.export.Close()
	}
}
