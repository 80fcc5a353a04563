# Bug 402: the checker exempted a vote for a forged block

Found by a reading of the journal (model-labelled).

**How it showed.** The journal said that the checker exempts such a vote if only one of the signer's nodes lied.

**Cause.** The journal was out of date: ad9c73d had already narrowed the exemption to lies by `required_clients` clients. `TestLiesExcuseVotesOnlyFromRequiredClients` fails if the wide one is restored.
