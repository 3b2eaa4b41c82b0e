// Runs the WebAssembly, in a browser's worker or one of Node's. It answers each
// message [method, argument] with one of its own, in order.

import "./wasm_exec.js";

const wasm = new URL("engine.wasm", import.meta.url);
const inNode = wasm.protocol === "file:";
const port = inNode ? (await import("node:worker_threads")).parentPort : globalThis;

async function start() {
  const go = new Go();
  const { instance } = inNode
    ? await WebAssembly.instantiate(await (await import("node:fs/promises")).readFile(wasm), go.importObject)
    : await WebAssembly.instantiateStreaming(fetch(wasm), go.importObject);
  go.run(instance); // defines quorumglassCall, and never ends
}

const started = start();
started.catch(() => {}); // the first message, which may be yet to come, is told of a failure

port.addEventListener("message", async ({ data: [method, argument] }) => {
  try {
    await started;
    port.postMessage(JSON.parse(quorumglassCall(method, JSON.stringify(argument))));
  } catch (error) {
    port.postMessage({ reason: "NoEngine", detail: String(error) });
  }
});
