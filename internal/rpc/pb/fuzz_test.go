package pb

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

type codec interface {
	UnmarshalVT([]byte) error
	UnmarshalVTUnsafe([]byte) error
	MarshalVT() ([]byte, error)
}

// FuzzUnmarshal checks that both decoders of every message agree on validity, and that what they
// accept can be encoded again.
func FuzzUnmarshal(f *testing.F) {
	var types []protoreflect.MessageType
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		if messageType.Descriptor().ParentFile().Package() == "roamfs" {
			types = append(types, messageType)
		}
		return true
	})
	if len(types) == 0 {
		f.Fatal("no message types are registered")
	}
	f.Add([]byte("\x0a\x02\x08\x01\x12\x00\x18\x07"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, messageType := range types {
			decoded := messageType.New().Interface().(codec)
			err, unsafeErr := decoded.UnmarshalVT(encoded), messageType.New().Interface().(codec).UnmarshalVTUnsafe(encoded)
			if (err == nil) != (unsafeErr == nil) {
				t.Fatalf("%T: UnmarshalVT returned %v, UnmarshalVTUnsafe %v", decoded, err, unsafeErr)
			}
			if err != nil {
				continue
			}
			if _, err := decoded.MarshalVT(); err != nil {
				t.Fatalf("%T: %v", decoded, err)
			}
		}
	})
}
