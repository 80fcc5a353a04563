# Bug 304: malformed items took gigabytes

Found by an independent test of the clients' agreement and the API (model-labelled).

**How it showed.** Small requests with malformed items add up to 1.7 GiB to every client.

API-LIMIT-2 now covers the memory of answers to malformed items.

## heron

heron reserved memory for parsed items after an unlimited number of parses, and for status queries not at all. Four bodies are now parsed at a time, and the items are charged before the next parse starts. `TestMalformedItemsCountTowardTheBudgetUntilTheResponseEnds` failed without the fix. In the script heron added 75 and 63 MiB, against 503 and 1,006. That run had the other two clients unfixed, so only its lines for heron count. The control passes. Many large status queries at once can now get 429.

## coot

coot parsed any number of JSON submissions at once, before it reserved their answers. Parsing now takes one of the two worker slots until the answer is reserved. `TestJSONSubmissionWaitsForAWorker` failed before. In the script coot adds 73 MiB, against 1,357 to 1,727; the control passes. Cost: at most two JSON submissions are parsed at a time.

## teal

teal built an error for each malformed item, and reserved nothing for it. It now reserves for an upper bound of the items before parsing, with half of the budget for one member, and equal errors share one value. Test: `TestMalformedItemsNeedTheAnswerBudget`, seen failing with the fix taken out. The scripts and their controls pass. teal added 72 and 61 MiB.
