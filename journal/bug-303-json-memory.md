# Bug 303: JSON submissions took gigabytes

Found by an independent test of the clients' agreement and the API (model-labelled).

**How it showed.** Four JSON submissions add 2.4 GiB to heron and 0.5 GiB to teal.

API-LIMIT-2 now covers the memory of parsing.

## heron

heron built every unknown JSON value. It now folds unknown names into one entry and decodes only strings. `TestUnknownFieldsAreNotBuilt` made 30,064 allocations without the fix. In the script heron added 95 and 96 MiB, against 2,405 and 399. That run had the other two clients unfixed, so only its lines for heron count. The control passes.

## teal

teal kept a map entry for each unknown field. All unknown names now share one. Test: `TestUnknownFieldsShareOneEntry`, seen failing with the fix taken out. The scripts and their controls pass. teal added 110 MiB in place of over 500.
