package gateway

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// The functions here turn an agent's bytes into messages that a coordinator
// may take as well formed. They copy field by field, so nothing unknown rides along.

const (
	// maxFields is an answer, a release and a report of progress for all that an agent can hold. Two
	// bytes decode to a whole struct, so fields are counted before they are decoded.
	maxFields = 3*wire.MaxHeld + 16
	// Tickets and proofs are opaque here. Real ones are far shorter.
	maxTicketBytes = 256
	maxProofBytes  = 256
	// maxLevel is the whole of the largest job.
	maxLevel = 30
)

const helloField = 1 // of FromAgent

// countFields counts a message's fields, and those of any Hello in it.
func countFields(data []byte, top bool) (count int, err error) {
	for len(data) > 0 && count <= maxFields {
		number, kind, n := protowire.ConsumeField(data)
		if n < 0 {
			return 0, protowire.ParseError(n)
		}
		if top && number == helloField && kind == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(data)
			hello, _ := protowire.ConsumeBytes(data[tagBytes:])
			inside, err := countFields(hello, false)
			if err != nil {
				return 0, err
			}
			count += inside
		}
		count, data = count+1, data[n:]
	}
	return count, nil
}

func unmarshal(data []byte) (*wire.FromAgent, error) {
	frame := new(wire.FromAgent)
	count, err := countFields(data, true)
	if count > maxFields {
		return nil, violation(fmt.Sprintf("a frame has over %d fields", maxFields))
	}
	if err != nil || frame.UnmarshalVT(data) != nil {
		return nil, violation("a frame is unreadable")
	}
	return frame, nil
}

// decodeHello reads an agent's first frame, and checks its proof of its key.
// It leaves an agent that is too old to the caller, whatever its proof.
func decodeHello(data, challenge []byte) (*wire.Hello, error) {
	frame, err := unmarshal(data)
	if err != nil {
		return nil, err
	}
	raw := frame.Hello
	switch {
	case raw == nil:
		return nil, violation("the first frame is not a Hello")
	case raw.Protocol < wire.OldestProtocol:
		return &wire.Hello{Protocol: raw.Protocol}, nil
	case len(raw.PublicKey) != ed25519.PublicKeySize || !ed25519.Verify(raw.PublicKey, wire.ChallengeText(challenge), raw.Signature):
		return nil, violation("the signature does not prove the key")
	case raw.InvitationProof.SizeVT() > maxProofBytes || raw.KeyRequest.SizeVT() > maxProofBytes || raw.Farewell.SizeVT() > maxProofBytes:
		return nil, violation("a proof is too long")
	case len(raw.Held) > wire.MaxHeld:
		return nil, violation(fmt.Sprintf("an agent holds at most %d leases", wire.MaxHeld))
	}
	hello := copyHello(raw)
	hello.Name, hello.Version, hello.Platform = cleanLabel(raw.Name), cleanLabel(raw.Version), cleanLabel(raw.Platform)
	hello.Maker, hello.Capacity = cleanLabel(raw.Maker), cleanCapacity(raw.Capacity)
	for _, held := range raw.Held {
		lease, err := cleanLease(held)
		if err != nil {
			return nil, err
		}
		hello.Held = append(hello.Held, lease)
	}
	return hello, nil
}

// copyHello leaves out the signature and the leases.
func copyHello(h *wire.Hello) *wire.Hello {
	return &wire.Hello{
		Protocol: h.Protocol, PublicKey: h.PublicKey, InvitationProof: h.InvitationProof, KeyRequest: h.KeyRequest, Instance: h.Instance,
		Name: h.Name, Version: h.Version, Platform: h.Platform, Maker: h.Maker, Cached: h.Cached, Capacity: h.Capacity, Farewell: h.Farewell,
		Engines: slices.Clone(h.Engines[:min(len(h.Engines), wire.MaxEngines)]),
	}
}

// decodeEvent reads any later frame. Its values are still to be checked against their jobs.
func decodeEvent(data []byte) (_ *wire.Event, cachedJobs []uint64, _ error) {
	frame, err := unmarshal(data)
	if err != nil {
		return nil, nil, err
	}
	event, err := cleanEvent(frame)
	return event, frame.CachedJobs[:min(len(frame.CachedJobs), wire.MaxCachedJobs)], err
}

