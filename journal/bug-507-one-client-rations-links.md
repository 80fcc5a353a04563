# Bug 507: one client's invalid sums rationed every member's links

Found by an independent test of the core (model-labelled).

**How it showed.** After two short partitions, finality took 13 to 25 slots to resume instead of 2.

By NET-MEMBER-2, a penalty now extends only to a member's nodes of the same client, until a second client is penalized.

## heron

heron extended bans and exclusions to all of a member's nodes. One function now applies NET-MEMBER-2 to links, peer scores and sync exclusions. `TestBansOfOneClientSpareTheMembersOtherClients` failed without it. With teal faulty the script passes, with finality after at most 1.9 s in five partitions.

## coot

coot's three penalties for a whole member now share one function for NET-MEMBER-2. `TestExclusionExtendsToOtherClientsOnlyFromTwo` failed before; it tests that function through the sync exclusions, not through the links. The script and its control pass. Cost: a node whose client is not known yet is dialled, and refused after its Hello.

## teal

teal extended link bans, peer bans and exclusions to a whole member. All three now use one function that spares the member's other clients. Test: `TestExclusionsOfOneClientSpareTheMembersOtherClients`, seen failing with the fix taken out. The script passes; its control was not run.
