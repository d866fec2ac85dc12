# A cable's blip reset the LAN's connections to a published port

**Found by** an independent tester (a model) of the fix for [answers that followed a
laptop](answers-for-the-clinic-follow-a-laptop-to-another-lan.md), which caused it. It was never released.

**How it showed.** A second without a carrier, or a withdrawn route, killed a download from a container.

**Cause.** Deleting a flow deletes its NAT, which only the caller's next packet makes again.

**Fix.** Such flows of a proved link are held up, and deleted only if it is not proved again within a minute. Only a sign of a move ends any flow.

**Cost.** For that minute published ports answer nobody with those numbers.

**Test.** `TestAPublishedPortsConnectionOutlivesABlipAndNoMove`.

**Tried, or left.** A published port's flows on a link that was never proved follow a move, as they would without qmesh.