func cleanEvent(frame *wire.FromAgent) (_ *wire.Event, err error) {
	if frame.Hello != nil {
		return nil, violation("a second Hello")
	}
	event := &wire.Event{Answers: frame.Answers, Released: frame.Released, Progress: frame.Progress, Pieces: frame.Pieces}
	if frame.Capacity != nil {
		event.Capacity = cleanCapacity(frame.Capacity)
	}
	for i, answer := range event.Answers {
		if event.Answers[i], err = cleanAnswer(answer); err != nil {
			return nil, err
		}
	}
	for i, block := range event.Released {
		if event.Released[i], err = cleanBlock(block); err != nil {
			return nil, err
		}
	}
	for i, progress := range event.Progress {
		if event.Progress[i], err = cleanProgress(progress); err != nil {
			return nil, err
		}
	}
	for i, piece := range event.Pieces {
		if event.Pieces[i], err = cleanPiece(piece); err != nil {
			return nil, err
		}
	}
	return event, nil
}

// cleanPiece leaves the bytes to the keepers, which alone have the whole value.
func cleanPiece(p *wire.Piece) (*wire.Piece, error) {
	block, err := cleanBlock(p.GetBlock())
	return &wire.Piece{Block: block, Size: p.Size, Offset: p.Offset, Data: p.Data}, err
}

func cleanProgress(p *wire.Progress) (*wire.Progress, error) {
	block, err := cleanBlock(p.GetBlock())
	return &wire.Progress{
		Block: block, FinishedShards: min(p.FinishedShards, 1<<block.GetLevel()), RunningShards: min(p.RunningShards, wire.MaxSlots),
		RunSeconds: cleanSeconds(p.RunSeconds), LongestSeconds: cleanSeconds(p.LongestSeconds), Loading: p.Loading,
	}, err
}

// cleanSeconds returns zero, which means unknown, for what no clock shows.
func cleanSeconds(seconds float32) float32 {
	const century = 3e9
	if seconds > 0 && seconds < century {
		return seconds
	}
	return 0
}

func cleanLabel(label string) string { return cleanText(label, wire.MaxLabelBytes) }

// cleanText returns short text that is safe in a terminal and a log.
func cleanText(text string, mostBytes int) string {
	printable := strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return -1
	}, text)
	return strings.Clone(strings.ToValidUTF8(printable[:min(len(printable), mostBytes)], ""))
}

func cleanCapacity(c *wire.Capacity) *wire.Capacity {
	return &wire.Capacity{
		Slots: min(c.GetSlots(), wire.MaxSlots), MemoryBytes: c.GetMemoryBytes(), DiskBytes: c.GetDiskBytes(),
		ContractVersion: min(c.GetContractVersion(), wire.ContractVersion), TermsDigest: c.GetTermsDigest(), Resting: cleanText(c.GetResting(), 2*wire.MaxLabelBytes),
	}
}

func cleanBlock(b *wire.Block) (*wire.Block, error) {
	if b == nil || b.Level > maxLevel || b.Start >= contract.MaxShards || b.Start%(1<<b.Level) != 0 {
		return nil, violation("a block is missing or impossible")
	}
	return &wire.Block{Job: b.Job, Start: b.Start, Level: b.Level}, nil
}

func cleanLease(l *wire.Lease) (*wire.Lease, error) {
	if len(l.GetTicket()) > maxTicketBytes {
		return nil, violation("a ticket is too long")
	}
	block, err := cleanBlock(l.GetBlock())
	return &wire.Lease{Block: block, Ticket: l.GetTicket(), Urgent: l.GetUrgent(), Engine: l.GetEngine()}, err
}

func cleanAnswer(a *wire.Answer) (*wire.Answer, error) {
	lease, err := cleanLease(a.Lease)
	if err != nil {
		return nil, err
	}
	if len(a.Mac) > maxProofBytes {
		return nil, violation("a proof is too long")
	}
	answer := &wire.Answer{Lease: lease, Kind: a.Kind, Mac: a.Mac, RunSeconds: cleanSeconds(a.RunSeconds), LongestSeconds: cleanSeconds(a.LongestSeconds)}
	switch a.Kind {
	case wire.Answer_KIND_VALUE:
		if len(a.Hash) != len(contract.Hash{}) {
			return nil, violation("an answer has no hash")
		}
		answer.Hash, answer.Value, answer.ValueBytes = a.Hash, a.Value, a.ValueBytes
	case wire.Answer_KIND_SHARD_FAILED, wire.Answer_KIND_OVERFLOW:
		if len(a.Value) > wire.MaxFailureBytes {
			return nil, violation(fmt.Sprintf("a failure is longer than %d bytes", wire.MaxFailureBytes))
		}
		answer.Shard, answer.Value = a.Shard, a.Value
	case wire.Answer_KIND_TIMED_OUT, wire.Answer_KIND_CRASHED:
		answer.Shard, answer.TimeoutMs = a.Shard, a.TimeoutMs
	default:
		return nil, violation("an answer is of an unknown kind")
	}
	return answer, nil
}
