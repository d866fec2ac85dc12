# Journal

One file for each design decision: the problem, the options that were tried, and why one won. The figures are those of
the day, often from a busy machine, and serve to compare options. [Performance](../docs/reference/performance.md) has the current ones.

[bugs/](bugs) has one file for each bug that testing has found: who found it, its cause, its fix and its test.

| file | question |
|---|---|
| **The log** | |
| [prior-art](prior-art.md) | How do other signed logs prevent forks and rollbacks, and what did qmesh take from each? |
| [ledger](ledger.md) | What does an entry commit to, and which entries need a seal of their own? |
| [old-formats](old-formats.md) | What must still work in a log of formats 1 to 4, and what could be deleted? |
| [format-6](format-6.md) | Which facts did devices guess about subnets and phones, and what can a switch truly say? |
| [planner](planner.md) | How does one command from each admin become the right votes, even in a race? |
| [approving-once](approving-once.md) | How can proposals and approvals interleave over days without anyone signing twice? |
| [five-approvals](five-approvals.md) | Why could five admins approve a change for ever, and what did rejections cost a removal? |
| [approvals](approvals.md) | How does consent outlast its entry, and why must an approved change sometimes wait? |
| [notices](notices.md) | How does an admin propose a change without voting for it, in a format that was already released? |
| [delegation](delegation.md) | How can a helpdesk change devices with no admin asked, and no new signer? |
| [leavers](leavers.md) | How can a sync tell a leaver from a row that an export has lost, and who hears when it cannot? |
| [evidence-of-leaving](evidence-of-leaving.md) | What is evidence that someone has left? |
| [page-for-staff](page-for-staff.md) | Who serves a page that needs no rights, costs an idle daemon nothing, and that no other site can use? |
| [order-of-saved-changes](order-of-saved-changes.md) | What keeps saved changes in order, and which case cannot be solved at 5 of 9? |
| [passing-a-rejected-change](passing-a-rejected-change.md) | When may an admin vote ahead of a rejected change that its own vote may have saved? |
| [safety-rules](safety-rules.md) | What must an auditor read to trust a signature? |
| [concurrent-changes](concurrent-changes.md) | How do changes that wait together all keep their effect, in either order? |
| [what-the-tool-claims](what-the-tool-claims.md) | When may a command say "cut off", and which device does a name mean? |
| [reseating](reseating.md) | Why could the admins often not replace dead vouchers, and what lets them? |
| [loading-the-membership](loading-the-membership.md) | What do 9,800 members cost each start and each command? |
| [long-commands](long-commands.md) | What does a long queue or a long log cost a command? |
| [thefts-and-the-queue](thefts-and-the-queue.md) | How does a theft reach an admin past a thousand waiting changes, or past agents that do not answer? |
| [passkeys-and-agents](passkeys-and-agents.md) | How can a phone approve for a key at an agent, through a desk that is not trusted? |
| [sparing-votes](sparing-votes.md) | Why did approved changes wait, and what may an agent do by itself? |
| [approving-in-a-browser](approving-in-a-browser.md) | Where does the key of an admin with only a phone live? |
| [trying-from-afar](trying-from-afar.md) | How can the IT desk have a laptop try a connection, and not have a port scanner? |
| [scripting](scripting.md) | How does a script tell done from waiting, and a SIEM resume, with no released script broken? |
| [who-had-access](who-had-access.md) | What can the log prove about who could reach a server last March, and how quickly? |
| [enrolment-codes](enrolment-codes.md) | How do 10,000 requests reach the admins through hubs that nobody trusts, and that any stranger can call? |
| [codes-in-the-log](codes-in-the-log.md) | How does the log record which key used which code, with no new format? |
| [other-devices-word](other-devices-word.md) | Whose word makes something done? |
| [visits](visits.md) | How does a bounded journal keep what a thief reached, when the thief can fill it? |
| [policy-file](policy-file.md) | How is every rule one tested file, and what keeps a stale file from undoing an urgent change? |
| [last-seen](last-seen.md) | When may a device be called forgotten, and who knows? |
| **Vouchers** | |
| [collecting-votes](collecting-votes.md) | Should 140 vouchers send votes to each other, or to a collector? |
| [ten-times](ten-times.md) | How do seals and joins stay small among 1,400 vouchers: fewer sealers, or aggregate signatures? |
| [panels](panels.md) | How do leases and seals cost messages in proportion to the vouchers, through hubs that nobody trusts? |
| [seal-retries](seal-retries.md) | How does a stalled seal finish with no leader? |
| [leases](leases.md) | Which holes did the lease rules have? |
| [cold-start](cold-start.md) | Why did a whole mesh that started at once drown in its own retries? |
| [hearing-first](hearing-first.md) | What may a device trust when it starts, wakes or comes from a backup? |
| [withdrawals](withdrawals.md) | How is a signature taken back, when a completed order must stand? |
| [signing-what-was-heard](signing-what-was-heard.md) | How does a withdrawal hold on a device that has not heard of it? |
| [closing-a-former-quorum](closing-a-former-quorum.md) | When does a former quorum lose its power to remove? |
| [outdated-removals](outdated-removals.md) | How do the admins hear of a removal that only one site obeys? |
| [removal-certificates](removal-certificates.md) | How does every device judge a removal alike, whichever admins it knows? |
| [changing-admins](changing-admins.md) | How are admins replaced without raising the quorum, or leaving power with retired keys? |
| [quarantine](quarantine.md) | How can one admin suspend a phone, and not stop a clinic? |
| [receipts](receipts.md) | How can every device prove a cut-off without a storm of messages? |
| [voucher-memory](voucher-memory.md) | What does an idle voucher hold, and what can it give back? |
| **Spreading news** | |
| [baseline](baseline.md) | What are later versions measured against? |
| [idle-traffic](idle-traffic.md) | How does a site that relays for nine others stay under 50 MB a day? |
| [reaching-the-last-device](reaching-the-last-device.md) | Links and checks, a push to everyone, or polling: which bounds how late the last device hears? |
| [links](links.md) | Who links to whom, so that no gateway can hide a removal? |
| [spreading-orders](spreading-orders.md) | Flooding or direct datagrams: which gets an order to the last device sooner? |
| [crossing-the-wide-area](crossing-the-wide-area.md) | What does one lost datagram cost, and what limits a cut-off at 9,800? |
| [taking-turns](taking-turns.md) | Why did a hub send four copies for each caller, and a theft wait behind a large removal? |
| [spreading-entries](spreading-entries.md) | How do entries, votes and seals reach each device only once? |
| [slow-gateways](slow-gateways.md) | Why did a gateway hear of a removal 21 s after its laptops? |
| [tiers](tiers.md) | How does a gateway's work stay the same from 70 devices to 3,000? |
| [proxies](proxies.md) | How does an order pass the data that an HTTP proxy holds? |
| [thin-hubs](thin-hubs.md) | What gets an order through a hub whose uplink is full? |
| [one-queue](one-queue.md) | Why did a full hub stay full under its budget, and what replaced that? |
| [the-last-entry](the-last-entry.md) | Why did an entry take so much longer than its order, and which devices were last? |
| [late-hubs](late-hubs.md) | Why did a late hub bury the thin ones, and who gives way when relayed data fills a hub? |
| [hubs-at-scale](hubs-at-scale.md) | Which hubs get the work among 100,000 devices, and what does a start cost them? |
| [who-uses-which-hub](who-uses-which-hub.md) | What must a device learn about the hubs, and how few links can it keep? |
| [bursts](bursts.md) | What does each change cost every device, and what if a hundred come at once? |
| [the-last-of-100000](the-last-of-100000.md) | How likely is the worst of 20 cut-offs to miss its target, and what follows a removal? |
| [ways-to-the-last-device](ways-to-the-last-device.md) | Why were a satellite site and renumbered roamers seconds late, and what is left? |
| [packing-lists](packing-lists.md) | How does an order against 300 devices fit two datagrams? |
| [large-removals-among-100000](large-removals-among-100000.md) | What does a removal of hundreds cost each device, and what waits behind one of thousands? |
| [mass-removal](mass-removal.md) | How does a removal of 5,000 devices cross rural uplinks? |
| [pulling-from-bad-peers](pulling-from-bad-peers.md) | Whom does a device ask next, when peers stall or lie? |
| [append-only](append-only.md) | How does a commit take one sync, with damage still told from a torn write? |
| [light-devices](light-devices.md) | Which devices can do without proposals and votes? |
| [disk](disk.md) | How does a removal bite while the disk is slow or full? |
| [worn-disks](worn-disks.md) | What may a device trust when its disk has turned read-only, and how do commands reach it? |
| [inside-one-device](inside-one-device.md) | What does an order cost one daemon, and should the deciding message be short? |
| [removals-first](removals-first.md) | How does an order get past checks, floods and a full uplink? |
| [spare-ways](spare-ways.md) | How does a relayed flow outlive its hub, without waiting for a timeout? |
| [crowds](crowds.md) | How does a whole site ask after one gateway or server without burying it? |
| [busy-servers](busy-servers.md) | How do thousands of clients tell a late server from a broken path, and leave a dead relay together? |
| [walled-sites](walled-sites.md) | Why did sites that pass only TCP fall silent for 35 s, when their own hubs had not died? |
| [hunting-silences](hunting-silences.md) | Why were healthy flows silent for over 3 s, and what still makes them so? |
| [restarting-a-server](restarting-a-server.md) | What bounds the return of 10,000 clients after a restart, and who repeats a lost message? |
| [late-packets](late-packets.md) | How does an overloaded daemon deliver nothing late, and a paused one lose nothing? |
| [floods](floods.md) | How do checks and other members' packets get past a flood? |
| [order-lane](order-lane.md) | How does an order get past costly messages, large imports and a full disk? |
| **Routes** | |
| [one-socket](one-socket.md) | How do tunnels, links and orders share one port without waiting for each other? |
| [leaving-tcp](leaving-tcp.md) | Why did a tunnel run over TCP in one direction only? |
| [splitting-the-nodes](splitting-the-nodes.md) | How did two types of 200 methods become parts that can be replaced one at a time? |
| [pure-routes](pure-routes.md) | How can the simulator run the choice of routes, and how does an order go first in every queue? |
| [bursty-loss](bursty-loss.md) | Why did a cut-off take 4.4 s at 20% loss, and why did transfers stall? |
| [following-the-host](following-the-host.md) | Which address and port does a packet leave from, and which changes on the machine matter? |
| [relays](relays.md) | How is a device behind NAT reached, with no server and few keepalives? |
| [the tunnel's packages](tunnel-packages.md) | Where is the tunnel divided, and what does that cost a packet? |
| [pacing-searches](pacing-searches.md) | How fast may a device look for 999 routes? |
| [opening-many-tunnels](opening-many-tunnels.md) | Why did half a million new tunnels overload the hubs for good? |
| [search-storms](search-storms.md) | Why could a mesh with few reachable gateways collapse as it started, and why did no small change help? |
| [constant-work](constant-work.md) | How does the network layer do the same work whatever fails? |
| [health-system-live](health-system-live.md) | What fails first among tens of thousands of live daemons, and is it the product or the lab? |
| [where-the-time-goes](where-the-time-goes.md) | How far is a run of 100,000 daemons from the limit, and why are the last devices last? The large runs' reports are in [runs](runs/). |
| [work-for-each-caller](work-for-each-caller.md) | How does a hub's work stop growing with its callers, and a late hub get few copies of an order? |
| [crowded-cores](crowded-cores.md) | How does an order get the processor on a machine that has none to spare? |
| [cost-of-a-removal](cost-of-a-removal.md) | Where do a laptop's and a gateway's milliseconds go for each removal among 100,000? |
| [limits-of-size](limits-of-size.md) | What happens at each stated limit of size, and just past it? |
| **Tunnels** | |
| [packet-gate](packet-gate.md) | Why a gate on every packet, and how do routes avoid leaking? |
| [failing-closed](failing-closed.md) | How does nothing leave in the clear, whatever DHCP, other VPNs and firewalls do? |
| [removed-gateways](removed-gateways.md) | Who remembers a removed gateway's subnets, and what may a subnet do? |
| [no-guesses](no-guesses.md) | Who decides whether an address means the clinic's machine or the home's? |
| [guards-on-windows](guards-on-windows.md) | How are Windows' filters written, replaced and tested with no Windows machine? |
| [windows-service](windows-service.md) | How does a Windows laptop know how long it was off, and whom does its service trust? |
| [guarding-only-the-mesh](guarding-only-the-mesh.md) | Which packets do the guards own, and how long does a LAN stay proved? |
| [answering-by-the-gateway](answering-by-the-gateway.md) | How does a member that is called at its LAN address keep its answers from the router? |
| [same-numbers](same-numbers.md) | How does one server reach 192.168.1.50 at 140 clinics, and never the wrong one? |
| [whose-clock](whose-clock.md) | Whose clock ends a locum's access, when any may be wrong and some may lie? |
| [roaming-phones](roaming-phones.md) | How does one scanned code work on the clinic's Wi-Fi and on mobile data, and resolve names? |
| [phones-and-gateways](phones-and-gateways.md) | How does a phone whose settings nobody can change find its gateway, and then a new one? |
| [standby-gateway](standby-gateway.md) | How do a LAN, two gateways and every remote member agree on who carries a subnet, with no server? |
| [forward-secrecy](forward-secrecy.md) | What would it cost to keep recorded control datagrams from a later thief? |
| [handshakes](handshakes.md) | How do two devices agree on a group secret inside the handshake? |
| [extra-handshakes](extra-handshakes.md) | Why did busy machines make handshakes that nobody needed? |
| [crashes-under-overload](crashes-under-overload.md) | Why did one daemon in a thousand end, and only on a starved machine? |
| [waiting-packets](waiting-packets.md) | May a packet that waited for a session outlive a lapse or a sleep? |
| [batches-and-queues](batches-and-queues.md) | What made tunnels faster on real links, and why did a thread for each queue lose? |
| [data-path](data-path.md) | Why a WireGuard data path of our own, how near is it to the machine's limit, and what did each step gain? |
| [tunnel-memory](tunnel-memory.md) | Where did a busy tunnel's memory go? |
| [slow-paths](slow-paths.md) | How do relays, the TCP fallback and userspace mode get batching, and how is a relay shared? |
| [slow-links](slow-links.md) | How does a tunnel learn a modem's rate, without being starved by jitter or a rival? |
| [lossy-links](lossy-links.md) | Why do far paths get both parity and repeats, and how is loss told from congestion? |
| [trains-and-budgets](trains-and-budgets.md) | Which small changes to the data path paid, and what bounds its ratios to Nebula? |
| [choosing-routes](choosing-routes.md) | How does a tunnel leave a slow or lossy route, without flapping or idle traffic? |
| [userspace-tcp](userspace-tcp.md) | Why did transfers stall in the userspace stack? |
| **Tools and tests** | |
| [telling-the-truth](telling-the-truth.md) | When may `why` say "can reach", and how is a connection refused at once? |
| [reports](reports.md) | How does any member reach the admins, without being able to flood them? |
| [without-root](without-root.md) | How can a nurse report a theft, and gain nothing else? |
| [notifying-within-a-budget](notifying-within-a-budget.md) | How does a theft reach the admins through a service that takes 250 messages a day? |
| [one-account](one-account.md) | Where do the log, the CSV and the record learn who really decided a removal? |
| [incident-record](incident-record.md) | What proves a cut-off to an auditor, after the membership has changed? |
| [demo](demo.md) | What must the demo show to prove a cut-off? |
| [monitoring](monitoring.md) | How do metrics and a console cost an idle daemon nothing? |
| [what-the-pages-say](what-the-pages-say.md) | How does an admin learn what came of a tap, and why do the pages and the commands agree? |
| [seeing-the-fleet](seeing-the-fleet.md) | How does every voucher know of a dark clinic in two minutes, when hubs may lie? |
| [tests-that-can-fail](tests-that-can-fail.md) | Which security checks could be deleted with no test failing? |
| [quick-ci](quick-ci.md) | What did the checks run twice or leave idle, and which may overlap? |
| [merging-exactly](merging-exactly.md) | How do changes that wait together do what their admins were shown? |
| [unproven-disks](unproven-disks.md) | What proves that a restored voucher is current? |
| [roster-as-a-tree](roster-as-a-tree.md) | How can an entry cost the same among 35 members and 100,000? |
| [ten-years](ten-years.md) | Do addresses, vouchers and the list of removed keys last a region ten years? |
| [sweeping-the-log](sweeping-the-log.md) | What did 120,000 fresh runs of the log find, and what does the check of restores excuse? |
| [simulator](simulator.md) | What makes the simulator able to fail, and what did it find? |
| [judging-reach](judging-reach.md) | How do we know that an order reaches every connected device, whatever has failed? |
| [simulating-overload](simulating-overload.md) | What must the simulator charge for to see a collapse, and which one was left? |
| [keeping-to-budgets](keeping-to-budgets.md) | Which rules were missing where a site passed its budget, or a heal was found late? |
| [figures](figures.md) | What did the first release measure, and what has become slower since? |
| [lab](lab.md) | How does the lab measure without disturbing, and judge without trusting? |
| [swarm](swarm.md) | How can 32 cores play real hubs among 100,000 devices, and what do today's hubs cost? |
| [starting-100000](starting-100000.md) | What held up the last lease among 100,000 devices, and what does a caller cost its hub? |
| [judging-in-place](judging-in-place.md) | How is a run of 100,000 judged when no machine can hold its record? |
| [timing-a-large-run](timing-a-large-run.md) | How does one run of 100,000 say where its time went, and what did the lab itself cost? |
| [independent-check](independent-check.md) | Do the promises hold on TUN behind real NAT, and are the tests that their authors changed still strict? |
| [loosened-checks](loosened-checks.md) | Which eased checks are still weaker than their promise, and which limits are really bugs? |
| [reading-the-sources](reading-the-sources.md) | Where did the code disagree with the libraries and systems under it? |
