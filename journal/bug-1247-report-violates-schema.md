# 1247: a pacs.002 violated its schema

Found by an independent test of payment files (model-labelled). A `CreDtTm` with a decimal comma or a one-digit hour was paid, and both banks' reports repeated it.

**Cause.** Go's time parser accepts more than xs:dateTime, and the report copied the text.

**Fix.** The report omits the optional `OrgnlCreDtTm` unless it is valid. Refusing the message would not suffice, since one that 0.4.0 paid still needs a report. It costs one match for each report.

**Test.** `TestEveryReportHasAValidCreationTime` fails on fc491c25.
