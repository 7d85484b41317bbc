package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/compare"
	"github.com/tidepool-compute/tidepool/internal/syspath"
)

// A nativeCheck sets a shard's outputs against the files of the model's native build.
type nativeCheck struct {
	folder string
	rules  compare.Rules
	files  map[string][]byte
}

func (n *nativeCheck) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&n.folder, "compare", "", "check each output against the native build's file of that name in this `folder`")
	cmd.Flags().Float64Var(&n.rules.Tolerance, "tolerance", 1e-9, "with --compare, the `share` by which two numbers may differ")
	cmd.Flags().Func("ignore", "with --compare, leave out lines that match this regular `expression`", func(text string) error {
		pattern, err := regexp.Compile(text)
		if err == nil && pattern.MatchString("") && pattern.MatchString("\x00") {
			return errors.New("it matches every line")
		}
		n.rules.Ignore = append(n.rules.Ignore, pattern)
		return err
	})
}

// load comes before the shard, which may take an hour.
func (n *nativeCheck) load(cmd *cobra.Command, c *contract.Contract) (err error) {
	switch given := cmd.Flags().Changed; {
	case !given("compare") && !given("tolerance") && !given("ignore"):
		return nil
	case n.folder == "":
		return errors.New("--compare must name the folder of the native build's files")
	case !(0 <= n.rules.Tolerance && n.rules.Tolerance < 1):
		return errors.New("--tolerance must be a share below 1, such as 0.001")
	}
	n.files = map[string][]byte{}
	for _, output := range c.Outputs {
		if n.files[output.Name], err = os.ReadFile(filepath.Join(syspath.Clean(n.folder), output.Name)); err != nil {
			return fmt.Errorf("--compare needs the native build's file for each output: %w", err)
		}
	}
	return nil
}

// verdicts are by the output's name.
type verdicts map[string]compare.Verdict

func (all verdicts) err() error {
	for _, v := range all {
		if v.Differences > 0 {
			return errors.New("the kernel and the native build disagree")
		}
	}
	return nil
}

func (all verdicts) write(w io.Writer, c *contract.Contract) {
	if len(all) == 0 {
		return
	}
	fmt.Fprintln(w, "\nAgainst the native build:")
	for _, output := range c.Outputs {
		v := all[output.Name]
		fmt.Fprintf(w, "  %s: %s of %s %s agree", output.Name, count(uint64(v.Compared-v.Differences)), count(uint64(v.Compared)), v.Unit)
		if v.LargestGap > 0 {
			fmt.Fprintf(w, ", and numbers differ by up to %.2g of their size", v.LargestGap)
		}
		if v.First != "" {
			fmt.Fprint(w, strings.ReplaceAll(". The first difference:\n"+v.First, "\n", "\n    "))
		}
		fmt.Fprintln(w)
	}
}
