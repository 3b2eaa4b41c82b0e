package picture

import "image"

// expandRange mends a lossy WebP as it was decoded. Its brightness runs from 16 to 235 and its colours from 16 to 240,
// but [image.YCbCr] takes both to run from 0 to 255, as in a JPEG.
func expandRange(decoded image.Image) {
	switch planes := decoded.(type) {
	case *image.NYCbCrA:
		expandRange(&planes.YCbCr)
	case *image.YCbCr:
		stretch(planes.Y, 16, 0, 255.0/219)
		stretch(planes.Cb, 128, 128, 255.0/224)
		stretch(planes.Cr, 128, 128, 255.0/224)
	}
}

// stretch moves one level to another, and scales the distances from it.
func stretch(plane []byte, from, to, scale float64) {
	for i, level := range plane {
		plane[i] = byte(min(max(to+(float64(level)-from)*scale+0.5, 0), 255))
	}
}
