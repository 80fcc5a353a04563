# Payment files

The problem: accept files as banks really save them, without ever paying an amount or a bank that the author did not mean.

## Ambiguous amounts

`1.234` is 1234 in a German spreadsheet and an amount with too many decimals in an English one.

| Option | Outcome |
|---|---|
| Use the only interpretation that fits the currency's decimals | Rejected: an unrounded 1.234 would pay 1,000 times too much. |
| Infer the locale from the delimiter or from other rows | Rejected: one pasted row has the same effect. |
| Decide from the cell's syntax alone, and otherwise require `--decimal-separator` | Chosen. The cost is an option for whole amounts with one thousands separator, and for currencies with three decimals. |

An unquoted `12,50` in a comma-delimited file would read as 12, so a row that has values outside the named columns is refused. This cannot be detected when the row also omits an ignored trailing column; a spreadsheet writes neither defect. `LazyQuotes` stays off, because an unclosed quote in a note would absorb the following payments.

## Which parties settle

In the public Fedwire samples `InstgAgt` and `InstdAgt` always have a clearing member id, while `DbtrAgt` and `CdtrAgt` may be foreign banks further along the chain. Taking the first mapped party could pay another bank than the instructed one. The reader takes the first agent that is present, and requires `--parties` when a mapped IBAN disagrees with it.

## Wrong guesses

The first version verified IBAN check digits in the mapping. The samples' `BE34001216371411` fails that check (remainder 5), so it could not be mapped. A mistyped identifier matches no payment anyway, and the check was removed.

About 215 rewritten copies of five files (other delimiters, encodings, number formats and layouts) showed no misread amount. They exposed three defects, now fixed: a total row was refused if it also summed the account columns, a clearing member id accepted markup, and an empty mapping was accepted. Scientific notation stays refused, because a spreadsheet rounds to the displayed digits.

## Speed

`go test -bench Read100000 -count 3 ./internal/paymentfile`, AMD EPYC, 100,000 payments:

| Input | Size | Three runs |
|---|---|---|
| CSV | 5.5 MB | 223, 212, 206 ms |
| pacs.008, minimal transactions | 30 MB | 1.81, 1.76, 1.79 s |

XML misses the goal of one second. `encoding/xml`'s `Token` takes 1.42 s of the 1.86 s in a profile, so tuning the code around it cannot reach the goal. A custom tokenizer, or splitting the document for parallel decoding, was not tried: either puts our own XML syntax rules between a file and a payment.

## Schemas

The tests validate pacs.002 against the public schema. They validate camt.053 if `iso20022/xsd/camt.053.001.08.xsd` is among the public vectors, and skip otherwise. The output passed against the copy in moov-io/iso20022 at `05aa282e`.
