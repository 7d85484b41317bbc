package volunteer

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/terms"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestNeitherAUserNorAnOfficeCanLoosenTheOthersTerms(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() Settings {
		var lines []string
		for _, choices := range [][]string{
			{"paused = true"}, {"paused_until = 2030-01-04T00:00:00Z"}, {"cores = 1", "cores = 64"}, {"memory = '1GiB'", "memory = '7GiB'"},
			{"disk = '1GiB'", "disk = '9GiB'"}, {"traffic = '1GiB'", "traffic = '99GiB'"}, {"rate = '1MB'", "rate = '9MB'"},
			{"hours = 'Mon-Fri 18-8'", "hours = '6-20'"}, {"mains_only = true"}, {"busy_percent = 10", "busy_percent = 90"},
			{"idle_minutes = 1", "idle_minutes = 50"}, {"low_priority = true"},
		} {
			if random.IntN(4) == 0 {
				lines = append(lines, choices[random.IntN(len(choices))])
			}
		}
		return settingsOf(t, strings.Join(lines, "\n"))
	}
	within := func(got, limit uint64) bool { return limit == 0 || 0 < got && got <= limit }
	worked := 0
	for range 3000 {
		own, office, now := draw(), draw().Terms, time.Date(2030, 1, 1, random.IntN(7*24), 0, 0, 0, time.UTC)
		g := governor{traffic: trafficMeter{Traffic: Traffic{DayBytes: random.Uint64N(2 << 30)}}}
		g.observe(reading{
			cores: 8, memoryBytes: 8 << 30, power: powerReading{onBattery: random.IntN(2) == 0}, othersPercent: 100 * random.Float64(), idle: time.Duration(random.Int64N(int64(time.Hour))),
		})
		alone, asOffice := g.decide(own, now), g.decide(Settings{Terms: office}, now)
		g.office = readOfficeTerms([]sentTerms{{OfficeTerms: office.Encode()}, {ForgottenTerms: office.Encode()}}[random.IntN(2)])
		both := g.decide(own, now)
		offer, works := both.capacity, both.capacity.Slots > 0
		isStrict := works == (alone.capacity.Slots > 0 && asOffice.capacity.Slots > 0) && (!works || within(uint64(offer.Slots), uint64(office.Cores))) &&
			offer.Slots <= alone.capacity.Slots && offer.MemoryBytes <= alone.capacity.MemoryBytes && offer.DiskBytes <= alone.capacity.DiskBytes &&
			within(offer.MemoryBytes, office.Memory.Bytes) && within(offer.DiskBytes, office.Disk.Bytes) &&
			within(both.trafficBytes, office.Traffic.Bytes) && within(both.trafficBytes, alone.trafficBytes) &&
			within(both.rateBytes, office.Rate.Bytes) && within(both.rateBytes, own.Rate.Bytes)
		if !isStrict || works != (offer.Resting == "") || alone.capacity.Resting != "" {
			t.Fatalf("at %v, a machine that works %v, under %s, decides %+v", now, own, office.Encode(), both)
		}
		if works {
			worked++
		}
	}
	if worked < 100 {
		t.Errorf("only %d draws worked at all", worked)
	}
}

func TestAnAgentRestsUnderTermsThatItCannotKeep(t *testing.T) {
	const newer = `{"cores":1,"top_celsius":70}`
	g := governor{machine: reading{cores: 1}, office: readOfficeTerms(sentTerms{OfficeTerms: newer})}
	if offer := g.decide(Settings{}, time.Time{}).capacity; offer.Slots > 0 || !strings.Contains(offer.Resting, "newer agent") || offer.TermsDigest != terms.Digest(newer) {
		t.Errorf("it offers %+v", offer)
	}
}

func TestOnlyItsOfficeLiftsTermsThatThePoolHasLost(t *testing.T) {
	const paused, oneCore, free = `{"paused":true}`, `{"cores":1}`, `{}`
	var sent sentTerms
	for _, step := range []struct {
		what, owner, terms string
		latest             bool
		slots              int
	}{
		{"a new account", "hall", free, false, 8},
		{"a pause", "hall", paused, true, 0},
		{"a restore", "hall", oneCore, false, 0},
		{"the office's word", "hall", oneCore, true, 1},
		{"a restore from before the account", "hall", "", false, 1},
		{"the account made again", "hall", free, false, 1},
		{"a restore to stricter terms", "hall", paused, false, 0},
		{"another owner", "depot", "", false, 8},
	} {
		sent = sent.after(&wire.Welcome{Owner: step.owner, OfficeTerms: step.terms, OfficeTermsLatest: step.latest}, "hall")
		g := governor{machine: reading{cores: 8}, office: readOfficeTerms(sent)}
		if got := g.decide(Settings{}, time.Time{}); got.capacity.Slots != step.slots {
			t.Errorf("after %s it decides %+v", step.what, got)
		}
	}
}
