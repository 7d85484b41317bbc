package contract

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// Validate returns the first reason why c is not a contract, or nil.
func (c *Contract) Validate() error {
	switch {
	case c.Shards < 1 || c.Shards > MaxShards:
		return fmt.Errorf("shards is %d, but must be from 1 to %d", c.Shards, MaxShards)
	case len(c.Seed) > MaxSeedBytes || !utf8.ValidString(c.Seed):
		return fmt.Errorf("seed must be UTF-8 text of at most %d bytes", MaxSeedBytes)
	case c.MemoryBytes < PageBytes || c.MemoryBytes > MaxMemoryBytes || c.MemoryBytes%PageBytes != 0:
		return fmt.Errorf("memory is %d bytes, but must be whole 64 KiB pages, at least one and below 4 GiB", c.MemoryBytes)
	}
	for _, validate := range []func() error{c.validateArgs, c.validateInputs, c.validateOutputs, c.validateTable, c.validateWorkdir, c.validateVersion5, c.validateOnlyShards} {
		if err := validate(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Contract) validateWorkdir() error {
	if c.ScratchBytes > MaxScratchBytes {
		return fmt.Errorf("scratch is %d bytes, but may be %d GiB", c.ScratchBytes, MaxScratchBytes>>30)
	}
	for _, input := range c.Inputs {
		if c.HasWorkdir() && slices.Contains([]string{"dev", "in", "out", "tmp"}, input.Name) {
			return fmt.Errorf("input %q needs another name, since the working folder has dev, in, out and tmp of its own", input.Name)
		}
	}
	return nil
}

func (c *Contract) validateVersion5() error {
	switch {
	case c.NeedsVersion5() && !c.ShardClocks:
		return errors.New("a job with may_fail, stdout or only_shards gives each shard a clock of its own, so it cannot have shard_clocks = false")
	case c.MayFail > MaxMayFail:
		return fmt.Errorf("may_fail is %d, but must be from 0 to %d", c.MayFail, MaxMayFail)
	case c.Stdout == "":
		return nil
	}
	if err := validateName(c.Stdout, ""); err != nil {
		return fmt.Errorf("stdout is %.220q, but must name a file in /out: %w", c.Stdout, err)
	}
	return nil
}

func (c *Contract) validateOnlyShards() error {
	switch listed := uint64(len(c.OnlyShards)); {
	case listed == 0:
		return nil
	case listed > MaxOnlyShards:
		return fmt.Errorf("only_shards lists %d shards, over the limit of %d", listed, MaxOnlyShards)
	case listed < c.Shards:
		return fmt.Errorf("shards is %d, but only_shards lists only %d", c.Shards, listed)
	}
	end := uint64(MaxShards)
	if c.Table != nil {
		end = c.Table.Rows
	}
	for i, shard := range c.OnlyShards {
		if shard >= end || i > 0 && shard <= c.OnlyShards[i-1] {
			return fmt.Errorf("only_shards has %d, but must rise, and stay below %d", shard, end)
		}
	}
	return nil
}

func (c *Contract) validateArgs() error {
	total := 0
	for i, arg := range c.Args {
		if !utf8.ValidString(arg) || strings.Contains(arg, "\x00") {
			return fmt.Errorf("args: argument %d must be UTF-8 text without a NUL", i+1)
		}
		total += len(arg) + 1
	}
	if total > MaxArgBytes {
		return fmt.Errorf("args take %d bytes, over the limit of %d: put data in an input", total, MaxArgBytes)
	}
	return nil
}

func (c *Contract) validateInputs() error {
	if len(c.Inputs) > MaxInputs {
		return fmt.Errorf("there are %d inputs, over the limit of %d", len(c.Inputs), MaxInputs)
	}
	previous, room, wholeRoom := "", uint64(MaxInputBytes), uint64(MaxWholeInputBytes)
	for _, input := range c.Inputs {
		if err := validateName(input.Name, previous); err != nil && (input.Name != TableInput || previous != "") {
			return fmt.Errorf("input %.220q: %w", input.Name, err)
		}
		if previous = input.Name; input.Kind == Kept {
			if err := input.validateKept(); err != nil {
				return fmt.Errorf("input %q: %w", input.Name, err)
			}
			continue
		}
		switch {
		case input.Source != Source{}:
			return fmt.Errorf("input %q names a source, but holds no kept files", input.Name)
		case input.Kind != Whole && input.Kind != Chunked && input.Kind != Folder:
			return fmt.Errorf("input %q is of the unknown kind %.40q", input.Name, input.Kind)
		case input.Kind == Whole && input.Size > wholeRoom:
			return fmt.Errorf("input %q takes the whole inputs past their limit of %d GiB", input.Name, MaxWholeInputBytes>>30)
		case input.Size > room:
			return fmt.Errorf("input %q takes the inputs past their limit of %d GiB", input.Name, MaxInputBytes>>30)
		case input.Kind == Whole:
			wholeRoom -= input.Size
		}
		room -= input.Size
	}
	return nil
}

func (i Input) validateKept() error {
	switch {
	case i.Source.Shards < 1 || i.Source.Shards > MaxShards:
		return fmt.Errorf("its source has %d shards, but must have from 1 to %d", i.Source.Shards, MaxShards)
	case i.Size > i.Source.Shards*MaxFileBytes:
		return fmt.Errorf("%d files cannot have %d bytes", i.Source.Shards, i.Size)
	}
	if err := validateName(i.Source.Output, ""); err != nil {
		return fmt.Errorf("its source's output: %w", err)
	}
	return nil
}

func (c *Contract) validateOutputs() error {
	if len(c.Outputs) < 1 || len(c.Outputs) > MaxOutputs {
		return fmt.Errorf("there are %d outputs, but a job needs from 1 to %d", len(c.Outputs), MaxOutputs)
	}
	previous, room := "", uint64(MaxOutputValues)
	for _, output := range c.Outputs {
		if err := output.validate(previous); err != nil {
			return fmt.Errorf("output %.220q: %w", output.Name, err)
		}
		values := output.Width()
		if values > room {
			return fmt.Errorf("output %q: its length (times keep) takes the outputs past their limit of %d values", output.Name, MaxOutputValues)
		}
		previous, room = output.Name, room-values
	}
	if c.FileBytes() > MaxShardFileBytes {
		return fmt.Errorf("the outputs' max_size add up to over %d MiB", MaxShardFileBytes>>20)
	}
	return nil
}

func (o Output) validate(previousName string) error {
	switch {
	case o.Reduce == Files && (o.Type != "" || o.Length != 0 || o.Keep != 0):
		return errors.New(`with reduce = "files" a shard may write any bytes, so leave out type, length and keep`)
	case o.Reduce == Files && (o.MaxBytes < 1 || o.MaxBytes > MaxFileBytes):
		return fmt.Errorf("max_size is %d bytes, but must be from 1 byte to %d MiB", o.MaxBytes, MaxFileBytes>>20)
	case o.Reduce == Files:
	case !o.Reduce.OneRow() && o.Reduce != Top && o.Reduce != Concat:
		return fmt.Errorf(`reduce is %.40q, but must be "sum", "min", "max", "top", "concat" or "files"`, o.Reduce)
	case o.Type != I64 && o.Type != F64:
		return fmt.Errorf(`type is %.40q, but must be "i64" or "f64"`, o.Type)
	case o.MaxBytes != 0:
		return errors.New(`max_size applies only to reduce = "files"`)
	case o.Length < 1:
		return errors.New("length must be at least 1")
	case o.Reduce == Top && o.Keep < 1:
		return errors.New(`keep must be at least 1 with reduce = "top"`)
	case o.Reduce != Top && o.Keep != 0:
		return errors.New(`keep applies only to reduce = "top"`)
	}
	return validateName(o.Name, previousName)
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

func validateName(name, previous string) error {
	switch {
	case len(name) > MaxNameBytes:
		return fmt.Errorf("a name has at most %d characters", MaxNameBytes)
	case !namePattern.MatchString(name):
		return errors.New("a name has only ASCII letters, digits, _ . and -, and does not start with . or -")
	case name <= previous:
		return fmt.Errorf("names must be distinct and sorted, but it follows %q", previous)
	}
	return nil
}
