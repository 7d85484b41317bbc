package schema

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"
)

// A Message is any record or command.
type Message = proto.Message

// AppendCanonical appends to out what two coordinators must agree on in an encoded
// record of the kind's type: each field's number, then its length and bytes or its own
// fields, and a zero at the end of each message.
//
// Floating-point fields are left out. They hold speeds and costs, which only steer the
// dispatcher, and processors round their logarithms differently. Fields that the schema
// has dropped are left out too, since only some coordinators may still carry them.
func AppendCanonical(out []byte, kind Message, encoded []byte) []byte {
	return layouts[kind.ProtoReflect().Descriptor().Name()].appendCanonical(out, encoded)
}

func (l *layout) appendCanonical(out, data []byte) []byte {
	for len(data) > 0 {
		number, f, value, rest, err := l.next(data)
		if err != nil {
			panic(err) // we encoded it
		}
		data = rest
		if f == nil || f.floating {
			continue
		}
		out = binary.AppendUvarint(out, uint64(number))
		if f.message != nil {
			out = f.message.appendCanonical(out, value)
		} else {
			out = append(binary.AppendUvarint(out, uint64(len(value))), value...)
		}
	}
	return append(out, 0)
}
