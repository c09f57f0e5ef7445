# A trunk with separate RTP ports heard nothing

**Found by** an outside tester, a model. All packets went to the port that the trunk sent from.

**Cause.** The gateway latched although the SDP showed no NAT.

**Fix.** An SDP that names the host always gets RTP on its port. [The decision](../decisions/sip-media-address.md) has the options and the cost.

**Tests.** `test_trunk_receives_on_the_port_of_its_sdp`, `RtpSourceSelectorTest.TrunkReceivesOnlyOnItsStatedPort`.
