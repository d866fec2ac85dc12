# Trying a connection from the IT desk

## The problem

Asked on a third device, `why laptop records:443` gave one answer whether the service ran or not. Only the laptop can try its own connection.
But a device that can make others connect is a port scanner with thousands of addresses, and the default rules allow every port.

## What bounds it

| option | verdict |
|---|---|
| only ports that a rule names | an open network could never be diagnosed, and that is the default |
| a rate at the asker | a stolen one runs its own code |
| a rate at each source | 9,800 sources with 10 tries each cover every port of one server at once |
| **that, and a permit from the destination's daemon, which counts different services** | chosen. All 65,535 ports take 45 days, and thirty laptops can still try one service |

A stolen support device can still ask about one port at many machines, where the rules let some member reach it. It learns open, closed or silent, and each source logs its name.
The permit costs a round trip, and a destination that is off gives none. That is itself the answer, and `why` says so.

## The tag

A released log may hold a delegation that lists `qmesh-support`, and refusing it now would fork old and new devices. So the tag means nothing before format 6.
From then on the roster refuses such a delegation, and any delegate's change to a device with the tag. The tool refuses the delegation in every format, and the switch names the devices that already have the tag.
