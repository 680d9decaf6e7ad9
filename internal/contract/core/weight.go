package core

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Two bytes can encode a message that takes hundreds once it is decoded. So whatever comes from another site is counted by its weight:
// its bytes, and so much more for each value and each message in it. Its memory is at most about four times that.
const (
	valueWeight   = 8
	messageWeight = 128
	deepest       = 32
)

// Weigh returns the weight of an encoded message without decoding it. It reports false if that is over most, or the bytes are malformed.
func Weigh(encoded []byte, like proto.Message, most int) (weight int, ok bool) {
	left := most - len(encoded)
	ok = weigh(encoded, like.ProtoReflect().Descriptor(), &left, deepest)
	return most - left, ok
}

// Weight is Weigh for a message that is decoded.
func Weight(m proto.Message) int {
	encoded, _ := proto.Marshal(m)
	weight, _ := Weigh(encoded, m, math.MaxInt)
	return weight
}

func weigh(encoded []byte, message protoreflect.MessageDescriptor, left *int, depth int) bool {
	for fields := message.Fields(); len(encoded) > 0 && *left >= 0; {
		number, kind, tagBytes := protowire.ConsumeTag(encoded)
		if tagBytes < 0 || kind == protowire.StartGroupType || depth == 0 {
			return false
		}
		value := encoded[tagBytes:]
		valueBytes := protowire.ConsumeFieldValue(number, kind, value)
		if valueBytes < 0 {
			return false
		}
		encoded, *left = value[valueBytes:], *left-valueWeight
		if kind != protowire.BytesType {
			continue
		}
		value, _ = protowire.ConsumeBytes(value)
		switch field := fields.ByNumber(number); {
		case field == nil, field.Kind() == protoreflect.StringKind, field.Kind() == protoreflect.BytesKind:
		case field.Message() == nil:
			*left -= valueWeight * packedValues(value)
		default:
			*left -= messageWeight
			if !weigh(value, field.Message(), left, depth-1) {
				return false
			}
		}
	}
	return *left >= 0
}

// packedValues counts varints. Values of a fixed size take no more once they are decoded.
func packedValues(packed []byte) (n int) {
	for _, b := range packed {
		if b < 0x80 {
			n++
		}
	}
	return n
}
