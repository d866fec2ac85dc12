// A passkey unlocks the key by giving the same secret each time that its owner is verified (WebAuthn's PRF).
// The desk never sees either, so no challenge needs checking.

const random = (bytes) => crypto.getRandomValues(new Uint8Array(bytes));
const extensions = { prf: { eval: { first: new TextEncoder().encode("qmesh/wallet/1") } } };
const lockOf = (credential) => {
  const secret = credential.getClientExtensionResults().prf?.results?.first;
  return secret && { secret: btoa(String.fromCharCode(...new Uint8Array(secret))) };
};

// unlock returns the lock that the passkey with an id gives.
export async function unlock(id) {
  const publicKey = { challenge: random(32), allowCredentials: [{ type: "public-key", id }], userVerification: "required", extensions };
  const lock = lockOf(await navigator.credentials.get({ publicKey }));
  if (!lock) throw new Error("this passkey cannot lock a key, so use a passphrase");
  return lock;
}

export async function create(name) {
  const credential = await navigator.credentials.create({
    publicKey: {
      challenge: random(32), rp: { name: "qmesh" }, user: { id: random(16), name, displayName: name },
      pubKeyCredParams: [-8, -7, -257].map((alg) => ({ type: "public-key", alg })),
      authenticatorSelection: { residentKey: "preferred", userVerification: "required" }, extensions,
    },
  });
  return { id: credential.rawId, lock: lockOf(credential) ?? (await unlock(credential.rawId)) };
}
