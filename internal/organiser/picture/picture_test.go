package picture

import (
	"bytes"
	"image"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestAPhotographIsTurnedUprightAndLosesItsMetadata(t *testing.T) {
	noise := image.NewRGBA(image.Rect(0, 0, 600, 300))
	rand.NewChaCha8([32]byte{}).Read(noise.Pix)
	var file bytes.Buffer
	if err := jpeg.Encode(&file, noise, nil); err != nil {
		t.Fatal(err)
	}
	// One EXIF tag, which says to turn it right, and then a place.
	const exif = "Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00 taken at home"
	url, err := Shrink(slices.Concat([]byte{0xff, 0xd8, 0xff, 0xe1, 0, byte(len(exif) + 2)}, []byte(exif), file.Bytes()[2:]))
	small := url.Bytes()
	size, _, _ := image.DecodeConfig(bytes.NewReader(small))
	if err != nil || size.Width != side/2 || size.Height != side || len(small) > records.MaxPicture || bytes.Contains(small, []byte("at home")) {
		t.Errorf("got %d by %d in %d bytes, %v", size.Width, size.Height, len(small), err)
	}
}

func TestWhatIsNoPictureIsRefused(t *testing.T) {
	var file bytes.Buffer
	png.Encode(&file, image.NewGray(image.Rect(0, 0, 40, 40)))
	for _, content := range [][]byte{nil, []byte("<svg xmlns='http://www.w3.org/2000/svg'/>"), file.Bytes()[:50]} {
		if url, err := Shrink(content); err == nil {
			t.Errorf("%q gives %s", content, url)
		}
	}
}

func TestAThinPictureIsRefusedBeforeItIsDrawn(t *testing.T) {
	for _, size := range []image.Point{{maxSide, 1}, {1, maxSide}, {maxSide + 1, 1}, {1, maxSide + 1}} {
		var file bytes.Buffer
		if err := png.Encode(&file, image.NewGray(image.Rectangle{Max: size})); err != nil {
			t.Fatal(err)
		}
		_, err := Shrink(file.Bytes())
		if isRefused := err != nil && strings.Contains(err.Error(), "wide or high"); isRefused != (size.X*size.Y > maxSide) || (err != nil && !isRefused) {
			t.Errorf("%v gives %v", size, err)
		}
	}
}
