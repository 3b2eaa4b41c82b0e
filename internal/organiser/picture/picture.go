// Package picture makes a photograph or a logo small enough for a poll's details, which every voter fetches.
package picture

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"image"
	"strings"
	"sync"

	"github.com/disintegration/imaging"
	_ "golang.org/x/image/webp" // as pictures are saved from the web

	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// MaxFile admits any phone's photograph.
	MaxFile = 32 << 20
	// These keep a small file from taking all memory. Shrinking takes some 100 bytes for each pixel of a side, besides those of the area.
	maxPixels, maxSide = 120_000_000, 65_535
	// side is over twice what the voting page shows. A portrait then takes about 10 KB, so a poll has room for about 100.
	side    = 256
	quality = 80
)

// shrinking lets one picture be whole at a time, since the largest take nearly a gigabyte.
var shrinking sync.Mutex

// A URL is a picture as a plan has it: a data URL, which a page can show as it is.
type URL string

// IsData is false of the name of a file, which has yet to be read.
func (u URL) IsData() bool { return strings.HasPrefix(string(u), "data:") }

// URLOf is for a picture that details have, or for none.
func URLOf(picture []byte) URL {
	if len(picture) == 0 {
		return ""
	}
	return URL("data:" + records.PictureType(picture) + ";base64," + base64.StdEncoding.EncodeToString(picture))
}

// Bytes undoes [URLOf]. Of anything else it returns the text, which the check of the details refuses as no picture.
func (u URL) Bytes() []byte {
	_, encoded, _ := strings.Cut(string(u), ";base64,")
	if picture, err := base64.StdEncoding.DecodeString(encoded); err == nil && len(picture) > 0 {
		return picture
	}
	return []byte(u)
}

// Shrink draws a file's picture anew, upright. So nothing else of the file is published, such as where a photograph was taken.
func Shrink(file []byte) (URL, error) {
	size, format, err := image.DecodeConfig(bytes.NewReader(file))
	switch {
	case len(file) > MaxFile:
		return "", fmt.Errorf("it has over %d MB", MaxFile>>20)
	case err != nil, format == "tiff": // whose decoder believes the sizes that a file claims
		return "", errors.New("it is not a JPEG, PNG, WebP, GIF or BMP picture")
	case int64(size.Width)*int64(size.Height) > maxPixels:
		return "", fmt.Errorf("it has over %d million pixels", maxPixels/1_000_000)
	case max(size.Width, size.Height) > maxSide:
		return "", fmt.Errorf("it is over %d pixels wide or high", maxSide)
	case memoryFor(file, size, format) > maxMemory:
		return "", fmt.Errorf("it would take over %d MB to open; save it with fewer pixels", maxMemory>>20)
	}
	shrinking.Lock()
	defer shrinking.Unlock()
	whole, err := imaging.Decode(bytes.NewReader(file), imaging.AutoOrientation(true))
	if err != nil {
		return "", fmt.Errorf("it is damaged: %w", err)
	}
	if format == "webp" {
		expandRange(whole)
	}
	small := imaging.Fit(whole, side, side, imaging.Lanczos)
	var jpeg, png bytes.Buffer
	err = errors.Join(
		imaging.Encode(&jpeg, imaging.Overlay(imaging.New(small.Rect.Dx(), small.Rect.Dy(), image.White), small, image.Point{}, 1), imaging.JPEG, imaging.JPEGQuality(quality)),
		imaging.Encode(&png, small, imaging.PNG))
	// A drawing is sharper as a PNG, and seldom much larger.
	if png.Len() <= 2*jpeg.Len() {
		return URLOf(png.Bytes()), err
	}
	return URLOf(jpeg.Bytes()), err
}
