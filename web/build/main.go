// Command build compiles the WebAssembly that package web embeds and the
// JavaScript module runs. With the same Go release, it writes the same bytes on
// every machine.
package main

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const webPackage = "github.com/quorumglass/quorumglass/web"

// notInlined are large packages in which a ballot spends little time. Without
// inlining they compress better, and every voter downloads them.
var notInlined = []string{
	"google.golang.org/...", "encoding/json", "reflect", "fmt", "math/big", "time", "os", "syscall", "compress/...",
}

func main() {
	if err := build(); err != nil {
		fmt.Fprintln(os.Stderr, "building the WebAssembly:", err)
		os.Exit(1)
	}
}

func build() error {
	web, err := goCommand("list", "-find", "-f", "{{.Dir}}", webPackage)
	if err != nil {
		return err
	}
	goRoot, err := goCommand("env", "GOROOT")
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(web, ".build-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)

	compiled := filepath.Join(scratch, "compiled")
	args := []string{"build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", compiled}
	for _, pattern := range notInlined {
		args = append(args, "-gcflags="+pattern+"=-l")
	}
	if _, err := goCommand(append(args, webPackage+"/wasm")...); err != nil {
		return err
	}
	wasm, err := os.ReadFile(compiled)
	if err != nil {
		return err
	}
	// The glue must come from the same Go release as the compiler.
	glue, err := os.ReadFile(filepath.Join(goRoot, "lib", "wasm", "wasm_exec.js"))
	if err != nil {
		return err
	}
	// Renaming keeps a build that runs meanwhile from embedding half a file.
	install := func(name string, data []byte) error {
		temporary := filepath.Join(scratch, "next")
		if err := os.WriteFile(temporary, data, 0o644); err != nil {
			return err
		}
		return os.Rename(temporary, filepath.Join(web, name))
	}
	return errors.Join(
		install("module/wasm_exec.js", glue),
		install("module/engine.wasm", wasm),
		install("built/engine.wasm.gz", compress(wasm)),
	)
}

func goCommand(args ...string) (string, error) {
	command := exec.Command("go", args...)
	command.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	command.Stderr = os.Stderr
	output, err := command.Output()
	return strings.TrimSpace(string(output)), err
}

func compress(data []byte) []byte {
	var packed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression) // the level is valid
	writer.Write(data)                                              // a buffer cannot fail
	writer.Close()
	return packed.Bytes()
}
