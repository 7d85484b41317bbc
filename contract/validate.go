package contract

import (
	"errors"
	"fmt"
	"regexp"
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
	for _, validate := range []func() error{c.validateArgs, c.validateInputs, c.validateOutputs} {
		if err := validate(); err != nil {
			return err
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
		if err := validateName(input.Name, previous); err != nil {
			return fmt.Errorf("input %.220q: %w", input.Name, err)
		}
		switch {
		case input.Kind != Whole && input.Kind != Chunked && input.Kind != Folder:
			return fmt.Errorf("input %q is of the unknown kind %.40q", input.Name, input.Kind)
		case input.Kind == Whole && input.Size > wholeRoom:
			return fmt.Errorf("input %q takes the whole inputs past their limit of %d GiB", input.Name, MaxWholeInputBytes>>30)
		case input.Size > room:
			return fmt.Errorf("input %q takes the inputs past their limit of %d GiB", input.Name, MaxInputBytes>>30)
		case input.Kind == Whole:
			wholeRoom -= input.Size
		}
		previous, room = input.Name, room-input.Size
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
		values := uint64(output.Length) * uint64(max(output.Keep, 1))
		if values > room {
			return fmt.Errorf("output %q: its length (times keep) takes the outputs past their limit of %d values", output.Name, MaxOutputValues)
		}
		previous, room = output.Name, room-values
	}
	return nil
}

func (o Output) validate(previousName string) error {
	switch {
	case o.Type != I64 && o.Type != F64:
		return fmt.Errorf(`type is %.40q, but must be "i64" or "f64"`, o.Type)
	case !o.Reduce.OneRow() && o.Reduce != Top && o.Reduce != Concat:
		return fmt.Errorf(`reduce is %.40q, but must be "sum", "min", "max", "top" or "concat"`, o.Reduce)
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
