package picture

import (
	"bytes"
	"image"
	"image/color"
	"testing"
)

func TestWhiteStaysWhiteInALossyWebP(t *testing.T) {
	const allWhite URL = "data:image/webp;base64,UklGRjIAAABXRUJQVlA4ICYAAADQAgCdASogACAAPpFEnUqlo6KhqAgAsBIJaQAAPaOgAP74TQAAAA=="
	url, err := Shrink(allWhite.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	small, _, err := image.Decode(bytes.NewReader(url.Bytes()))
	if err != nil {
		t.Fatal(err)
	}
	if white := color.GrayModel.Convert(small.At(0, 0)).(color.Gray).Y; white < 250 {
		t.Errorf("white is published as %d of 255", white)
	}
}
