package folder

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
)

func TestStateLayoutIsFixed(t *testing.T) {
	s, marks := State{1, 2, 3, DoubtCopied, 5, 6, 7, 8, 9, 10}, []rollback.Mark{{ID: 11, Boot: 12, Nonce: 13, Writes: 14}}
	encoded := EncodeState(s, marks)
	if got := hex.EncodeToString(bytes.ReplaceAll(encoded, make([]byte, 7), nil)); got != "0102030105060708090a0b0c0d0e" {
		t.Errorf("the layout changed to %s, so the log needs a new format", got)
	}
	if back, backMarks, err := DecodeState(encoded); err != nil || back != s || !reflect.DeepEqual(backMarks, marks) {
		t.Errorf("got %+v, %+v, %v", back, backMarks, err)
	}
}
