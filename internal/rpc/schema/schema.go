// Package schema examines an encoded message of package pb without decoding it.
//
// The generated decoders have no limits of their own. Their depth is bounded because no message type contains itself,
// and they skip unknown fields without recursion. Their memory is not: two bytes encode an element of hundreds.
// Input that a mount may have written therefore goes through Decode.
package schema

import (
	"fmt"
	"reflect"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// A message may decode to baseDecodedBytes, plus maxExpansion times its length, and at most to maxDecodedBytes.
// The densest long messages of a correct program, which are working sets, expand about 10 times.
const (
	baseDecodedBytes = 4 << 20
	maxExpansion     = 16
	maxDecodedBytes  = 2 << 30
)

// The memory of one element of a repeated field, without what it points to.
const (
	wordBytes        = 8
	sliceHeaderBytes = 3 * wordBytes
)

// Message is a message of package pb.
type Message interface {
	proto.Message
	UnmarshalVTUnsafe([]byte) error
}

// layout is what a scan needs of one message type.
type layout struct {
	descriptor  protoreflect.MessageDescriptor
	structBytes int
	// fields is indexed by field number.
	fields []field
}

type field struct {
	isKnown bool
	// wireType is that of one element. isPacked means that several can also be concatenated in a length-delimited value.
	wireType protowire.Type
	isPacked bool
	// elementBytes is the memory that each occurrence adds to a slice.
	elementBytes int
	// message is nil unless the field has a message type.
	message *layout
}

// layouts maps a protoreflect.MessageDescriptor to its *layout.
var layouts sync.Map

func getLayout(descriptor protoreflect.MessageDescriptor) *layout {
	if stored, isStored := layouts.Load(descriptor); isStored {
		return stored.(*layout)
	}
	built := &layout{descriptor: descriptor, structBytes: sliceHeaderBytes} // The entry of a map has no struct.
	if messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName()); err == nil {
		built.structBytes = int(reflect.TypeOf(messageType.Zero().Interface()).Elem().Size())
	}
	for index := range descriptor.Fields().Len() {
		member := descriptor.Fields().Get(index)
		built.fields = append(built.fields, make([]field, max(0, int(member.Number())+1-len(built.fields)))...)
		built.fields[member.Number()] = describeField(member)
	}
	layouts.Store(descriptor, built)
	return built
}

func describeField(member protoreflect.FieldDescriptor) field {
	described := field{isKnown: true, wireType: getWireType(member.Kind())}
	if member.Message() != nil {
		described.message = getLayout(member.Message())
	}
	switch {
	case member.Cardinality() != protoreflect.Repeated:
	case member.Kind() == protoreflect.BytesKind || member.Kind() == protoreflect.StringKind:
		described.elementBytes = sliceHeaderBytes
	default:
		described.elementBytes, described.isPacked = wordBytes, described.message == nil
	}
	return described
}

func getWireType(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.MessageKind, protoreflect.BytesKind, protoreflect.StringKind:
		return protowire.BytesType
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	default:
		return protowire.VarintType
	}
}

// Summary is the result of Scan.
type Summary struct {
	// DecodedBytes estimates the memory of the decoded message, without the content of its bytes and strings.
	DecodedBytes int
	// UnknownNumber, if not 0, is the first field that this program neither knows nor has reserved, and UnknownIn its message type.
	UnknownNumber protowire.Number
	UnknownIn     protoreflect.FullName
}

// Scan examines encoded as the type of message, which may be a nil pointer. It refuses groups, which no format has used.
func Scan(message proto.Message, encoded []byte) (summary Summary, err error) {
	err = summary.addMessage(getLayout(message.ProtoReflect().Descriptor()), encoded)
	return summary, err
}

func (summary *Summary) addMessage(message *layout, encoded []byte) error {
	summary.DecodedBytes += message.structBytes
	for len(encoded) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 {
			return fmt.Errorf("a tag of %s: %w", message.descriptor.FullName(), protowire.ParseError(tagLength))
		}
		var content []byte
		var valueLength int
		switch encoded = encoded[tagLength:]; wireType {
		case protowire.BytesType:
			content, valueLength = protowire.ConsumeBytes(encoded)
		case protowire.StartGroupType:
			return fmt.Errorf("field %d of %s is a group", number, message.descriptor.FullName())
		default:
			valueLength = protowire.ConsumeFieldValue(number, wireType, encoded)
		}
		if valueLength < 0 {
			return fmt.Errorf("field %d of %s: %w", number, message.descriptor.FullName(), protowire.ParseError(valueLength))
		}
		if err := summary.addField(message, number, wireType, content); err != nil {
			return err
		}
		encoded = encoded[valueLength:]
	}
	return nil
}

// addField takes the content of a length-delimited value, or nil for a number. The generated decoders read the last packed element,
// and the parts of a map entry, without regard to where their field ends. They would then find other fields than the scan has,
// so each element must be complete and have its declared type.
func (summary *Summary) addField(message *layout, number protowire.Number, wireType protowire.Type, content []byte) error {
	if int(number) >= len(message.fields) || !message.fields[number].isKnown {
		if summary.UnknownNumber == 0 && !message.descriptor.ReservedRanges().Has(number) {
			summary.UnknownNumber, summary.UnknownIn = number, message.descriptor.FullName()
		}
		return nil
	}
	member := &message.fields[number]
	if member.isPacked && wireType == protowire.BytesType {
		for len(content) > 0 {
			length := protowire.ConsumeFieldValue(number, member.wireType, content)
			if length < 0 {
				return fmt.Errorf("an element of field %d of %s: %w", number, message.descriptor.FullName(), protowire.ParseError(length))
			}
			summary.DecodedBytes, content = summary.DecodedBytes+member.elementBytes, content[length:]
		}
		return nil
	}
	if wireType != member.wireType {
		return fmt.Errorf("field %d of %s has wire type %d, expected %d", number, message.descriptor.FullName(), wireType, member.wireType)
	}
	if summary.DecodedBytes += member.elementBytes; member.message == nil {
		return nil
	}
	return summary.addMessage(member.message, content)
}

// Decode decodes encoded into message, which may alias it, unless that would take disproportionate memory. It discards
// unknown fields. Otherwise a mount could store one in a log or a row, to which a later format gives a meaning.
func Decode(message Message, encoded []byte) error {
	summary, err := Scan(message, encoded)
	if err != nil {
		return err
	}
	if limit := min(baseDecodedBytes+maxExpansion*len(encoded), maxDecodedBytes); summary.DecodedBytes > limit {
		return fmt.Errorf("its %d bytes would take %d bytes of memory, the limit is %d", len(encoded), summary.DecodedBytes, limit)
	}
	if summary.UnknownNumber != 0 {
		return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
	}
	return message.UnmarshalVTUnsafe(encoded)
}
