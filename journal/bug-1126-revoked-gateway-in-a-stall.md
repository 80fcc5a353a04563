# 1126: in a stall, a revoked gateway still got customers' messages

**Found by** an independent test of instant payments (model-labelled). The nodes refused a revoked token at once, but after 65 s another bank still sent a pacs.008 to a gateway that was revoked in the same head.

**Cause.** Gateways read only the finalized state.

**Fix.** After a whole slot without finality, a gateway also reads the heads of a sample of its nodes. A credential must pass on the proved state, and on over half of the heads after it ([the design](gateway-registry.md)). That covers key rotations and removals too.

**Test.** `TestHalfOfTheHeadsCanRefuseACredential` failed without the heads. `TestHeadsComeFromEveryNodeThatAnswers` covers the fetch.

**Cost.** None while finality is current. In a stall, one state manifest a second from each sampled node.
