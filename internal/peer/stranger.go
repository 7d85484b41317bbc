package peer

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
)

// A restored pool that shares no host with the known one may be a drill, as on a retired host whose address the
// settings still list. Time cannot tell: a real pool may be down for long, and a gateway may be frozen. So such a stranger
// counts only if the operator has changed the list since the pool was last led, and no other pool answers at those addresses.

var (
	errBesidePool = errors.New("a coordinator leads a restored copy of the pool on other hosts, which may be a drill: " +
		"if it is the pool, list only its coordinators in the node.toml of each gateway and keeper, and restart them. " +
		"If those are listed already, first delete " + originFile + " in their settings' and data folders")
	errUnsurveyed = errors.New("a coordinator leads a restored pool, which may be a drill, and not all addresses in node.toml have been tried yet")
)

// wordFor stands for a list of addresses, in any order.
func wordFor(addresses []string) string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(strings.Join(union(addresses, nil), " "))))
}

func overlap(a, b []string) bool {
	return slices.ContainsFunc(a, func(address string) bool { return slices.Contains(b, address) })
}

// HearAt notes which coordinators the one at an address counts as its pool's. Call it with none if nobody answers there.
func (d *Directory) HearAt(address string, coordinators []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(coordinators) > 0 && len(d.answers[address]) == 0 {
		// The network may only just have come up, so earlier silence counts for nothing.
		maps.DeleteFunc(d.answers, func(_ string, answer []string) bool { return len(answer) == 0 })
	}
	d.answers[address] = coordinators
}

// checkStranger takes such a pool's addresses. The caller holds d.mu.
func (d *Directory) checkStranger(addresses []string) error {
	if d.ledAsConfigured {
		return errBesidePool
	}
	for _, address := range d.configured {
		switch answer, tried := d.answers[address]; {
		case len(answer) > 0 && !overlap(answer, addresses):
			return fmt.Errorf("a coordinator leads a restored pool, which may be a drill, and the one at %s belongs to another: stop the wrong one, or take it out of node.toml", address)
		case !tried && !slices.Contains(addresses, address):
			return errUnsurveyed
		}
	}
	return nil
}
