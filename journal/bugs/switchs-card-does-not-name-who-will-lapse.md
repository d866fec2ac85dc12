# A switch's card does not name the devices that will lapse

- **Found by** an independent tester (a model) of the pages, alerts and audit, by reading.
- **How it showed.** `qmesh approve` names the devices that do not read the new format. The card showed nothing of them.
- **Cause.** The desk ran the command's checks, and kept only their refusals.
- **Fix.** The card shows every warning of those checks, with up to 100 names. A card that the desk warns of is left out of "Approve all".
- **Cost.** None.
- **Test.** `TestADeskLearnsWhoMayLapseAtASwitch` and `TestACardShowsWhatItsChecksWarnOf`.
