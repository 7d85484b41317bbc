package terms

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

// Size is a cap in bytes, written with a unit. Zero is the default cap.
type Size struct{ Bytes uint64 }

// smallestSize catches a number whose unit was left out.
const smallestSize = 1 << 20

// MarshalText implements [encoding.TextMarshaler].
func (s Size) MarshalText() ([]byte, error) {
	const digits = 6 // enough that saving a cap does not move it
	if s.Bytes == 0 {
		return []byte("0"), nil
	}
	number, unit, _ := strings.Cut(humanize.IBytesN(s.Bytes, digits), " ")
	if strings.Contains(number, ".") {
		number = strings.TrimSuffix(strings.TrimRight(number, "0"), ".")
	}
	return []byte(number + " " + unit), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Size) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || !isZero(text) && size < smallestSize || bytes.ContainsRune(text, ',') {
		return fmt.Errorf("%.40q is not a size such as 500MiB or 1.5GiB", text)
	}
	s.Bytes = size
	return nil
}

// isZero goes by the digits, since a fraction such as 0.5 with no unit rounds to no bytes, which would lift the cap.
func isZero(text []byte) bool { return !bytes.ContainsAny(text, "123456789") }

// Rate is a cap on the bytes that move in a second. Zero is none.
type Rate struct{ Bytes uint64 }

// slowestRate lets heartbeats pass beside downloads, and an update arrive within its hour.
const slowestRate, fastestRate = 62_500, 1e12

// MarshalText implements [encoding.TextMarshaler].
func (r Rate) MarshalText() ([]byte, error) {
	if r.Bytes == 0 {
		return []byte("0"), nil
	}
	units := []struct {
		name  string
		bytes uint64
	}{{"Mbit", 125_000}, {"MiB", 1 << 20}, {"KiB", 1 << 10}, {"kbit", 125}, {"B", 1}}
	for r.Bytes%units[0].bytes != 0 {
		units = units[1:]
	}
	return fmt.Appendf(nil, "%d %s/s", r.Bytes/units[0].bytes, units[0].name), nil
}

// UnmarshalText reads "500KiB/s", "2MB", "10 Mbit/s" or "10Mbps". It refuses "10mb/s", which is typed for both bits and bytes.
func (r *Rate) UnmarshalText(text []byte) error {
	amount, perByte := strings.TrimSuffix(strings.TrimSpace(string(text)), "/s"), uint64(1)
	for _, bits := range []string{"bits", "bit", "bps"} {
		if rest, found := strings.CutSuffix(amount, bits); found {
			amount, perByte = rest+"B", 8
		}
	}
	rate, err := humanize.ParseBytes(amount)
	switch {
	case err != nil || rate > fastestRate || strings.Contains(amount, ",") || !isZero(text) && !strings.HasSuffix(amount, "B"):
		return fmt.Errorf("%.40q is not a rate such as 500KiB/s, 2MB/s or 10Mbit/s", text)
	case !isZero(text) && rate/perByte < slowestRate:
		return fmt.Errorf("%.40q is too slow to work with: the least rate is 500kbit/s", text)
	}
	r.Bytes = rate / perByte
	return nil
}
