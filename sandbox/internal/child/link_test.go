package child

import (
	"bytes"
	"io"
	"reflect"
	"testing"
)

func FuzzLink(f *testing.F) {
	const limit = 1 << 10
	var sound bytes.Buffer
	_ = newLink(nil, &sound).Send(7, []byte("part"), []byte{})
	f.Add(sound.Bytes())
	f.Add([]byte("\x01\x00\x00\x00\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var head, sameHead int
		parts, err := newLink(bytes.NewReader(data), io.Discard).Receive(&head, limit)
		if err != nil {
			return
		}
		var again bytes.Buffer
		link := newLink(&again, &again)
		_ = link.Send(head, parts...)
		if same, err := link.Receive(&sameHead, limit); err != nil || head != sameHead || !reflect.DeepEqual(same, parts) {
			t.Errorf("sent %v %q, and got %v %q, %v", head, parts, sameHead, same, err)
		}
	})
}
