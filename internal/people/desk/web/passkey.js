// A passkey unlocks the key by giving the same secret each time that its owner is verified (WebAuthn's PRF).
// The desk never sees that secret, so no challenge needs checking.

const random = (bytes) => crypto.getRandomValues(new Uint8Array(bytes));
const base64 = (buffer) => btoa(String.fromCharCode(...new Uint8Array(buffer)));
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

export async function create(name) {
  const credential = await navigator.credentials.create({
    publicKey: {
      challenge: random(32), rp: { name: "qmesh" }, user: { id: random(16), name, displayName: name },
      pubKeyCredParams: [-8, -7, -257].map((alg) => ({ type: "public-key", alg })),
      authenticatorSelection: { residentKey: "required", userVerification: "required" }, extensions,
    },
  });
  const lock = lockOf(credential);
  return lock ? { id: credential.rawId, lock } : unlock(credential.rawId);
}

// token shows the desk that a browser has the passkey. The lock cannot be worked out from it.
export const token = async ({ secret }) => base64(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(`qmesh/desk-token/1 ${secret}`)));
