// Package chain defines the membership log's signed objects and verifies them.
//
// A [Ledger] is one party's verified knowledge of the log. Everything enters it
// through [Ledger.Add], so a device, an admin's tool and the simulator all
// judge input by the same code. The package does no I/O, reads no clock and
// draws no random numbers. docs/design/protocol.md states the rules (A1 to A6, V1 to
// V6) that the comments here refer to.
//
// # Entries
//
// Package wire explains the notation.
//
//	Slot   = [term, step]
//	Ref    = [position, hash]
//	Entry  = [Header, body bytes]        its hash is digest("entry/1", Header)
//	Body   = {1?: [Change], 2?: handed-over keys, 3?: [proof], 4?: [order], 5?: [withdrawal], 8?: [Note]}
//	Note   = {1?: place of a change, 2: reason, 3?: the part that was not done as written}
//	Record = {1: Entry, 2?: [vote], 3?: seal, 30?: [tally]}
//
//	Header = {
//	  1: the body's format,   2?: position,   3: Slot,   4?: parent's hash,   5: parent's Slot,
//	  6:   root of the roster after this entry
//	  7?:  RFC 6962 root over the hashes of all earlier entries
//	  8?:  Ref of the last authority entry
//	  9?:  Ref of the entry that installed this entry's judges
//	  10?: in an authority entry, digest("mandate/1", Mandate)
//	  11:  digest("body/1", body bytes)
//	  12?: in a removal, the id of its order, under the judges and with time 0
//	  13?: in an opener, the entries that it lists
//	  14?: in an opener, the changes or entries to be denied
//	  15?: in a thaw, the convicted admins
//	  16?: true in a reseat's motion and confirmation
//	  18?: true in a recall
//	}
//
// A Change is declared in package roster. Its id is digest("change/1", Change). A Mandate holds the admins, sealers,
// thresholds and lease length that apply until the next authority entry. Fields 2, 4 and 5 of a body serve the rule of
// package format3, and format 4 forbids them. A vote's Heard may name the digest of 0 under recovered/1, with serial 0, to
// say that its admin's record may be old. From format 5 that digest is among its denials instead.
//
// # Signatures
//
// Each object is followed by what its sig signs. "Zeroed" means the same object with a zero signature.
//
//		vote        {1: entry hash, 2: admin, 3: sig, 4?: order sig, 5?: denied, 6?: Heard}
//		            message("vote/1", [entry hash, denied])
//		            with Heard: message("vote/2", [[entry hash, denied], Heard])
//		tally       {1: change id, 2?: [approval], in order of admin}
//		approval    {1: admin, 2?: authority's position, 3?: Unix seconds, 4?: Heard, 5: sig}
//		            message("approval/1", the tally with only this approval, without 5)
//		order       [sorted keys, [[Authority, admin's place in it, sig, time, Heard, reason?, reason's sig?]]]
//		            before format 4: [sorted keys, [[admin, sig, Heard?]]]
//		            message("order/1", id), or with Heard message("order/2", [id, Heard])
//		certificate [order]
//		withdrawal  {1: admin, 2: serial, 3?: keys, 4?: change ids, 5?: renews, 6: last slot, 7: position, 8: sig, 9?: admins opposed}
//		            message("withdrawal/1", digest("withdrawn/1", it without 8))
//		challenge   {1: voucher, 2: nonce, 3: round, 4?: answers held, 5?: over, 6: sig}
//		            message("challenge/1", it with a sig of zeros)
//		answer      {1: admin, 2: nonces, 3: {1: slot seen, 2?: [[slot, entry voted for]], 3?: recovered}, 4: sig}
//		            message("answer/1", it with a sig of zeros)
//		lock, seal  [phase, Ballot, signer bitmap, [sig]]
//		            message("echo/1", Ballot), message("commit/1", Ballot)
//		proof       [admin, Testimony, Testimony]
//		report      [[reporter, device, reason, time, in format 4 the log's length], sig]
//		            message("report/1", the inner array), whose digest is the report's id
//		dismissal   [report's id, admin, sig]
//		            message("dismissal/1", report's id)
//		warrant     [delegate's key, name, id of the granting change, first use, sig], as field 123 of a change
//		            message("warrant/1", the change, zeroed and without fields 1, 110 and 111), with a zero log id
//		alert       [delegate's key, serial, due, text, sig]
//		            message("alert/1", zeroed). A delegate's highest serial stands, and an empty text says that all is well until due, in Unix milliseconds
//		receipt     [device, sig, [barred, last packet, started]?], in Unix milliseconds
//		            message("receipt/1", barred key)
//		            with times: message("receipt/2", [barred key, 64 zero bytes, times])
//		            for a list: [device, sig, times, root, 4 bytes of each key left out, [size, index, hashes] as bytes]
//		            message("receipt/3", the same with a zero device and sig, and no path). The tree is RFC 6962's,
//		            over the sorted keys. An empty path stands for the last one given with that root
//		pass        [admin, sig]
//		            message("pass/1", device key)
//		slip        [device key, tunnel key, name, the code's key, the device's sig, the code's sig]
//		            message("slip/1", zeroed). The code's key has the seed digest("code/1", [log id, the code's 13 bytes])
//		pulse       [[collector, speaker, timestamp, tag], pulse, sig]
//		            message("pulse/1", zeroed)
//		sightings   [rows, more, sig]
//		            message("sightings/1", [[nonce, after], zeroed])
//		visits      [device, time, [[Visit, first, last, bytes sent, received, packets]], [[gap's cause, from, until]], sig]
//		            message("visits/1", [removed key, zeroed])
//		incident    {1: version, 2: key, 3: bundle, 4?: reports, 5?: receipts, 6: time, 7?: leases' end, 8: gatherer, 9: sig,
//		             10?: decision, 11?: suspensions, 12?: dismissals, 13?: visits}, as the PEM block of a removal's record
//		            message("incident/1", digest("incident/1", zeroed))
//
//		Authority = [position, k, sorted admin keys]
//		Heard     = [[admin, serial]], in order of admin: the withdrawals that the signer had heard
//		Ballot    = [hash of the entry that installed the vouchers, [Slot, retry], target Ref]
//		Testimony = {1: Header, 2: vote's sig, 3?: denied, 4?: body, 5?: Heard}
//		Visit     = [outcome, called, member, host, behind, protocol, lowest port, highest]
//
//	  - Before format 4, an order's id is digest("removal/1", keys). In format 4 it is the digest, under removal/2, of that
//	    older id, the time in 4 bytes, the authority's position in 8, k in 2, and the admins' keys.
//	  - A reason's signature covers the order's signature and the text, under order/reason/1.
//	  - A certificate gives each authority once, and after that by its place. It removes the keys that all its orders name.
//	  - A vote's denied may start with the time of the vote: 27 zero bytes, then Unix seconds in five.
//
// # Bundles
//
// qmesh export writes a bundle: QMB, a version byte, a 32-bit big-endian length, and this map. The reader verifies each
// object in it.
//
//	{0: withdrawals, 1: log id, 2: checkpoint, 3: [Record], 4: [vote], 5: seals, 6: locks, 7: [order], 8: [proof],
//	 9: accepted entries below the head, 10: their hashes, 11: lease requests and grants, 40: [certificate]}
//
// Three things are stored in the bitmaps of specially marked locks:
//
//   - A lock with an empty ballot holds a withdrawal. Field 0 is used only between a tool and its daemon.
//   - A lock whose ballot starts with digest("tallies/1", 0) holds the tallies of the entry at its target's position.
//     Position 0 means the changes that wait.
//   - A lock whose ballot starts with digest("obeyed/1", 0) lists the keys that its sender has barred by a former quorum. Its
//     target's position is the sender's own quorum.
package chain
