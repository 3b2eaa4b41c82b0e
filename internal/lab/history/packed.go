package history

import (
	"io"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
)

// packedSuffix ends the name of a history that is compressed.
const packedSuffix = ".zst"

// Packed returns a writer for the history in a file, which compresses if the name asks for that.
// Each write is a whole frame, so the file can be copied off and read while it grows.
func Packed(file io.Writer, name string) io.Writer {
	if filepath.Ext(name) != packedSuffix {
		return file
	}
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)) // it fails only for a bad option
	return packer{file, encoder}
}

type packer struct {
	file    io.Writer
	encoder *zstd.Encoder
}

func (p packer) Write(lines []byte) (int, error) {
	if _, err := p.file.Write(p.encoder.EncodeAll(lines, nil)); err != nil {
		return 0, err
	}
	return len(lines), nil
}

type unpacker struct {
	*zstd.Decoder
	file io.Closer
}

func (u unpacker) Close() error {
	u.Decoder.Close()
	return u.file.Close()
}

func open(path string) (io.ReadCloser, error) {
	file, err := os.Open(path)
	if err != nil || filepath.Ext(path) != packedSuffix {
		return file, err
	}
	decoder, _ := zstd.NewReader(file) // it fails only for a bad option
	return unpacker{decoder, file}, nil
}
