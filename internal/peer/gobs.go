package peer

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"io"
	"reflect"
	"sync"
)

// A gob stream starts by describing its types. To write that, and to compile a decoder from it, costs far more than a small
// message does. So coders are kept. Each message is still a whole stream, as a new encoder would write it:
// a kept encoder repeats its first description, and a kept decoder skips the one that it has read before.
// That would not work for interface values, whose types are described amid the data, so messages have none.

const (
	// descriptionBytes is over twice that of the largest message. A longer description gets a new decoder each time.
	descriptionBytes = 8 << 10
	// A process numbers its types as it meets them, so each restart of a peer may bring new descriptions.
	mostCoderKinds = 1000
)

// A coderKind has no description if it is that of encoders.
type coderKind struct {
	message     reflect.Type
	description string
}

var coders = struct {
	sync.Mutex
	idle map[coderKind]*sync.Pool
}{idle: map[coderKind]*sync.Pool{}}

func idleCoders(kind coderKind) *sync.Pool {
	coders.Lock()
	defer coders.Unlock()
	if coders.idle[kind] == nil {
		if len(coders.idle) >= mostCoderKinds {
			clear(coders.idle)
		}
		coders.idle[kind] = new(sync.Pool)
	}
	return coders.idle[kind]
}

type encoder struct {
	gob         *gob.Encoder
	out         bytes.Buffer
	description []byte
}

func encode(message any) ([]byte, error) {
	idle := idleCoders(coderKind{message: reflect.TypeOf(message)})
	e, isKept := idle.Get().(*encoder)
	if !isKept {
		e = new(encoder)
		e.gob = gob.NewEncoder(&e.out)
	}
	e.out.Write(e.description)
	if err := e.gob.Encode(message); err != nil {
		return nil, err
	}
	stream := e.out.Bytes()
	if !isKept {
		description, _ := descriptionIn(stream)
		e.description = bytes.Clone(description)
	}
	e.out = bytes.Buffer{}
	idle.Put(e)
	return stream, nil
}

type decoder struct {
	gob *gob.Decoder
	in  *bufio.Reader
}

// ReadByte keeps gob from adding a buffer, which would carry bytes over from one message to the next.
func (d *decoder) ReadByte() (byte, error)    { return d.in.ReadByte() }
func (d *decoder) Read(p []byte) (int, error) { return d.in.Read(p) }

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, descriptionBytes) }}

func decode(stream io.Reader, message any) error {
	in, _ := readers.Get().(*bufio.Reader)
	in.Reset(stream)
	defer func() { in.Reset(nil); readers.Put(in) }()
	start, _ := in.Peek(descriptionBytes) // the decoder finds a stream that is cut short
	description, isWhole := descriptionIn(start)
	if !isWhole || len(description) == 0 {
		return gob.NewDecoder(in).Decode(message)
	}
	idle := idleCoders(coderKind{reflect.TypeOf(message), string(description)})
	d, isKept := idle.Get().(*decoder)
	if isKept {
		_, _ = in.Discard(len(description)) // it is in the buffer
	} else {
		d = new(decoder)
		d.gob = gob.NewDecoder(d)
	}
	d.in = in
	err := d.gob.Decode(message)
	if d.in = nil; err == nil {
		idle.Put(d)
	}
	return err
}

// descriptionIn returns the part of a stream before its first value. Each item of a stream has
// its length, and then a number that is odd if the item describes a type.
func descriptionIn(stream []byte) (description []byte, isWhole bool) {
	for rest := stream; ; {
		length, item := cutNumber(rest)
		number, after := cutNumber(item)
		switch {
		case after != nil && number%2 == 0:
			return stream[:len(stream)-len(rest)], true
		case after == nil || length > uint64(len(item)):
			return nil, false
		}
		rest = item[length:]
	}
}

// cutNumber returns no rest unless data starts with a number: a byte below 128, or a negated count of big-endian bytes.
func cutNumber(data []byte) (number uint64, rest []byte) {
	if len(data) == 0 {
		return 0, nil
	} else if data[0] < 128 {
		return uint64(data[0]), data[1:]
	}
	count := int(-data[0])
	if count > 8 || count >= len(data) {
		return 0, nil
	}
	for _, b := range data[1 : 1+count] {
		number = number<<8 | uint64(b)
	}
	return number, data[1+count:]
}
