# Bug 646: west of UTC, a deadline that had passed as written settled

Found by an independent test of the bank's side (model-labelled). In Los Angeles, `RjctTm` 01:00:00Z with the settlement date of 10 March is the evening of 9 March for a sender with UTC dates, and of 10 March for one with local dates.

**Cause.** The reader inferred the sender's calendar from `CreDtTm` and from which reading had passed. A stale message with a renewed `CreDtTm` was paid late, and correct ones were refused (bugs 543, 684).

**Fix.** The inference is deleted. A time applies on its date in `--settlement-time-zone`. Without the option, it is refused if the message's offsets and `TZ` give different days, whatever the time of the import.

**Alternative.** Requiring the option for every time limit would also cover a host whose `TZ` is not the zone of its dates. It would refuse every message with a limit, and `TZ` already decides what "today" is.

**Tests.** `TestDeadlineFollowsSettlementTimeZone` fails on 4fd8e116. `TestImportPaysOnceAfterRemedy` pays through the option. On a devnet, a message that 4fd8e116 had paid, and whose deadline is now computed otherwise, was reported as settled with and without the option.

**After 0.4.0.** The option is also required if the offset of `CreDtTm` puts the limit on another day, as +09:00 does for 23:00:00Z. That only refuses, and infers nothing. `TestTimeLimitNeedsZoneIfCreationTimeHasAnother` fails on fc491c25. If every time is written in UTC, a sender with UTC dates and one with Tokyo's dates write the same bytes for deadlines a day apart. Then only the option or `TZ` can tell.
