// Package format3 is the rule that says which signatures remove a device in a log that has not switched to format 4.
//
// Such a signature does not say under which admins it was given. Handovers, dates, strikes and qualifiers each make up for a
// part of that. Released devices obey this rule and stored hashes commit to it, so it must not change.
//
// The package keeps no state. Packages chain, signer and account each connect it to their own in files named format3*.go.
//
// A device bars a key once it holds k such signatures against it. They add up with the signatures of certificates, which
// today's tools sign in every format.
//
// # A device that is behind
//
// Suppose that the quorum has risen from 3 to 5. Three signatures would look complete to a device that has missed the rise.
// So any message, file or text that holds an incomplete order also says how long the sender's log is. A device with a shorter
// log ignores those signatures until it has caught up. It obeys a complete order however far behind it is.
//
// # When the admins change
//
// With each signature, earlier releases also signed a date, which is the position of its device's head. An order by a former
// quorum stands in two cases:
//
//   - Its signers who still serve all have dates from that quorum's time, and they number over half of both that quorum and
//     today's. If the admins have changed more than once since, the order also needs as many signers as a majority of today's
//     admins.
//   - The entry that changed the admins handed over the removal: it names the key, and holds the retiring admins' signatures.
//     One signer must still serve, and each later change of admins must name the key again.
//
// A certificate by a former quorum stands if the first case would hold for any quorum of those admins.
//
// One more rule joins those for withdrawals:
//
//   - W4. A device follows a smaller, former quorum, but never assembles one. It obeys only if one message, file or text
//     holds that whole quorum, and not if the sender says that it has not obeyed.
//
// Lowering the quorum can complete an order with no new signature. So the entry that lowers it holds the known withdrawals,
// and the signatures that they took back do not count towards the lower quorum.
//
// # Across the switch
//
// An old signature counts as naming the admins who signed the switch. An upgraded device obeys certificates even if it has
// missed the switch.
package format3
