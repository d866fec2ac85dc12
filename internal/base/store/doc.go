// Package store keeps a device's durable state: its identity, written once,
// and an ordered map that is changed in atomic batches.
//
// # The state directory
//
// A device's state directory holds the files below, some of which other packages write. Only identity cannot be made again.
// The directory also holds api.sock, the daemon's socket, which only its owner can reach.
//
//   - identity: the device's keys and invitation, as a qmesh-identity1 line. If the file is lost, join again as a new device.
//   - state.db: the log, orders, votes, lease, secrets, reports and receipts, in the database. If the file is lost, the
//     device counts as restored, and fetches the log again.
//   - barred: a ring of 2,048 slots. Each has a 32-bit count, a barred key, and a CRC-32 of the log's id and those two. If
//     the file is lost, state.db has the keys too, once synced.
//   - stamp-…, stamp+…: an empty file. state.db names its inode and time of birth, which no copy shares. It changes at each
//     saved change or bar. If the file is lost, the device counts as restored.
//   - fence: JSON with the addresses to guard. fence-spare reserves room for a full disk, and then holds a CRC-32 in hex and
//     a newer fence. If the file is lost, the device guards what ranges names until the daemon rewrites it.
//   - ranges: JSON with the ranges to guard until the device holds the log. If the file is lost, it guards those in fence, or
//     else all private addresses.
//   - local: JSON with what qmesh local has set. If the file is lost, status gives the commands again.
//   - connections: 29 bytes for each change of a TCP connection or UDP session: its ends, opener first, their members, any
//     unique address, seconds of silence (for UDP, when it began, renewed each minute), its state and a CRC-32. If the file
//     is lost, connections that only one end may open are reset.
//   - visits: what each peer has reached, in records of 105 bytes with a CRC-32. If the file is lost, a removal's record
//     shows a gap.
//   - visits-of-KEY: on a voucher, [visits] about one removed key. If the file is lost, running devices are asked again.
//   - sightings: {1: version, 2: [[address, last seen, seconds of silence, release, date until which sightings may be lost]],
//     3: digest, 4: [addresses last seen on the LAN]}. If the file is lost, no device counts as unseen before then.
//   - pair, pair-lan: whether a gateway or standby is on its own LAN, and the MACs that it knows there. If the file is lost,
//     it carries nothing until a new proof.
//   - pair-keys: JSON, only beside phones from before format 6: the clinic for which a gateway or standby holds each of the
//     phones' keys. If the file is lost, it takes them all for its present clinic's.
//   - pair-dials: JSON: the gateway key that each phone has dialled, where the log names another. If the file is lost, such a
//     key is passed to the partner once its phone is heard again.
//   - slip: a qmesh-slip1 line: the request of a device that has joined with a code, without the code. If the file is lost,
//     join again with the code.
//   - enrolments: on a hub, a qmesh-enrolment1 line for each batch of codes' hashes and for each slip. If the file is lost,
//     the other hubs have them, and invite --csv restores the codes.
//   - addresses: where peers were last seen. If the file is lost, the invitation's addresses are used.
//
// # The database
//
// state.db is two headers, a snapshot of every record, and then each batch that has been committed since. The snapshot is a
// run of frames, and a batch is one frame that starts a page. The types header and frame give their layouts.
//
// A commit syncs its batch, and then each header in turn, so either header alone covers all that was saved. A bad frame
// before the header's known end is damage. A bad frame after it is a write that was cut short. New snapshots go into the same
// file, which can therefore reach four times the size of its records, plus 8 MiB. Releases up to 58bc3ff wrote a bbolt file,
// which this release converts at its first write.
package store
