package wire

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

func TestReadFrameChecksTheLimitBeforeThePayload(t *testing.T) {
	for input, expected := range map[string]error{
		"": io.EOF, "\x02\x00\x00\x00": io.ErrUnexpectedEOF, "\x02\x00\x00\x00\x01": io.ErrUnexpectedEOF,
		"\x00\x00\x00\x00": ErrInvalid, "\x01\x00\x01\x00\x01": ErrInvalid, "\xff\xff\xff\xff\x01": ErrInvalid,
	} {
		if _, _, err := ReadFrame(bytes.NewReader([]byte(input)), GetDefaultLimit); !errors.Is(err, expected) {
			t.Errorf("input=%x gives error=%v, expected %v", input, err, expected)
		}
	}
}

func FuzzFrame(f *testing.F) {
	f.Add([]byte("\x03\x00\x00\x00\x07ab"))
	f.Add(append([]byte("\x00\x00\x03\x00\x07"), make([]byte, 3<<16)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		kind, payload, err := ReadFrame(bytes.NewReader(input), func(uint8) int { return 1 << 20 })
		if err != nil {
			return
		}
		var output bytes.Buffer
		if err := WriteFrame(&output, kind, payload[:len(payload)/4], payload[len(payload)/4:]); err != nil || !bytes.Equal(output.Bytes(), input[:5+len(payload)]) {
			t.Fatalf("a frame of %d bytes is written as %d bytes (error=%v)", 5+len(payload), output.Len(), err)
		}
	})
}
