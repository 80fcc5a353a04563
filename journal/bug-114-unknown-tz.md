# Bug 114: a POSIX or misspelt `TZ` was read as UTC

Found by an independent test of payment files and reports (model-labelled). Tomorrow's file was paid, and today's refused.

**Cause.** Go falls back to UTC without an error.

**Fix.** The reader loads the zone itself. If that fails, each new payment with a date or a time is refused with the cause.

**Test.** `TestUnknownTimeZoneRefusesDatedPayments`.

**Cost.** POSIX values other than UTC need an IANA name.

**Alternatives and mistakes.** Refusing to start would also stop banks whose payments have no dates.
