# Bug 336: gossip went into a dead connection

Found by an independent test of the code (model-labelled).

**How it showed.** heron and teal send gossip into a dead connection for 40 s after its peer has reconnected.

NET-SESSION-1 now has gossip follow a peer's new connection.

## heron

heron kept a peer's old connection, on which gossipsub's only stream was. It now closes the connections that are more than 10 s older than a new one. `TestNewConnectionReplacesAnOldOneButNotASimultaneousOne` failed without that. In the script gossip resumed after 1 slot instead of 20; the control passes.

## teal

teal kept up to four connections of a peer, whatever their age. A new one now closes those that are at least 10 s older. Test: `TestNewConnectionReplacesAMuchOlderOne`, seen failing with the fix taken out. The scripts and their controls pass.
