// A passkey unlocks a key in this browser by giving the same secret each time that its owner is verified (WebAuthn's PRF).
// The desk never sees that secret, so no challenge needs checking. For a key at an agent, it signs that agent's challenge.
import { base64, bytesOf } from "./bytes.js";

const random = (bytes) => crypto.getRandomValues(new Uint8Array(bytes));
const extensions = { prf: { eval: { first: new TextEncoder().encode("qmesh/wallet/1") } } };
const lockOf = (credential) => {
  const secret = credential.getClientExtensionResults().prf?.results?.first;
  return secret && { secret: base64(secret) };
};

// unlock returns a passkey's id and the lock that it gives. With no id, the phone offers those that it has for this page.
export async function unlock(id) {
  const publicKey = { challenge: random(32), allowCredentials: id ? [{ type: "public-key", id }] : [], userVerification: "required", extensions };
  const credential = await navigator.credentials.get({ publicKey });
  const lock = lockOf(credential);
  if (!lock) throw new Error("this passkey cannot lock a key, so use a passphrase");
  return { id: credential.rawId, lock };
}

const make = (name, more) => navigator.credentials.create({
  publicKey: {
    rp: { name: "qmesh" }, user: { id: random(16), name, displayName: name },
    pubKeyCredParams: [-8, -7, -257].map((alg) => ({ type: "public-key", alg })),
    authenticatorSelection: { residentKey: "required", userVerification: "required" }, ...more,
  },
});

export async function create(name) {
  const credential = await make(name, { challenge: random(32), extensions });
  const lock = lockOf(credential);
  return lock ? { id: credential.rawId, lock } : unlock(credential.rawId);
}

// token shows the desk that a browser has the passkey. The lock cannot be worked out from it.
export const token = async ({ secret }) => base64(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(`qmesh/desk-token/1 ${secret}`)));

// encode stands in for a credential's toJSON, which Safari has only from 18.4 on.
function encode({ id, type, response }, ...parts) {
  const urlSafe = (buffer) => base64(buffer).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
  return { id, rawId: id, type, response: Object.fromEntries(["clientDataJSON", ...parts].map((part) => [part, urlSafe(response[part])])) };
}

// register and assert answer an agent's challenge.
export const register = async ({ challenge, admin }) => encode(await make(`agent ${admin.slice(0, 12)}`, { challenge: bytesOf(challenge) }), "attestationObject");

export async function assert({ challenge, id }) {
  const publicKey = { challenge: bytesOf(challenge), allowCredentials: [{ type: "public-key", id: bytesOf(id) }], userVerification: "required" };
  return encode(await navigator.credentials.get({ publicKey }), "authenticatorData", "signature");
}
