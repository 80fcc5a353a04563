package paymentfile

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// maxEntryInformationLength is the limit of AddtlNtryInf (Max500Text).
const maxEntryInformationLength = 500

// WriteStatementCamt053 writes a camt.053.001.08 document with one Stmt for each statement. Both balances need a Time.
func WriteStatementCamt053(output io.Writer, currency Currency, header MessageHeader, statements ...Statement) error {
	if err := reconcileStatements(currency, statements); err != nil {
		return err
	}
	if slices.ContainsFunc(statements, func(s Statement) bool { return s.Opening.Time.IsZero() || s.Closing.Time.IsZero() }) {
		return errors.New("statement period is incomplete, expected Opening.Time and Closing.Time")
	}
	return writeDocument(output, "camt.053.001.08", "BkToCstmrStmt", header, currency, func(w *xmlWriter) {
		for _, statement := range statements {
			w.writeGroup("Stmt", func() { writeStatement(w, header, statement) })
		}
	})
}

func writeStatement(w *xmlWriter, header MessageHeader, statement Statement) {
	w.writeText("Id", statement.computeID())
	w.writeText("CreDtTm", formatTime(header.CreatedAt))
	w.writeGroup("FrToDt", func() {
		w.writeText("FrDtTm", formatTime(statement.Opening.Time))
		w.writeText("ToDtTm", formatTime(statement.Closing.Time))
	})
	writeReportAccount(w, statement.Account)
	writeBalance(w, "OPBD", statement.Opening.Amount, statement.Opening.Time)
	writeBalance(w, "CLBD", statement.Closing.Amount, statement.Closing.Time)
	postings, _ := statement.computePostings(w.currency) // It is reconciled.
	for _, posting := range postings {
		w.writeGroup("Ntry", func() { writePosting(w, posting) })
	}
}

// computeID is the same whenever a period is requested, so that a ledger can detect a statement
// that it has already loaded. The times distinguish networks.
func (s Statement) computeID() string {
	return computeReportID(s.Account, s.Opening.Slot, s.Opening.Time.UnixMilli(), s.Closing.Slot, s.Closing.Time.UnixMilli())
}

// computeReportID hashes fields into a Max35Text.
func computeReportID(fields ...any) string {
	hash := sha256.Sum256(fmt.Appendln(nil, fields...))
	return hex.EncodeToString(hash[:16])
}

func writeReportAccount(w *xmlWriter, account uint64) {
	w.writeGroup("Acct", func() {
		w.writeText("Id/Othr/Id", formatInteger(account))
		w.writeText("Ccy", w.currency.Code)
	})
}

func writeBalance(w *xmlWriter, code string, amount uint64, timestamp time.Time) {
	w.writeGroup("Bal", func() {
		w.writeText("Tp/CdOrPrtry/Cd", code)
		w.writeAmount("Amt", amount)
		w.writeText("CdtDbtInd", "CRDT")
		w.writeText("Dt/DtTm", formatTime(timestamp))
	})
}

func writePosting(w *xmlWriter, posting posting) {
	direction := "DBIT"
	if posting.isCredit {
		direction = "CRDT"
	}
	w.writeAmount("Amt", posting.Amount)
	w.writeText("CdtDbtInd", direction)
	w.writeText("Sts/Cd", "BOOK")
	w.writeText("BookgDt/DtTm", formatTime(posting.Time))
	w.writeText("ValDt/DtTm", formatTime(posting.Time))
	w.writeText("BkTxCd/Prtry/Cd", string(posting.Kind))
	w.writeGroup("NtryDtls/TxDtls", func() {
		w.writeGroup("Refs", func() {
			if posting.UETR != (UETR{}) {
				writeReference(w, "TxId", "UETR", posting.UETR)
			}
			w.writeText("ClrSysRef", formatInteger(posting.BlockSlot))
		})
		w.writeGroup("RltdPties", func() {
			if posting.Kind != EntryIssuance {
				w.writeAccount("DbtrAcct", posting.Sender)
			}
			if posting.Kind != EntryRedemption {
				w.writeAccount("CdtrAcct", posting.Recipient)
			}
		})
	})
	if posting.TransferID != "" {
		w.writeLimitedText("AddtlNtryInf", "id="+posting.TransferID, maxEntryInformationLength)
	}
}
