package transport

import "testing"

func FuzzParseHeader(f *testing.F) {
	f.Add([]byte{byte(kindRequest), 1, 5, 0, 0, 0, 9, 0, 0, 0})
	f.Add([]byte{byte(kindMessage), 1, 255, 255, 255, 255, 0, 0, 0, 0})
	f.Add([]byte{byte(kindPing), 0, 1, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		var input, output [headerLength]byte
		copy(input[:], data)
		head, err := parseHeader(&input)
		if head.encodeInto(&output); err == nil && (output != input || head.length > MaxPayloadLength) {
			t.Fatalf("%x parsed to %+v, which encodes to %x", input, head, output)
		}
	})
}

func TestBuffersHaveTheRequestedLengthAtEverySizeClassBoundary(t *testing.T) {
	for shift := range maxBufferShift + 2 {
		for _, excess := range []int{-1, 0, bufferHeadroom, bufferHeadroom + 1} {
			expected := 1<<shift + excess
			buffer := GetBuffer(expected)
			if len(buffer) != expected || cap(buffer) > 2*expected+bufferHeadroom {
				t.Fatalf("GetBuffer(%d) has length %d and capacity %d", expected, len(buffer), cap(buffer))
			}
			PutBuffer(buffer)
		}
	}
}
