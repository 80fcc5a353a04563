// Package paymentfile reads payment files (CSV, pacs.008, pacs.009) and writes
// results (CSV, pacs.002), statements (CSV, camt.053) and credits (camt.054).
// It uses no network. docs/bank/payment-files.md, iso-20022.md and output-formats.md describe the formats.
//
// Read returns payments only if the whole file is valid. The writers validate
// their input before they write the first byte. Error messages name the command
// line options that correspond to the fields of Options.
package paymentfile
