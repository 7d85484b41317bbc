package sandbox

import (
	"bytes"
	"context"
	"encoding/gob"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/sandbox/internal/child"
	"github.com/tidepool-compute/tidepool/sandbox/internal/engine"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasi"
)

const (
	traceRole = "trace"
	// mostCalls reach past those of a library's abort, and fit a screen.
	mostCalls = 8
)

func init() { child.Serve(traceRole, serveTrace) }

// A traceReport is from the child. It asks for bytes of an input, or for a kept file's place, until it has ended.
type traceReport struct {
	Kind           reportKind
	Input          int
	Offset, Length uint64

	Trap  string
	Calls []string
}

// IsTrap reports whether a [Failure]'s reason is one that [Trace] can place.
func IsTrap(reason string) bool { return strings.HasPrefix(reason, "trapped") }

// Trace runs a shard that has trapped once more, to name the calls that were under way, innermost first. Each has its
// line if the kernel was built with debugging data. There are none if ctx ends first, or if the shard does not trap for that reason again.
//
// It is only advice, and no part of any answer. The kernel runs as it was submitted, without the steps
// around wazero's faults, so it gets a child process, which is confined where the system allows.
func Trace(ctx context.Context, c *contract.Contract, submitted []byte, set *inputs.Set, shard uint64, reason string) []string {
	var job bytes.Buffer
	p, err := child.Start(traceRole)
	if err != nil {
		return nil
	}
	end := func() { _ = p.End() }
	defer end()
	defer context.AfterFunc(ctx, end)()
	reader := set.NewReader()
	defer reader.Release()
	if err = gob.NewEncoder(&job).Encode(cellJob{Contract: c, Indexes: set.Indexes}); err == nil {
		err = p.Send(shard, job.Bytes(), submitted)
	}
	for err == nil {
		var r traceReport
		_, err = p.Receive(&r, maxReadBytes)
		switch {
		case err == nil && r.Kind == reportFailure && strings.HasPrefix(reason, r.Trap):
			return r.Calls
		case err != nil || r.Kind == reportFailure || r.Input < 0 || r.Input >= len(c.Inputs) || r.Length > maxReadBytes:
			return nil
		}
		place, data := inputs.Chunk{}, make([]byte, r.Length)
		if r.Kind == reportOpen {
			place, err = reader.OpenKept(ctx, r.Input, r.Offset)
		} else {
			err = reader.ReadAt(ctx, r.Input, data, r.Offset)
		}
		if err == nil {
			err = p.Send(place, data)
		}
	}
	return nil
}

func serveTrace(link *child.Link) error {
	var shard uint64
	var job cellJob
	parts, err := link.Receive(&shard, math.MaxUint64)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(parts[0])).Decode(&job)
	}
	if err != nil {
		return err
	}
	answers := make(chan traceAnswer)
	go listenForAnswers(link, answers)
	ask := func(r traceReport) traceAnswer {
		_ = link.Send(r) // the listener finds a dead parent
		return <-answers
	}
	c := job.Contract
	system := wasi.New(c, wasi.NewIn(c, &inputs.Set{Indexes: job.Indexes}), func(input int, p []byte, offset uint64) error {
		for piece := range slices.Chunk(p, maxReadBytes) {
			offset += uint64(copy(piece, ask(traceReport{Kind: reportRead, Input: input, Offset: offset, Length: uint64(len(piece))}).data))
		}
		return nil
	})
	system.OpenKept = func(input int, file uint64) (inputs.Chunk, error) {
		return ask(traceReport{Kind: reportOpen, Input: input, Offset: file}).place, nil
	}
	system.Start(shard)
	_ = child.Confine() // the command has warned of a system that refuses
	trap, calls := engine.Trace(parts[1], system, uint32(c.MemoryBytes/contract.PageBytes))
	return link.Send(traceReport{Kind: reportFailure, Trap: string(trap), Calls: calls[:min(len(calls), mostCalls)]})
}

type traceAnswer struct {
	place inputs.Chunk
	data  []byte
}

// listenForAnswers ends the process with its parent, since the kernel may never end.
func listenForAnswers(link *child.Link, answers chan<- traceAnswer) {
	for {
		var place inputs.Chunk
		parts, err := link.Receive(&place, math.MaxUint64)
		if err != nil {
			os.Exit(1)
		}
		answers <- traceAnswer{place, bytes.Clone(parts[0])}
	}
}
