# 1252: a re-saved file without UETRs was paid again

Found by an independent test of payment files (model-labelled). An ISO-8859-1 message with a non-ASCII id was saved as UTF-8 or UTF-16 with its old declaration, got another derived UETR, and was paid again.

**Cause.** The declared encoding was applied to UTF-8, so `März` became `MÃ¤rz`.

| Option | Outcome |
|---|---|
| Let the byte order mark win | Rejected. A file that 0.4.0 paid in that form would get a new UETR, and be paid again. UTF-8 without a mark would stay wrong |
| Refuse every mark that contradicts the declaration | Rejected. It refuses ASCII files, and also misses UTF-8 without a mark |
| **Decode as before, and restrict a payment whose ids are UTF-8 under another declaration** | Chosen. No UETR or digest changes |

**Tests.** `TestResavedMessageIsNoNewPayment` fails on fc491c25. `TestNewRefusalsKeepTheIdentityOfPaidMessages` has the UETR and the digest that fc491c25 computes.

**Cost.** The copy is refused, instead of reporting the original's results. Only files that declare an encoding other than Unicode's are examined.
