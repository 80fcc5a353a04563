# 1683: the answer to a replaced request cost a backup its builder

**Found by** the simulator, in an independent review of polls (model-labelled). It is also in 0.4.0, and probably explains the signer that rejected its own heron's block on 600 nodes.

**Cause.** A `BuildResponse` names only a position, and a view change has the same position on every parent. After a new certificate, the old request's answer counted as the new one's. A block rejected that client, and an empty list made the signer drop the real answer.

**Fix.** A view change is matched by its parent too, and is accepted from any node that was asked.

**Test.** `TestAnswerToAReplacedRequestCostsNoBuilder` failed without it.

**Cost.** A node that builds a view change on a wrong parent is no longer replaced by another client's at once; the next backup takes over.
