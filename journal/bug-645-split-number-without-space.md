# Bug 645: a split description was paid unless a space preceded its number

**Found by** an independent test of the bank's side (model-labelled). After two regular rows, `Invoices #4713,4714,1250` paid 4714.00 instead of 1250.00.

**Cause.** A trailing number counted as a sign of a split only after a space or a currency symbol, to exempt references such as `A-3`.

**Fix.** Any trailing digit counts. A longer list of prefixes was rejected, since `INV-4713,4714` is a list of invoices too.

**Test.** `TestRefuseSplitDescriptionAmongRegularRows` has five more rows, which were accepted before.

**Cost.** The complete row `INV-12,100,4700` under `description,amount,invoice` is refused, like those of bug 565. The error names the cure.
