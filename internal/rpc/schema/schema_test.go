package schema

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func listMessageTypes(t testing.TB) (types []protoreflect.MessageType) {
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		if messageType.Descriptor().ParentFile().Package() == "roamfs" {
			types = append(types, messageType)
		}
		return true
	})
	if len(types) == 0 {
		t.Fatal("no message types are registered")
	}
	return types
}

// The generated decoders recurse once per level and have no limit, so a cycle would let a peer overflow the stack.
func TestNoMessageTypeContainsItself(t *testing.T) {
	var visit func(path []protoreflect.FullName, descriptor protoreflect.MessageDescriptor)
	visit = func(path []protoreflect.FullName, descriptor protoreflect.MessageDescriptor) {
		if slices.Contains(path, descriptor.FullName()) {
			t.Fatalf("%s contains itself through %v", descriptor.FullName(), path)
		}
		for index := range descriptor.Fields().Len() {
			if member := descriptor.Fields().Get(index).Message(); member != nil {
				visit(append(path, descriptor.FullName()), member)
			}
		}
	}
	for _, messageType := range listMessageTypes(t) {
		visit(nil, messageType.Descriptor())
	}
}

func encodeField(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

func measureAllocation(function func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	function()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestEmptyElementsCannotExhaustMemory(t *testing.T) {
	const elementCount = 1 << 18
	// The garbage of a slice that grows by a quarter at a time is up to four times its final size.
	const growthFactor = 6
	for _, messageType := range listMessageTypes(t) {
		fields := messageType.Descriptor().Fields()
		for index := range fields.Len() {
			member := fields.Get(index)
			if member.Message() == nil || !member.IsList() {
				continue
			}
			encoded := bytes.Repeat(encodeField(member.Number(), nil), elementCount)
			var err error
			allocatedBytes := measureAllocation(func() { err = Decode(messageType.New().Interface().(Message), encoded) })
			if limit := baseDecodedBytes + maxExpansion*len(encoded); err != nil && allocatedBytes > len(encoded) || allocatedBytes > growthFactor*limit {
				t.Errorf("%s: %d bytes have allocated %d (error %v)", member.FullName(), len(encoded), allocatedBytes, err)
			}
		}
	}
	encoded := bytes.Repeat(encodeField(1, nil), elementCount)
	if err := Decode(new(pb.SlicePage), encoded); err == nil || !strings.Contains(err.Error(), "bytes of memory") {
		t.Errorf("error is %v, expected one about memory", err)
	}
}

func TestNestedGroupsAreBounded(t *testing.T) {
	const unknownNumber, depth = 1000, 4 << 20
	encoded := slices.Concat(bytes.Repeat(protowire.AppendTag(nil, unknownNumber, protowire.StartGroupType), depth),
		bytes.Repeat(protowire.AppendTag(nil, unknownNumber, protowire.EndGroupType), depth))
	if err := Decode(new(pb.Message), encoded); err == nil || !strings.Contains(err.Error(), "is a group") {
		t.Errorf("error is %v, expected one about a group", err)
	}
	if err := new(pb.Message).UnmarshalVTUnsafe(encoded); err != nil {
		t.Errorf("the generated decoder, which skips groups in a loop, returned %v", err)
	}
}

func TestUnknownFieldsAreFoundAndDiscarded(t *testing.T) {
	const readField, unknownNumber, reservedNumber = 17, 1000, 26
	encoded := encodeField(readField, encodeField(unknownNumber, []byte("later")))
	if summary, err := Scan((*pb.Message)(nil), encoded); err != nil || summary.UnknownNumber != unknownNumber || summary.UnknownIn != "roamfs.Read" {
		t.Errorf("summary is %+v (error %v), expected field %d of roamfs.Read", summary, err, unknownNumber)
	}
	decoded := new(pb.Message)
	if err := Decode(decoded, encoded); err != nil || !proto.Equal(decoded, &pb.Message{Body: &pb.Message_Read{Read: new(pb.Read)}}) {
		t.Errorf("message is {%v} (error %v), expected an empty read", decoded, err)
	}
	if summary, err := Scan((*pb.Message)(nil), encodeField(reservedNumber, nil)); err != nil || summary.UnknownNumber != 0 {
		t.Errorf("summary of a reserved field is %+v (error %v), expected no unknown field", summary, err)
	}
}

// FuzzDecode checks that Decode accepts the encoding of whatever it has accepted, and that this has no unknown field.
func FuzzDecode(f *testing.F) {
	types := listMessageTypes(f)
	f.Add([]byte("\x0a\x02\x08\x01\x12\x00\x18\x07"))
	f.Add(encodeField(18, encodeField(4, encodeField(1000, nil))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, messageType := range types {
			decoded := messageType.New().Interface().(Message)
			if Decode(decoded, encoded) != nil {
				continue
			}
			reencoded, err := decoded.(interface{ MarshalVT() ([]byte, error) }).MarshalVT()
			if summary, scanErr := Scan(decoded, reencoded); err != nil || scanErr != nil || summary.UnknownNumber != 0 {
				t.Fatalf("%T: summary is %+v, errors are %v and %v", decoded, summary, err, scanErr)
			}
		}
	})
}

func BenchmarkDecodeRead(b *testing.B) {
	address := &pb.Address{Site: 1, Shard: 17, Mount: 1 << 60}
	encoded, _ := (&pb.Message{From: address, To: address, RequestId: 1 << 20, SentAtNs: 1 << 50, Fragment: 1 << 50,
		Body: &pb.Message_Read{Read: &pb.Read{Name: []byte("texture.1001.tx")}}}).MarshalVT()
	for name, decode := range map[string]func(Message, []byte) error{"checked": Decode, "unchecked": Message.UnmarshalVTUnsafe} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := decode(new(pb.Message), encoded); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
