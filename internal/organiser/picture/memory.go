package picture

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/color"
)

// maxMemory bounds what one picture may take to decode and to turn upright. Shrinking it takes under 100 MB more.
const maxMemory = 900 << 20

// memoryFor is the most that a file takes, by the sizes that its header claims.
func memoryFor(file []byte, size image.Config, format string) int64 {
	return int64(size.Width) * int64(size.Height) * bytesPerPixel(file, size.ColorModel, format)
}

func bytesPerPixel(file []byte, model color.Model, format string) int64 {
	const rgba = 4
	switch format {
	case "jpeg":
		planes, converted := int64(3), int64(0)
		if model == color.CMYKModel || model == color.RGBAModel {
			planes, converted = 4, rgba
		}
		if isProgressive(file) { // whose coefficients, of four bytes each, are all kept until the last scan
			planes *= 1 + 4
		}
		return planes + converted + rgba // the last is the upright copy
	case "png":
		const depthAt, interlaceAt = 24, 28
		perPixel := int64(rgba)
		if file[depthAt] == 16 {
			perPixel *= 2
		}
		if file[interlaceAt] != 0 { // whose passes are decoded apart
			perPixel *= 2
		}
		return perPixel
	case "webp": // the planes, and a lossless alpha or palette before and after it is unpacked
		return 3 * rgba
	}
	return rgba
}

// isProgressive looks for a JPEG's frame header as the decoder does, which passes over stray bytes between segments.
func isProgressive(file []byte) bool {
	const baseline, extended, progressive, firstRestart, lastRestart = 0xc0, 0xc1, 0xc2, 0xd0, 0xd7
	for rest := file[2:]; ; {
		_, rest, _ = bytes.Cut(rest, []byte{0xff})
		for len(rest) > 0 && rest[0] == 0xff {
			rest = rest[1:]
		}
		if len(rest) < 3 {
			return false
		}
		switch marker := rest[0]; {
		case marker == baseline || marker == extended || marker == progressive:
			return marker == progressive
		case marker == 0 || (marker >= firstRestart && marker <= lastRestart):
			rest = rest[1:]
		default:
			rest = rest[min(len(rest), 1+int(binary.BigEndian.Uint16(rest[1:]))):]
		}
	}
}
