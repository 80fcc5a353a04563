package paymentfile

import (
	"errors"
	"io"
	"maps"
	"slices"
)

// WriteCreditsCamt054 writes settled incoming transfers as a camt.054.001.08 message, with one
// notification for each receiving account. The schema requires at least one.
func WriteCreditsCamt054(output io.Writer, currency Currency, header MessageHeader, credits []Entry) error {
	if len(credits) == 0 {
		return errors.New("write camt.054: no credits, expected at least one")
	}
	creditsByAccount := map[uint64][]Entry{}
	for _, credit := range credits {
		creditsByAccount[credit.Recipient] = append(creditsByAccount[credit.Recipient], credit)
	}
	return writeDocument(output, "camt.054.001.08", "BkToCstmrDbtCdtNtfctn", header, currency, func(w *xmlWriter) {
		for _, account := range slices.Sorted(maps.Keys(creditsByAccount)) {
			entries := creditsByAccount[account]
			w.writeGroup("Ntfctn", func() {
				w.writeText("Id", computeReportID(account, entries[0].TransferID, entries[len(entries)-1].TransferID))
				w.writeText("CreDtTm", formatTime(header.CreatedAt))
				writeReportAccount(w, account)
				for index := range entries {
					w.writeGroup("Ntry", func() { writePosting(w, posting{Entry: &entries[index], isCredit: true}) })
				}
			})
		}
	})
}
