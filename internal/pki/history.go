package pki

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

// HistoryFile lists the keys that have signed a pool's seals. It is no secret: operators publish it.
const HistoryFile = "keys.toml"

// A History is a pool's signing keys, oldest first. Two overlap while one replaces the other.
type History []Period

// A Period is when one key signed for a pool.
type Period struct {
	// Key is an Ed25519 public key, in hex.
	Key string `toml:"key" json:"key"`
	// From is zero for the pool's first key, and Until for one that still counts.
	From  time.Time `toml:"from,omitempty" json:"from,omitzero"`
	Until time.Time `toml:"until,omitempty" json:"until,omitzero"`
}

type historyFile struct {
	Keys History `toml:"pool_key"`
}

// ReadHistory reads a [HistoryFile].
func ReadHistory(path string) (History, error) {
	var file historyFile
	err := tomltext.ReadFile(path, &file)
	return file.Keys, err
}

// Retired counts the keys that no longer sign, which are the oldest.
func (h History) Retired() (count uint32) {
	for _, period := range h {
		if !period.Until.IsZero() {
			count++
		}
	}
	return count
}

// Check returns why a key did not sign for the pool at a time, or nil.
func (h History) Check(key []byte, at time.Time) error {
	for _, period := range h {
		switch {
		case len(key) == 0, !bytes.EqualFold([]byte(period.Key), fmt.Appendf(nil, "%x", key)):
		case at.Before(period.From):
			return fmt.Errorf("it is dated %s, and the pool made its key only at %s", at.Format(time.RFC3339), period.From.Format(time.RFC3339))
		case !period.Until.IsZero() && at.After(period.Until):
			return fmt.Errorf("it is dated %s, and the pool retired its key at %s", at.Format(time.RFC3339), period.Until.Format(time.RFC3339))
		default:
			return nil
		}
	}
	return fmt.Errorf("none of the pool's %d keys signed it", len(h))
}
