package coordinator

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestAHelloOutlivesItsFrame(t *testing.T) {
	sent := hello(1, 1, &wire.Lease{Block: &wire.Block{Job: 1}, Ticket: []byte("ticket")})
	sent.Name, sent.Version, sent.Platform = "name", "version", "platform"
	data, _ := (&wire.FromGateway{Events: []*wire.Event{{Detach: true}, {Attach: sent}}}).MarshalVT()
	frame, err := DecodeFrame(data)
	if clear(data); err != nil || !proto.Equal(frame.Events[1].Attach, sent) {
		t.Errorf("got %v, %v", frame, err)
	}
}

// Whoever adds to this list must make sure that the core copies what it keeps of the new field.
func TestOnlyKnownFieldsPointIntoAFrame(t *testing.T) {
	var found []string
	var walk func(protoreflect.MessageDescriptor)
	walk = func(message protoreflect.MessageDescriptor) {
		for i := range message.Fields().Len() {
			switch field := message.Fields().Get(i); {
			case field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.StringKind:
				found = append(found, string(message.Name()+"."+field.Name()))
			case field.Message() != nil && field.Message().Name() != "Hello":
				walk(field.Message())
			}
		}
	}
	walk(new(wire.FromGateway).ProtoReflect().Descriptor())
	slices.Sort(found)
	if want := []string{"Answer.contract_hash", "Answer.hash", "Answer.mac", "Answer.value", "Lease.ticket", "Piece.data"}; !slices.Equal(found, want) {
		t.Errorf("these point into a frame: %v", found)
	}
}
