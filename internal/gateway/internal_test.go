package gateway

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestTheCacheStaysWithinItsBoundAndMendsItself(t *testing.T) {
	const blobBytes, limit = 1000, 3500
	blobs, hashes := map[contract.Hash][]byte{}, []contract.Hash{}
	for i := range 10 {
		blob := bytes.Repeat([]byte{byte(i)}, blobBytes)
		blobs[contract.HashOf(blob)], hashes = blob, append(hashes, contract.HashOf(blob))
	}
	fetch := fetchFrom(blobs)
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	for range 20 {
		c, err := openCache(dir, limit, fetch)
		if err != nil {
			t.Fatal(err)
		}
		for range 20 {
			hash := hashes[random.IntN(len(hashes))]
			file, err := c.open(t.Context(), 1, hash)
			if err != nil {
				t.Fatal(err)
			}
			got, _ := io.ReadAll(file)
			file.Close()
			if used := diskBytes(dir); !bytes.Equal(got, blobs[hash]) || used > limit {
				t.Fatalf("got %d bytes for %s, with %d on disk", len(got), hash, used)
			}
			if random.IntN(10) == 0 {
				os.RemoveAll(dir)
			}
		}
		// What a power cut may leave.
		if err := os.Truncate(c.path(hashes[random.IntN(len(hashes))]), blobBytes/2); err != nil && !os.IsNotExist(err) {
			t.Fatal(err)
		}
	}
}

func diskBytes(dir string) (total int64) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			total += info.Size()
		}
	}
	return total
}

func TestAStalledGatewayBlamesNoAgent(t *testing.T) {
	const beat = time.Second
	p := pulse{interval: beat, due: beat}
	if _, silent := p.advance(time.Minute); silent {
		t.Fatal("the timer was a minute late, and the agent was blamed")
	}
	if _, silent := p.advance(p.due); !silent {
		t.Fatal("the agent was given time to be heard, said nothing, and was kept")
	}

	p = pulse{interval: beat, due: beat}
	beats := 0
	for silent := false; !silent; {
		now, sent := p.due, false
		if sent, silent = p.advance(now); sent {
			beats++
		}
		if silent && (now != wire.MissedHeartbeats*beat || beats != wire.MissedHeartbeats-1) {
			t.Fatalf("silence was found at %v, after %d heartbeats", now, beats)
		}
	}
}

// FuzzAgentFrames checks that what the decoders let through is safe to hand to a coordinator.
func FuzzAgentFrames(f *testing.F) {
	challenge, key := []byte("challenge"), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	lease := &wire.Lease{Block: &wire.Block{Job: 1, Start: 8, Level: 3}, Ticket: []byte("ticket")}
	for _, seed := range []*wire.FromAgent{
		{Hello: &wire.Hello{
			Protocol: wire.Protocol, PublicKey: key.Public().(ed25519.PublicKey), Signature: ed25519.Sign(key, wire.ChallengeText(challenge)),
			Name: "laptop", Held: []*wire.Lease{lease},
		}},
		{Answers: []*wire.Answer{{Lease: lease, Hash: make([]byte, 32), Value: []byte{1}}}, Released: []*wire.Block{lease.Block}},
		{Answers: []*wire.Answer{{Lease: lease, Kind: wire.Answer_KIND_SHARD_FAILED, Shard: 9}}, Capacity: &wire.Capacity{Slots: 1}},
	} {
		data, _ := seed.MarshalVT()
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if hello, err := decodeHello(data, challenge); err == nil {
			label := hello.Name + hello.Version + hello.Platform
			if !utf8.ValidString(label) || len(label) > 3*wire.MaxLabelBytes || hello.Capacity.GetSlots() > wire.MaxSlots {
				t.Fatalf("let through %v", hello)
			}
			wantOnlyKnownFields(t, hello)
		}
		event, cachedJobs, err := decodeEvent(data)
		if len(cachedJobs) > wire.MaxCachedJobs {
			t.Fatalf("let through %d jobs", len(cachedJobs))
		}
		if err != nil {
			return
		}
		wantOnlyKnownFields(t, event)
		for _, answer := range event.Answers {
			block := blockOf(answer.Lease.Block.Key())
			if block.End() > contract.MaxShards || answer.Kind == wire.Answer_KIND_VALUE && len(answer.Hash) != len(contract.Hash{}) {
				t.Fatalf("let through %v", answer)
			}
		}
	})
}

// wantOnlyKnownFields reads m back with the reference decoder.
func wantOnlyKnownFields(t *testing.T, m interface {
	proto.Message
	message
}) {
	back := m.ProtoReflect().New().Interface()
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(marshal(nil, m), back); err != nil || !proto.Equal(m, back) {
		t.Fatalf("%v reads back as %v: %v", m, back, err)
	}
}

// FuzzPoolFrames checks the decoders of the other three directions against the reference decoder.
func FuzzPoolFrames(f *testing.F) {
	toAgent := &wire.ToAgent{Welcome: &wire.Welcome{Owner: "o"}, Leases: []*wire.Lease{{Block: &wire.Block{Job: 1}}}, EndedJobs: []uint64{1}}
	f.Add(marshal(nil, toAgent))
	f.Add(marshal(nil, &wire.ToGateway{Leadership: &wire.Leadership{Term: 1}, Deliveries: []*wire.Delivery{{Session: 1, Frame: toAgent}}}))
	f.Add(marshal(nil, &wire.FromGateway{Term: 1, Events: []*wire.Event{{Answers: []*wire.Answer{{Value: []byte{1}}}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, m := range []interface {
			proto.Message
			UnmarshalVT([]byte) error
		}{new(wire.ToAgent), new(wire.ToGateway), new(wire.FromGateway)} {
			reference := m.ProtoReflect().New().Interface()
			if m.UnmarshalVT(data) != nil || (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, reference) != nil {
				continue
			}
			known, _ := proto.Marshal(reference)
			again := m.ProtoReflect().New().Interface()
			if err := again.(interface{ UnmarshalVT([]byte) error }).UnmarshalVT(known); err != nil || !proto.Equal(again, reference) {
				t.Fatalf("%v reads as %v: %v", reference, again, err)
			}
		}
	})
}

func TestParcelsOutlastASlowUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, _ := pki.NewAuthority()
		identity, _ := authority.NewIdentity(pki.Gateway, "g1")
		g, err := New(Config{Identity: identity, Dir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		g.links["c1"] = &link{ctx: t.Context(), leading: true}
		ld := &leader{link: g.links["c1"], depot: depot{parcels: map[uint64][]byte{}}}
		ld.depot.keep([]*wire.Piece{{Data: make([]byte, leastParcelBytes)}})
		g.leader = ld
		ctx, stop := context.WithTimeout(t.Context(), time.Hour)
		defer stop()
		if g.Run(ctx); g.leader != ld || len(ld.depot.parcels) != 1 {
			t.Errorf("after an hour the gateway has %d parcels", len(ld.depot.parcels))
		}
	})
}
