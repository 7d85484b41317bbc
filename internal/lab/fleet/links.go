package fleet

import (
	"cmp"
	"math"
	"slices"
)

// Links are the speeds at which inputs reach a fleet, in Mbit/s. Zero is no limit.
type Links struct {
	// The gateways send GatewaysMbit in all, an office's link to them carries OfficeMbit,
	// and an agent takes in AgentMbit from anywhere.
	GatewaysMbit float64 `toml:"gateways_mbit"`
	OfficeMbit   float64 `toml:"office_mbit"`
	AgentMbit    float64 `toml:"agent_mbit"`
	// OfficeCaches gives each office a cache, which fetches each input once.
	OfficeCaches bool `toml:"office_caches"`
}

// Limited reports whether a download takes any time.
func (l Links) Limited() bool { return l.GatewaysMbit > 0 || l.OfficeMbit > 0 || l.AgentMbit > 0 }

// HasCache reports whether a seat's downloads come through its office's cache.
func (l Links) HasCache(s Seat) bool { return l.OfficeCaches && s.Office != 0 }

// Downloads works out how long a fleet's downloads take. Those that share a link get
// equal parts of it, as TCP would give them. It is not safe for concurrent use.
type Downloads struct {
	links Links
	// Bytes counts what the gateways have sent.
	Bytes float64

	toAgents []*download
	// filling are the caches' own downloads that are under way, and cached all that have begun.
	filling []*download
	cached  map[cacheKey]*download
	// How many downloads share each seat's link, and each office's.
	perSeat, perOffice map[int]int
}

type cacheKey struct {
	office int
	job    uint64
}

type download struct {
	seat, office int
	got, size    float64
	// An agent's download comes from its office's cache, and cannot pass it, or else from the gateways.
	cache *download
	done  func()
	// most is the bytes a second that its own links allow.
	most float64
}

// NewDownloads returns a fleet's links with nothing on them.
func NewDownloads(links Links) *Downloads {
	return &Downloads{links: links, cached: map[cacheKey]*download{}, perSeat: map[int]int{}, perOffice: map[int]int{}}
}

// Start begins to download a job's input to a seat. [Downloads.Pass] calls done.
func (d *Downloads) Start(s Seat, job uint64, bytes float64, done func()) {
	own := &download{seat: s.Number, office: s.Office, size: bytes, done: done}
	d.toAgents = append(d.toAgents, own)
	d.perSeat[s.Number]++
	if !d.links.HasCache(s) {
		d.perOffice[s.Office]++
		return
	}
	key := cacheKey{s.Office, job}
	if d.cached[key] == nil {
		d.cached[key] = &download{office: s.Office, size: bytes, most: math.Inf(1)}
		d.filling = append(d.filling, d.cached[key])
		d.perOffice[s.Office]++
	}
	own.cache = d.cached[key]
}

func bytesPerSecond(mbit float64) float64 { return cmp.Or(mbit, math.Inf(1)) * 1e6 / 8 }

// Pass lets some seconds pass.
func (d *Downloads) Pass(seconds float64) {
	fromGateways := slices.Clone(d.filling)
	for _, own := range d.toAgents {
		if own.most = bytesPerSecond(d.links.AgentMbit) / float64(d.perSeat[own.seat]); own.cache == nil {
			fromGateways = append(fromGateways, own)
		}
	}
	d.shareGateways(fromGateways, seconds)

	d.filling = slices.DeleteFunc(d.filling, d.hasEnded)
	var ended []*download
	d.toAgents = slices.DeleteFunc(d.toAgents, func(own *download) bool {
		if own.cache != nil {
			own.got = min(own.got+own.most*seconds, own.cache.got)
		}
		if !d.hasEnded(own) {
			return false
		}
		d.perSeat[own.seat]--
		ended = append(ended, own)
		return true
	})
	for _, own := range ended {
		own.done()
	}
}

// shareGateways gives each download an equal part, and what the slow ones cannot take to the others.
func (d *Downloads) shareGateways(all []*download, seconds float64) {
	limit := func(own *download) float64 {
		if own.office == 0 {
			return own.most
		}
		return min(own.most, bytesPerSecond(d.links.OfficeMbit)/float64(d.perOffice[own.office]))
	}
	left := bytesPerSecond(d.links.GatewaysMbit)
	if d.links.GatewaysMbit > 0 {
		slices.SortStableFunc(all, func(a, b *download) int { return cmp.Compare(limit(a), limit(b)) })
	}
	for i, own := range all {
		rate := min(limit(own), left/float64(len(all)-i))
		got := min(own.got+rate*seconds, own.size)
		if d.Bytes, own.got = d.Bytes+got-own.got, got; d.links.GatewaysMbit > 0 {
			left -= rate
		}
	}
}

func (d *Downloads) hasEnded(own *download) bool {
	if own.got >= own.size && own.cache == nil {
		d.perOffice[own.office]--
	}
	return own.got >= own.size
}
