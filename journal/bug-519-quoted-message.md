# Bug 519: a report in a generic envelope was paid as an order

Found by an independent test of the bank's programs (model-labelled). A pacs.008 beside `<Header><Type>R</Type></Header>` settled, although that header marked a rejection.

**Cause.** A proprietary header was accepted unless it matched lists of names and values that mean a report. Each test found another word, and `R` is a request in one bank and a rejection in another.

**Fix.** The lists are deleted. `envelope_schema.go` has the elements and defined values of `AppHdr` and the standard envelopes. Anything else refuses new payments and matches, unless `--envelope-element` names it.

| Option | Outcome |
|---|---|
| Only `Document` and `AppHdr` | Rejected: a header and a document need a common root. A container without text, attributes or a proprietary namespace states nothing |
| A name covers its subtree | Rejected: naming `Header` once would pay a later `Header/Error` |
| A name covers one element, and `NAME=VALUE` one value | Chosen. The error lists up to 50 unknown names, so one run gives the remedy |

The checks for a test, a copy or an advice remain, and no option overrides them.

**Tests.** `TestUnknownEnvelopeElementNeedsOption` and the others in `pacs_envelope_test.go` fail on 4fd8e116. `TestImportPaysOnceAfterRemedy` pays through the option.

**Limit.** The fields of `AppHdr` follow head.001. Those of the other envelopes were not checked against the schemes' schemas, so an ordinary order may need the option. Free-text fields, signatures and `Rltd` are not interpreted.

**After 0.4.0.** The fields that name a service are now interpreted ([1240](bug-1240-pilot-service-paid.md)). The rest of the limit stands. `--envelope-element NAME` must accept any value, because an id or a time differs in each message, and the reader cannot tell such an element from a status.
