# Bug 222: an event stream outlived its token

Found by an independent test of the clients' agreement and the API (model-labelled).

**How it showed.** On heron and teal an event stream outlives its token.

API-AUTH-1 now has the token checked in every slot. `api/revoked_event_stream` failed on heron and teal before.

## heron

heron authenticated an event stream once. It now does so in every slot. `TestEventStreamEndsWithItsToken` failed without the fix. `event_stream_outlives_token.py` and its control pass, and `revoked_token_keeps_stream.py` showed heron's streams closed. With TLS a stream also ends when the node stops being ready.

## coot

coot already checked a stream's token in each slot, and needed no change. `event_stream_outlives_token.py` and its control pass.

## teal

teal checked a stream's token once. It now checks it in each slot. Test: `TestEventStreamEndsWithItsToken`, seen failing with the fix taken out. The scripts and their controls pass. Cost: a signature check for each stream and slot; with TLS a stream also ends when the node stops being ready.
