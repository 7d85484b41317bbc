package schema

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidepool-compute/tidepool/contract"
)

// A layout lists a message's fields by number. With it an encoding can be walked
// without reflection, which would cost more than counting the votes in it.
type layout struct {
	name   protoreflect.Name
	fields []*field
}

type field struct {
	protoreflect.FieldDescriptor
	message  *layout
	enum     protoreflect.EnumDescriptor
	floating bool
	contract bool // its bytes are an encoded contract
	released bool
}

var layouts = map[protoreflect.Name]*layout{}

func init() {
	file_command_proto_init() // whatever the order of the files
	for _, file := range []protoreflect.FileDescriptor{File_command_proto, File_record_proto} {
		for i := range file.Messages().Len() {
			layoutOf(file.Messages().Get(i))
		}
	}
}

func layoutOf(message protoreflect.MessageDescriptor) *layout {
	if known := layouts[message.Name()]; known != nil {
		return known
	}
	l := &layout{name: message.Name()}
	layouts[l.name] = l
	for i := range message.Fields().Len() {
		d := message.Fields().Get(i)
		f := &field{FieldDescriptor: d, enum: d.Enum(), floating: d.Kind() == protoreflect.DoubleKind || d.Kind() == protoreflect.FloatKind}
		f.released = isReleased(l.name, int32(d.Number()))
		f.contract = d.Kind() == protoreflect.BytesKind && d.Name() == "contract"
		if d.Message() != nil {
			f.message = layoutOf(d.Message())
		}
		l.fields = append(l.fields, make([]*field, max(0, int(d.Number())+1-len(l.fields)))...)
		l.fields[d.Number()] = f
	}
	return l
}

// next cuts the first field off an encoding. f is nil if the layout lacks its
// number. A value that has a length is returned without it.
func (l *layout) next(data []byte) (number protowire.Number, f *field, value, rest []byte, err error) {
	number, kind, tagBytes := protowire.ConsumeTag(data)
	if tagBytes < 0 {
		return 0, nil, nil, nil, protowire.ParseError(tagBytes)
	}
	data = data[tagBytes:]
	size := protowire.ConsumeFieldValue(number, kind, data)
	if size < 0 {
		return 0, nil, nil, nil, protowire.ParseError(size)
	}
	value = data[:size]
	if kind == protowire.BytesType {
		value, _ = protowire.ConsumeBytes(value)
	}
	if int(number) < len(l.fields) {
		f = l.fields[number]
	}
	return number, f, value, data[size:], nil
}

// CheckCommand names the first thing in an encoded [Command] that a version of the rules
// does not know: a command, a field at any depth, a value of an enum, or a version of contract.
// Protobuf would pass over it, and the command would then mean less here than to its author.
func CheckCommand(encoded []byte, version uint32) error {
	return layouts["Command"].check(encoded, version < Version)
}

func (l *layout) check(data []byte, onlyReleased bool) error {
	for len(data) > 0 {
		number, f, value, rest, err := l.next(data)
		switch {
		case err != nil:
		case f == nil:
			err = fmt.Errorf("field %d of %s", number, l.name)
		case onlyReleased && !f.released:
			err = fmt.Errorf("%s.%s", l.name, f.Name())
		case f.message != nil:
			err = f.message.check(value, onlyReleased)
		case f.enum != nil:
			err = checkEnum(f.enum, value, onlyReleased)
		case f.contract && onlyReleased && contract.VersionOf(value) > newestReleasedContract:
			err = fmt.Errorf("a contract of version %d", contract.VersionOf(value))
		}
		if err != nil {
			return err
		}
		data = rest
	}
	return nil
}

// checkEnum takes one value, or a packed list of them.
func checkEnum(enum protoreflect.EnumDescriptor, data []byte, onlyReleased bool) error {
	for len(data) > 0 {
		value, size := protowire.ConsumeVarint(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if enum.Values().ByNumber(protoreflect.EnumNumber(value)) == nil || onlyReleased && !isReleased(enum.Name(), int32(value)) {
			return fmt.Errorf("value %d of %s", value, enum.Name())
		}
		data = data[size:]
	}
	return nil
}
