# One link, to a liar, hides what waits

The independent check found both cases. Both are open. Neither delays a complete order or a sealed entry, because checks compare those with several hubs.
Checks say nothing of proposals, signatures and reports. Those cross only links, so they need a link to an honest hub.

## A lone laptop

A command makes a lone laptop link to all its hubs for two minutes. A restart forgets that, and the laptop then links to one hub.
So what it made with no uplink goes to that hub alone. By the code, the same follows if the uplink returns over two minutes after the command, but that was not run.

`TestLoneLaptopsDoTheAdminsWork` showed it with `-liar`, where one of four hubs lies: a report reached the liar and nobody else. It fails whenever a laptop that matters happens to rank the liar first.
In the lab, four laptops reported a theft and four signed a removal, behind four hubs of which two withheld. Six were heard within seconds of the uplink's return. One report and one signature were still unheard
after 260 s, and came out when the lab's last command ran on their laptops. `scenarios/lone-words.yaml` is that signature alone.

The missing rule is that what a device has made itself must reach M hubs, whenever it gets a link. That needs a saved note, since a laptop cannot tell its admins' signatures from those that it was sent.
Linking to every hub while a laptop holds anything that waits needs no note, but many laptops would then do so at once. Neither was tried.

## A gateway among congested hubs

`Linker.hasRoom` spares a hub that is or was lately congested the handshake of any device that has another link. That other link may be to a liar.

In `scenarios/rations-and-liars.yaml`, relayed data fills four hubs. Two lie or withhold, and the other two restart in turn. Each desk's gateway was then left with one link, to a hub that passed nothing on,
and still was 60 s later, which was 15 s after the load had ended. In both runs, two proposals never reached the second admin. Without the load, all four removals were signed and cut off within 0.5 s.

My first guess was that a hub which restarts under load takes its full queue for its shortest, and so never rations. The restarted hubs' logs disproved that, and `qmesh status` showed the links.

Dialling until M links stand would end it, at the price of the handshakes that the rule exists to spare. That was not tried.
