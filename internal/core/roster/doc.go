// Package roster is the membership after one entry of the log: devices,
// networks, rules, admins and vouchers, and how a change alters them. It is
// pure, and a Roster is immutable, so any goroutine may read one.
//
// # Layout
//
// Before format 4 a roster has 129 parts: 64 of removed keys, one of settings, and 64 of members, split by the first byte of
// the key. Its root is the hash of the parts' hashes.
//
// From format 4 it is a Merkle trie. A branch is the byte 1 and its four children's hashes. A leaf is the byte 0 and its
// records, each after its length as a varint. Each level uses two more bits of a record's key, up to 20. A node is a leaf if
// it has one record, or if its records fit 4 KiB (1 KiB for settings). The root's children are four sets:
//
//  1. Removed keys. A record is a fingerprint: the first 8 bytes of the key's SHA-256. A matching key can never be added. For
//     the last 32,768 removals, and for gateways whose subnets are still closed, the record also has the key, a serial number
//     and the name.
//  2. Settings. A record is one setting, or what one removed device had.
//  3. Networks. A record is the hash of the name, an outline of the rules, and the Network.
//  4. Members. A record is a Member. The first byte of its key is rotated left by two bits, which keeps the order of the
//     earlier formats.
//
// # Subnets
//
//	Subnet = [id, hosts, gateway, state, [ids that it has absorbed]]      the state is 0 routed, 1 closed or 2 untraced
//
// The settings hold each subnet that nobody has released, and the last id that was given out. So an id that is absent has
// been released. When a subnet leaves its gateway, the routes that have its numbers in its networks keep or absorb its id. If
// there are none it is closed, unless the change takes it away and gives it to nobody.
//
// The switch to format 6 records the route that each id began with, for devices that knew their subnets only by route. A
// route that was given up before the switch is untraced while some subnet has any of its numbers, since it may have been
// handed over. The settings also list each removed gateway's route that was released without ever having had an id.
//
// # Hubs
//
// A listing holds a member's key, its endpoints and its weight. AddHubs replaces any listing that the key has, and DropHubs
// or the member's removal ends it. A successor or a promoted standby does not inherit it. A listed hub counts as a gateway,
// so no delegate can change it and no quarantine applies to it. Its listing outlasts its seat as a voucher, and its expiry,
// which ends only its tunnels. Of two concurrent changes to one listing, a drop wins, and otherwise the lower weight.
package roster
