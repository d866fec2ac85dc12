// Runs the Go signer beside the page, so that verifying a long log does not freeze it.
importScripts("wasm_exec.js");

const go = new Go();
const ready = WebAssembly.instantiateStreaming(fetch("signer.wasm"), go.importObject).then(({ instance }) => void go.run(instance));

onmessage = async ({ data: { method, args, snapshot }, ports: [reply] }) => {
  try {
    await ready;
    reply.postMessage(JSON.parse(qmesh(method, JSON.stringify(args), snapshot)));
  } catch {
    reply.postMessage({ broken: true });
  }
};
