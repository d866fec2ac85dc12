// A spare link brings a key under a passphrase back into a browser that has lost its storage. The desk keeps the
// locked key sealed with the link's secret, which it never sees, so nobody can guess at the passphrase from its disk.
import { base64, bytesOf } from "./bytes.js";

async function cipherKey(secret) {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(`qmesh/spare-key/1 ${secret}`));
  return crypto.subtle.importKey("raw", digest, "AES-GCM", false, ["encrypt", "decrypt"]);
}

export async function seal(secret, key) {
  const iv = crypto.getRandomValues(new Uint8Array(12));
  const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, await cipherKey(secret), new TextEncoder().encode(JSON.stringify(key)));
  return { iv: base64(iv), sealed: base64(sealed) };
}

export async function open(secret, { iv, sealed }) {
  return JSON.parse(new TextDecoder().decode(await crypto.subtle.decrypt({ name: "AES-GCM", iv: bytesOf(iv) }, await cipherKey(secret), bytesOf(sealed))));
}
