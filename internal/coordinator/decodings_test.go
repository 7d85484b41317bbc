package coordinator

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A deposed leader applies its successor's entries in place of those that it has decoded.
func TestOnlyTheSameEntryGetsACommandThatWasDecodedAhead(t *testing.T) {
	entryOf := func(filler byte) []byte {
		part := &schema.Part{Data: bytes.Repeat([]byte{filler}, worthDecodingBytes)}
		return encodeCommand(&schema.Command{Op: &schema.Command_Part{Part: part}}, time.Unix(1, 0))
	}
	var d decodings
	forgetFirst, forgetSecond := d.begin(entryOf(1)), d.begin(entryOf(2))
	for _, filler := range []byte{3, 2, 1} {
		if command, err := d.decode(entryOf(filler)); err != nil || command.GetPart().Data[0] != filler {
			t.Errorf("entry %d was not decoded as itself: %v", filler, err)
		}
	}
	forgetSecond()
	if forgetFirst(); len(d.ahead) > 0 {
		t.Errorf("%d entries were not forgotten", len(d.ahead))
	}
}
