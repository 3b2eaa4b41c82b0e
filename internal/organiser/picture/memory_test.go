package picture

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
)

// The files have only their headers, so one that is not refused for its size is found to be damaged.
func TestAPictureThatWouldTakeTooMuchMemoryIsRefusedUndecoded(t *testing.T) {
	const side = 10_900
	png := func(depth, interlace byte) []byte {
		header := append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte("IHDR"), side), side), depth, 6, 0, 0, interlace)
		return slices.Concat([]byte("\x89PNG\r\n\x1a\n\x00\x00\x00\x0d"), header, binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(header)))
	}
	// Its comment looks like either kind of frame header.
	jpeg := func(frame byte) []byte {
		return slices.Concat([]byte("\xff\xd8\xff\xe0\x00\x07JFIF\x00\xff\xfe\x00\x06\xff\xc2\xff\xc0stray\xff"),
			[]byte{0xff, frame, 0, 17, 8, side >> 8, side & 0xff, side >> 8, side & 0xff, 3, 1, 0x22, 0, 2, 0x11, 0, 3, 0x11, 0})
	}
	for name, test := range map[string]struct {
		file []byte
		want string
	}{
		"a PNG":                     {png(8, 0), "damaged"},
		"an interlaced, deep PNG":   {png(16, 1), "to open"},
		"a photograph from a phone": {jpeg(0xc0), "damaged"},
		"a progressive JPEG":        {jpeg(0xc2), "to open"},
	} {
		if _, err := Shrink(test.file); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
