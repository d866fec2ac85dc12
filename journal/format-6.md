# Format 6: recording what devices guessed

## The problem

Five known issues had one cause. A device needed a fact that the log did not hold, and guessed it.

- **Was this subnet released, or moved?** The roster marked a route `Released` both at a handover and at a release. A laptop that had been off followed the last 256 precedents and the aliases to tell which. Two fixes had each made that guess longer, and a tester broke it again with a gateway that was lent to another clinic: 30 packets left in the clear. With the story reversed, the laptop lost its own LAN.
- **Whose key is this?** A pair passed on every gateway key that it held, unless a file on its own disk said that most of that key's phones were elsewhere. It could drop none, so after eight replacements a standby was never ready.
- **Do the phones list these addresses?** An admin swore to it with `--phones-updated`, and nothing could check.

Format 6 adds those facts, and changes no rule of voting.

## Subnets

Each route and closed subnet has a row with an id. One function, `subnetStep.follow`, compares the routes before and after each change. A subnet that has left its gateway passes to the routes that have its numbers in its networks. If there are none it is closed, unless the change asked for its release. A released id is simply absent, so the table does not grow with history.

| option | why not |
|---|---|
| Keep guarding whatever was once known, with no ids | It is safe, and is what older logs now get. But every computer at a clinic then loses its LAN at `route remove`, until someone runs `qmesh local subnet` on it. |
| Carry the id along in each of `replace`, `promote`, `demote`, `takeBack` and `edit` | Five places must agree, and a sixth (a route that loses its alias) was found only while reading. One comparison after the change covers them all. |
| One id to a route, with no `Absorbed` | A /24 that is handed to a /23 has a new route and the same machines. |
| Compare once for each entry | A release at one gateway and a new route at another, in one entry, would pass for a handover. |

### What the switch can say

A device that knew its subnets before the switch has no ids. The switch records the route that each id began with, so a device can look its own up however long it was off.
A route that was given up earlier is harder. If no gateway has any of its numbers, it cannot have been handed over, so the switch releases it, and the prompt lists it. Otherwise it is **untraced**. Devices that knew it go on guarding it until the admins run `route remove` again, or the last subnet with those numbers is released.

- **Not built: replaying the history at the switch.** It would trace every subnet, but the approvers would have to trust or repeat the replay, and the history may be lost.
- **A wrong guess: forgetting an untraced subnet once its network has a route for the same numbers.** That saves a second `route remove` after a gateway's replacement. But the first subnet may have moved to another network, and releasing the second would then unguard it. The device now remembers both.
- **What no switch can tell.** A gateway hands a subnet on, is given the same numbers at another clinic, and is removed, all before the switch. The roster then holds only the second subnet. A laptop that was off throughout stops guarding the first when the second is released.

### What the property test found

`TestAfterAnyHistory…` plays random routes, handovers, moves, pairs, removals and replacements, which land out of order, and switches at a random point. It follows each /24 by what the changes were meant to do. Against the first version it found:

| seed | fault | fix |
|---|---|---|
| 554 | Format 5 infers that a subnet was handed to a removed gateway from that gateway's place. A later edit of the place emptied its networks, and every device unguarded the subnet. | Format 6 records the closed subnet when the route is given, and infers nothing. |
| 10135 | The same subnet, emptied before the switch, was followed to a row that no device claimed. | A closed subnet with no network is still claimed by those who knew it. |
| 15036 | A gateway's removal writes over the record that it once gave the same numbers up, so a device forgot the first subnet. | That record is believed only of a live gateway. |
| 24281, 43925 | For a route with no id, any later vacancy passed for a release, even a handover's. | The log lists the routes that were released by name. |
| 712 | Only a route with exactly the same numbers inherited. When it was released, a narrower one still had the machines. | Every overlapping route inherits. |

The other failures were the test's own. It did not know that a /23 can pass to two /24s, that a removed gateway's networks can be edited, or that `route remove` of an untraced route is the admins' word. And in three of about 74,000 histories, an older format had already lost a subnet by a failed handover, and the admins were later shown the release of its numbers under another route. Reading found two more ways in which format 5 releases a subnet unasked: a concurrent change overrules a handover's second half, or the heir has no room for an alias. Format 6 keeps or closes the subnet in both.

A model that did not write the test found two weak spots in it. For a subnet that an older format has lost, it takes the roster's own list of releases as true. And it judges by numbers, so guarding another clinic's subnet can hide a miss until that one is released.

## The keys that a phone dials

A phone's record lists the key of the gateway that it was put behind, and then those of that gateway's heirs, up to eight. A pair passes on only those. Once its partner has answered, it deletes the rest from its disk.

