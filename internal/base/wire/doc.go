// Package wire holds what every signed or stored object shares: the canonical
// encoding, keys, signatures and the named reasons for refusing input.
//
// # Encoding
//
// Everything is deterministic CBOR (RFC 8949, section 4.2.1). A decoder accepts only the bytes that the encoder would give,
// so a value has one hash. A signed object with an unknown field is refused. In the layouts here and in package chain, {1: x}
// is a map with integer keys, [x, y] is an array, and ? marks a field that is left out when empty.
//
//	digest(label, v)  = SHA-256("qmesh/" label 0x00 cbor(v))
//	message(label, v) = "qmesh/" label 0x00 log-id cbor(v)      what is signed, with Ed25519
//
// The log's id is the hash of its first entry. Signatures are verified by ZIP 215, under which single and batch verification
// agree.
//
// # Lines that people copy
//
// A line is a prefix, a colon, and the unpadded base64url of the CBOR and its CRC-32. White space is ignored. After each
// prefix comes:
//
//   - qmesh-invite1: the log's id, a pinned position and authority entry, and some vouchers' addresses. Then come .ranges1:
//     and the mesh's address ranges, in the same form.
//   - qmesh-request1: a new device's keys and name, signed by that device.
//   - qmesh-admin1: the log's id, and the name, key and desk of an admin who signs in a browser.
//   - qmesh-order4: a key and one packed signature, in one byte string. A packed signature is the signature, the first byte
//     of its admin's key, the time in 4 bytes, and a varint of its authority's position plus one.
//   - qmesh-order5: {1: keys, 2: packed signatures, 3?: each one's Heard, 4?: the place, from 1, of a key that the sender has
//     barred}.
//   - qmesh-order-admins1: an Authority.
//   - qmesh-word1: a withdrawal, without its admin's key.
//   - qmesh-order1, qmesh-order2: before format 4, signatures on an order, each with two bytes of its admin's key. The second
//     form adds each one's Heard.
//   - qmesh-order-note1: before format 4, what the sender knew about some order lines: the log's position, the quorum and
//     admins, the keys it has barred, and the signers' dates.
//
// # Refusals
//
// These are the reasons for which a device turns input away:
//
//   - malformed, truncated, oversized: it does not decode, is cut short, or is past a limit.
//   - forged, invalid-entry, unopenable: a signature, hash or commitment does not match.
//   - under-signed, duplicate-signer: it lacks enough distinct signers.
//   - not-an-admin, retired-admins, withdrawn: a signature does not count, or no longer does.
//   - replayed, older-than-held: the device holds it already, or its log has passed it.
//   - missing-parent: it builds on something that the device lacks.
//   - foreign-log: it belongs to another organisation.
//   - fork: it is sealed, but conflicts with the accepted log or the invitation.
//   - over-quota, rate-limited: its signer or sender has sent too much.
//   - stranger, barred: its sender is no member, or has been removed.
//   - needs-upgrade: it has a later format.
//   - unsaved, damaged: the device cannot write or read its disk.
//   - no-log, partial-history: the device is not admitted yet, or lacks the older entries.
//
// The tools refuse a bad change before anyone signs, as bad-name, taken, removed, not-a-member, over-limit, lockout,
// invalid-change, old-format, overruled, ambiguous or no-effect.
package wire
