package main

import (
	"archive/zip"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/replay"
)

// poolKeyFlag pins the key that must have signed an export.
type poolKeyFlag struct {
	key     bundle.PublicKey
	history *pki.History
}

func (f *poolKeyFlag) register(cmd *cobra.Command) {
	cmd.Flags().TextVar(&f.key, "pool-key", f.key, "refuse an export that this `key` did not sign")
	cmd.Flags().Func("pool-keys", "or that no key in this `file` of the pool's signed in its time", func(path string) error {
		history, err := pki.ReadHistory(path)
		f.history = &history
		return err
	})
	cmd.MarkFlagsMutuallyExclusive("pool-key", "pool-keys")
}

// open is [bundle.Open] for an export that must be signed as the flags say, and hold the source of its kernel.
func (f *poolKeyFlag) open(path string) (*bundle.Export, error) {
	export, err := bundle.Open(path, f.key)
	if err != nil && isStudyExport(path) {
		return nil, fmt.Errorf("%s is a flood study's export, not one job's: give it to `tidepool flood verify`, or unpack it and give this command each file in jobs/", path)
	} else if err != nil {
		return nil, err
	}
	if err = f.checkHistory(path, export.Seal); err == nil {
		err = replay.CheckKernel(export)
	}
	if err != nil {
		export.Close()
		return nil, err
	}
	return export, nil
}

func isStudyExport(path string) bool {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return false
	}
	defer archive.Close()
	has := func(name string) bool {
		return slices.ContainsFunc(archive.File, func(part *zip.File) bool { return part.Name == name })
	}
	return has("study.json") && !has("seal.txt")
}

// checkHistory applies --pool-keys to a seal in the file at path.
func (f *poolKeyFlag) checkHistory(path string, seal bundle.Seal) error {
	if f.history == nil {
		return nil
	}
	if err := f.history.Check(seal.PoolKey, seal.SealedAt); err != nil {
		return fmt.Errorf("%s is not shown to be that pool's: %w", path, err)
	}
	return nil
}

// A provenance says who vouches for an export, and which results it builds on.
type provenance struct {
	// Signature is "pinned", "unpinned" or "unsigned".
	Signature string           `json:"signature"`
	PoolKey   bundle.PublicKey `json:"pool_key,omitempty"`
	// An export has the first time if it is signed, and otherwise the second.
	SealedAt  time.Time     `json:"sealed_at,omitzero"`
	WrittenAt time.Time     `json:"written_at,omitzero"`
	Links     []bundle.Link `json:"links,omitempty"`
	// Sources has the contract hashes of the jobs whose kept files it rests on.
	Sources []contract.Hash `json:"source_contracts,omitempty"`
}

func (f *poolKeyFlag) provenance(export *bundle.Export) provenance {
	var sources []contract.Hash
	for _, source := range export.Sources {
		sources = append(sources, source.Contract.Hash())
	}
	if export.Seal.PoolKey == nil {
		return provenance{Signature: "unsigned", WrittenAt: export.Seal.SealedAt, Links: export.Links(), Sources: sources}
	}
	p := provenance{Signature: "unpinned", PoolKey: export.Seal.PoolKey, SealedAt: export.Seal.SealedAt, Links: export.Links(), Sources: sources}
	if f.key != nil || f.history != nil {
		p.Signature = "pinned"
	}
	return p
}

func (p provenance) write(w io.Writer) {
	for _, link := range p.Links {
		writeField(w, "input", fmt.Sprintf("%s is the result %v, which its own export must prove", link.Input, link.Result))
	}
	for _, source := range p.Sources {
		writeField(w, "source", fmt.Sprintf("%.12s… is in the export, to make each of its files that a shard opens", source))
	}
	if p.PoolKey == nil {
		writeField(w, "written at", p.WrittenAt.Format(time.RFC3339))
	} else {
		writeField(w, "sealed at", p.SealedAt.Format(time.RFC3339))
	}
	writeField(w, "pool key", p.PoolKey.String())
	writeField(w, "signature", map[string]string{
		"pinned":   "good, and by the key that you gave",
		"unpinned": "good, but anyone can make a key: only --pool-key shows which pool sealed this, and when",
		"unsigned": "NONE: no pool vouches for this file or its time",
	}[p.Signature])
}

// jobOf returns an export as a job, of which so many shards were run here.
func jobOf(export *bundle.Export, runs uint64) client.Job {
	job := client.Computed(export.Seal.Name, export.Contract, export.Root)
	job.ID, job.Runs = export.Seal.Job, runs
	if export.Seal.PoolKey == nil {
		job.State = "unsigned" // no pool has sealed it
	}
	return job
}