| option | why not |
|---|---|
| One key in the record | `phone show` prints the present gateway's key, as it must after a theft. The record would then be wrong, and the phone would fail at the second takeover. |
| One key, and `phone show` refuses until the admins have recorded the new one | A clinic that lost its gateway with no backup would wait for a second quorum before any phone worked. |
| The gateway notes the key that each phone uses | It knows nothing of a phone that is switched off. |
| Delete keys as soon as the log names no phone for them | A machine that is restored with an old log would destroy the only copy. |

The switch cannot say what an earlier phone dials, since the roster keeps no removed gateway's WireGuard key. So `pair-keys` stays for a clinic that has such a phone, and `edit --via` ends that.

## Dating calls to phones

A phone ignores a call that is dated no later than the last one under the same key. So a gateway's record has an **era**: the count of removed keys when it last took over phones or got a standby. Each era adds 2^34 s to the clock. A replacement follows a removal, so its era is later than its predecessor's, whatever their clocks say.

- **Not the log's position,** which a roster does not know. Dating by the present position would also leave a standby that is one entry behind unable to call.
- **Not in the phone's record.** The era would fall when the newest phone was removed, and a gateway that had lost its saved dates would be ignored for good.

## The list of hubs

Every device fetched and verified every hub's record, which is [what stopped 100,000 from starting](health-system-live.md). The roster now holds each hub's key, endpoints and weight. A listing gives no power, so a wrong one costs only time.

| question | choice | why not the other |
|---|---|---|
| Must the log check that a hub is a voucher? | No. The tool does, and devices pass over one that is not. | A listing would then stand or fall by whether a change of vouchers landed first. After a reseat, devices also need a former hub's address to bring it the log. |
| Does a successor or a promoted standby inherit the listing? | No. The prompt says to list it once it runs. | The new machine may be at another address or behind a firewall, and every device would rank it first for a share of the mesh. |
| Does the log parse endpoints? | It checks only their number, length and characters. | Every later release would have to parse exactly as this one does, or compute another roster. |
| Is the weight the hub's own claim? | Only up to 200. A higher one must be typed. | One hub could claim its way to every caller, in a change that lists 140 of them. |

**A wrong guess about crossed changes.** At first a drop overruled any concurrent listing, as for vouchers, and two listings merged like a setting. The property test failed at seed 126. A stale listing that had lost to a drop still lowered the weight of a later, informed listing, but only if it landed first. Now a drop is simply the strictest value of that one setting, and 5,000 seeds give one list in every order.

## Patterns in rules

Letting IT into every clinic took 564 lines of policy, and `network:*` also lets in whatever network is made later. Delegations already had patterns, which the tool expands when they are proposed. Rules now use the same function.

| option | why not |
|---|---|
| Match the pattern at the gate | A later network would join a rule by its name alone, and the change that made it would not say so. It would differ from delegations, and merging would have to intersect two patterns. |
| Have the tool write a rule for each source | It needs no format. But a card would show 140 lines for one idea, a network holds only 1,000 rules, and each new flow tries them in turn. |
| Store the pattern and the count of networks at the time | It is the smallest. But the roster keeps no order of networks, and two that are made by crossed changes would get their places by chance. |
| **Store the pattern and its list** | Chosen. The list decides, by a binary search at a flow's first packet. The log refuses a list with a name that the pattern does not match, so the pattern that admins see hides nothing. |

A rule is shown with every network that matches by now and is not listed, after `except:`. So what `rules show` prints reads back as the same rule, and a stale rule cannot pass for a fresh one.
The networks that get a rule are expanded by the tool alone, in any format. Tags take no patterns, since a tag comes into being with any edit, and a delegate may make those.

**Cost.** A rule from every clinic into every clinic grows as their square: about 0.2 MB at 140, by arithmetic, and past an entry's limit at about 550. `network:*` with a tag stays the way to say that. Reading and applying a file with one pattern on each side took 0.5 ms, 13 ms and 0.6 s for 14, 140 and 1,400 clinics (`BenchmarkAPatternForEveryClinic`, two runs each on a busy machine).

## Public subnets

The app's list of addresses is fixed, so the log itself now takes no subnet or range outside the private blocks while any phone is enrolled. A tool's check alone missed a phone that was enrolled while the route waited. The cost is that a mesh with phones cannot take on a LAN with public numbers. Listing the whole internet in the settings would allow it, but the gateway would then carry all of a phone's traffic.

## Cost

`BenchmarkSubnets`, with 1,400 clinics that all route the same numbers, on a busy machine:

| | format 5 | format 6 |
|---|---|---|
| apply a laptop's removal | 0.2 ms | 0.2 ms |
| apply a gateway's removal | 1.9 ms | 4.8 ms |
| apply one entry with a change of route for each clinic | 0.5 s | 1.1 s |
| lay out the addresses for one clinic's laptop | 0.8 ms | 1.9 ms |
| the same for a device in every clinic | 70 ms | 27 ms |

The switch takes 7 ms. The first version compared every route at each change, and took 12 ms for a gateway's removal.
