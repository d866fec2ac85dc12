# The log records which key had which code

**The problem.** Only the hubs' files said which key had used a code. Testers (models) hid a stolen code in seven ways: a restored hub, a new hub, another invitation, a replaced issuer, a renewal by any member, a helpdesk's rerun, and any member's word that a key had moved to another code. Each earlier fix had patched one such way.

| option | for | against |
|---|---|---|
| Hubs copy slips to each other | no change to the log | every hub can still be restored at once, and nothing says under which code the admins added a key |
| An admin signs the word that a key has moved | mends two of the seven | a second kind of signature, and the other five stay |
| A hub learns each code's row name, and compares it with the roster | works with the previous release's tools | a thief issues itself a code with the same name, and an ended code is forgotten |
| The tickets go in the change's reason | the previous release's `add --waiting` ignores the reason | its agents refuse a reason over 500 bytes, which is 20 devices, and people read reasons |
| Format 7, with the ticket in each member | every device has it, even after a checkpoint | no mesh is safe until its last device is upgraded, and removed members would need it too |
| **The ticket takes the place of the new member's address** | every format holds it, delegates may set it, and the admins sign it | it is in the entry and not in the roster, so only vouchers are sure to have it |

A change has always carried an address for each new member, which is empty and which `Apply` overwrites. An IPv6 address has 16 bytes, as a ticket has. So both releases apply the entry alike. Only `roster/ticket.go` knows this.

**The rule.** A code's users are the keys that the log has added under it, and the keys of its slips. With two users, the row is held back, `approve` refuses, and a hub reports each member that was added under that code. The question by which a tool settled a rival is gone: a key that is added under a new code has left the old one behind, on a quorum's signatures.

A hub reads its log when it first has to do with codes, and then every 2 s if the log has grown. It takes a slip under a logged code for good.
A tool believes its own device or M hubs that a code is logged, so one liar cannot hold rows back. If fewer know, the second key gets in and is reported.
An addition that records no ticket, as by the previous release, is judged by every code that its key has used.

**What it costs.**

- 18 bytes for each device, so one change holds about 13,000 by code, in place of 15,000. That is arithmetic.
- A hub keeps two map entries for each such addition, for good.
- The previous release's `add --waiting` refuses a change that this one has proposed, since the settings differ. Its `approve` works.
- The previous release's hubs are no longer told that a real machine has moved to a new code, and file one needless report.

**What stays open.** Any member can still renew an unused code that it knows, since `invite` takes no key. That code admits nobody without the admins, and a second key is noticed as for any other.
A first key stays a member until the admins answer the report. Suspending it needs admins' signatures, and an old spreadsheet must not be able to stop a clinic.
