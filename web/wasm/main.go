//go:build js && wasm

// Command wasm is the WebAssembly that the JavaScript module runs in a worker.
// It defines one global function, quorumglassCall(method, argument), which
// takes and returns JSON.
package main

import (
	"syscall/js"

	"github.com/quorumglass/quorumglass/web/internal/engine"
)

func main() {
	var e engine.Engine
	js.Global().Set("quorumglassCall", js.FuncOf(func(_ js.Value, args []js.Value) any {
		return string(e.Call(args[0].String(), []byte(args[1].String())))
	}))
	select {}
}
