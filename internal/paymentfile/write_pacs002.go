package paymentfile

import (
	"cmp"
	"encoding/hex"
	"io"
	"slices"
)

// maxAdditionalInformationLength is the limit of one StsRsnInf/AddtlInf (Max105Text).
const maxAdditionalInformationLength = 105

// WriteResultsPacs002 writes a pacs.002.001.10 status report. original is the
// file that the results answer, or nil.
func WriteResultsPacs002(output io.Writer, currency Currency, header MessageHeader, original *File, results []Result) error {
	if err := validateResults(results, currency); err != nil {
		return err
	}
	return writeDocument(output, "pacs.002.001.10", "FIToFIPmtStsRpt", header, currency, func(w *xmlWriter) {
		if original != nil && original.MessageID != "" {
			w.writeGroup("OrgnlGrpInfAndSts", func() {
				w.writeIdentifier("OrgnlMsgId", original.MessageID)
				w.writeIdentifier("OrgnlMsgNmId", original.Format)
			})
		}
		for _, result := range results {
			w.writeGroup("TxInfAndSts", func() { writeTransactionStatus(w, result) })
		}
	})
}

func writeTransactionStatus(w *xmlWriter, result Result) {
	w.writeIdentifier("OrgnlInstrId", result.InstructionID)
	w.writeIdentifier("OrgnlEndToEndId", result.EndToEndID)
	writeReference(w, "OrgnlTxId", "OrgnlUETR", result.UETR)
	w.writeText("TxSts", isoStatusCodes[result.Status])
	w.writeGroup("StsRsnInf", func() {
		if isoStatusCodes[result.Status] == "RJCT" {
			w.writeText("Rsn/Cd", cmp.Or(isoReasonCodes[result.Reason], "NARR"))
		}
		for _, field := range [][2]string{{"status", string(result.Status)}, {"reason", result.Reason}, {"id", result.TransferID}} {
			if field[1] == "" {
				continue
			}
			for chunk := range slices.Chunk([]rune(field[0]+"="+field[1]), maxAdditionalInformationLength) {
				w.writeText("AddtlInf", string(chunk))
			}
		}
	})
	if result.Status == StatusSettled {
		w.writeText("FctvIntrBkSttlmDt/DtTm", formatTime(result.Time))
	}
	if result.BlockSlot != 0 {
		w.writeText("ClrSysRef", formatInteger(result.BlockSlot))
	}
	w.writeGroup("OrgnlTxRef", func() {
		w.writeAmount("IntrBkSttlmAmt", result.Amount)
		w.writeAccount("DbtrAgtAcct", result.Sender)
		w.writeAccount("CdtrAgtAcct", result.Recipient)
	})
}

// isoReasonCodes maps rejection reasons to ExternalStatusReason1Code.
var isoReasonCodes = map[string]string{"insufficient_funds": "AM04", "unknown_recipient": "AC03"}

// writeReference writes a version 4 UUID to uetrPath. The schemas forbid any
// other reference there, so it goes to fallbackPath as 32 hexadecimal digits.
func writeReference(w *xmlWriter, fallbackPath, uetrPath string, reference UETR) {
	if reference.IsVersion4() {
		text := reference.String()
		w.writeText(uetrPath, text)
	} else {
		w.writeText(fallbackPath, hex.EncodeToString(reference[:]))
	}
}
