package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/replay"
)

func newInspectCommand() *cobra.Command {
	var pin poolKeyFlag
	cmd := command("inspect FILE [OTHER]", "Check and describe an export, or compare two contracts", "tidepool inspect study.zip\ntidepool inspect study.zip job.toml",
		func(cmd *cobra.Command, args []string) error {
			var sources []jobSource
			for _, path := range args {
				source, err := openJobSource(cmd, path, pin)
				if err != nil {
					return err
				}
				defer source.close()
				sources = append(sources, source)
			}
			switch first := sources[0]; {
			case len(sources) == 2:
				return printDifferences(cmd, first, sources[1])
			case first.export != nil:
				return printExport(cmd, first.export, pin.provenance(first.export))
			default:
				result := map[string]any{"contract_hash": first.contract.Hash(), "contract": first.contract}
				return cli.Print(cmd, result, func(w io.Writer) { writeContract(w, first.contract) })
			}
		})
	cmd.Long = `Inspect checks every hash in an export and its signature, and runs no shard.
Given a job file (*.toml), it shows the contract. Given two files of either kind, it shows how their contracts differ.`
	pin.register(cmd)
	return cmd
}

func printExport(cmd *cobra.Command, export *bundle.Export, signed provenance) error {
	seal := export.Seal
	result := struct {
		Job          string             `json:"job"`
		Name         string             `json:"name"`
		Assurance    string             `json:"assurance"`
		ContractHash contract.Hash      `json:"contract_hash"`
		ResultHash   contract.Hash      `json:"result_hash"`
		Contract     *contract.Contract `json:"contract"`
		Submitted    contract.Hash      `json:"submitted_kernel"`
		SameKernel   bool               `json:"submitted_admits_to_kernel"`
		FailedShards []uint64           `json:"failed_shards,omitempty"`
		Subtrees     int                `json:"subtrees"`
		Parts        []bundle.Part      `json:"parts"`
		provenance
	}{
		seal.Job, seal.Name, seal.AssuranceName(), seal.Contract, seal.Result, export.Contract, seal.Submitted,
		true, export.Root.FailedShards(), len(export.Subtrees), export.Parts(), signed,
	}
	return cli.Print(cmd, result, func(w io.Writer) {
		writeField(w, "job", seal.Job)
		writeField(w, "name", seal.Name)
		writeField(w, "assurance", seal.AssuranceName())
		writeField(w, "result hash", seal.Result.String())
		writeMissing(w, result.FailedShards)
		writeContract(w, export.Contract)
		fmt.Fprintln(w, "\nParts:")
		for _, part := range result.Parts {
			fmt.Fprintf(w, "  %-28s %s\n", part.Name, humanize.IBytes(part.Size))
		}
		fmt.Fprintln(w)
		signed.write(w)
		writeField(w, "hashes", fmt.Sprintf("all sound, and the %s subtrees fold to the result", count(result.Subtrees)))
		writeField(w, "kernel", "kernel.wasm is what this release makes of kernel-submitted.wasm")
		writeField(w, "shards", "none were run: use `tidepool replay` or `tidepool audit`")
	})
}

func writeContract(w io.Writer, c *contract.Contract) {
	writeField(w, "contract hash", c.Hash().String())
	fmt.Fprintln(w, "\nContract:")
	fields := c.Fields()
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		fmt.Fprintf(w, "  %-28s %s\n", name, fields[name])
	}
}

// printDifferences fails only if two exports give one contract two results.
func printDifferences(cmd *cobra.Command, first, second jobSource) error {
	differences := contract.Diff(first.contract, second.contract)
	hashes := []contract.Hash{first.contract.Hash(), second.contract.Hash()}
	result := map[string]any{"same_contract": len(differences) == 0, "contract_hashes": hashes, "differences": differences}
	twoResults := len(differences) == 0 && first.export != nil && second.export != nil
	if twoResults {
		err := replay.Compare(first.export, second.export)
		if mismatch, ok := errors.AsType[*replay.Mismatch](err); ok {
			return fmt.Errorf("MISMATCH: the contracts are the same, but the exports are not: the first subtree that differs is %v", mismatch.Subtree.Block)
		} else if err != nil {
			return err
		}
		result["result_hash"] = first.export.Seal.Result
	}
	return cli.Print(cmd, result, func(w io.Writer) {
		if len(differences) == 0 {
			fmt.Fprintf(w, "The contracts are the same: %v\n", hashes[0])
		}
		if twoResults {
			fmt.Fprintf(w, "So are all subtrees, and the result: %v\n", first.export.Seal.Result)
		}
		for _, d := range differences {
			fmt.Fprintf(w, "%s\n  - %s\n  + %s\n", d.Field, d.First, d.Second)
		}
	})
}
