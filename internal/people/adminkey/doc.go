// Package adminkey keeps what an admin holds outside the mesh: a signing key,
// as an OpenSSH Ed25519 file or in ssh-agent, and the record of its votes.
//
// # Files
//
//   - An admin's KEY is an OpenSSH Ed25519 key. KEY.votes beside it is the vote record, whose first line gives its version,
//     from 1 to 6.
//   - KEY.votes.log-ID holds the newest checkpoint that the key has seen: a line with its position, and then an export.
//   - KEY.votes.staff holds what a directory sync remembers: a line with its version and a CRC-32, and then JSON.
//   - KEY.votes.agent is empty, and a running agent holds its lock.
//   - KEY.votes.passkey holds an agent's page address, its passkey's public key, and the hashes of its link and its browsers'
//     tokens. A passkey signs the digest, under passkey/1, of the log's id, the admin's key, the verb, the whole tap and a
//     nonce.
//   - For a key in a browser, a desk keeps the vote record and locked key, with a checksum, in desk-vault and
//     desk-vault.spare. Its other files, also named desk…, hold its browser's token, link and certificate.
//   - NAME.phone and a gateway's backup hold WireGuard private keys in base64, one to a line.
package adminkey
