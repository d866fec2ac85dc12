# The test of replaced gateways stalled at times

**Found by** a full run of the checks on a loaded machine.

**How it showed.** `TestPhonesFromASpreadsheetOutliveTheirGateway` found its long transfer stalled after the second replacement. It passed 16 of 16 repeats.

**Cause.** The test, as far as could be shown. It replaced the gateway again without waiting for the transfer to resume. If TCP's doubling retries fall in both outages, the next comes after the transfer's minute is up.
With the least retransmission timeout forced to seven values from 230 to 480 ms, it failed in the same way at 270 ms.

**Fix.** It now also requires the transfer to resume after the first replacement, and passes at all seven values. No limit has changed.

**Cost.** A connection that is still stalled at the second replacement is no longer exercised. In its place the test holds one that is silent through both, which the second gateway never sees either. It must then carry data both ways.
