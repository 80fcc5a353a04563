package paymentfile

import (
	"cmp"
	"encoding/hex"
	"io"
	"iter"
	"slices"
	"strconv"

	"puddlewick.example/puddlewick/protocol/types"
)

// maxAdditionalInformationLength is the limit of one StsRsnInf/AddtlInf (Max105Text).
const maxAdditionalInformationLength = 105

const maxReasonCodeLength = 4

const resultsMessageName = "pacs.002.001.10"

// absentIdentifier is the ISO 20022 convention for a mandatory id without a value.
const absentIdentifier = "NOTPROVIDED"

// getDateTimePattern matches those of the times of parseISODateTime that are an xs:dateTime.
var getDateTimePattern = compileLazyPattern(`^[1-9]\d{3}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?(Z|[-+]((0\d|1[0-3]):[0-5]\d|14:00))?$`)

// WriteResultsPacs002 writes a pacs.002.001.10 status report. original is the
// file that the results answer, or nil. It iterates more than once.
func WriteResultsPacs002(output io.Writer, currency Currency, header MessageHeader, original *File, results iter.Seq[Result]) error {
	if err := validateResults(results, currency); err != nil {
		return err
	}
	original = cmp.Or(original, &File{})
	paidCount, paidTotal := SumPaid(results, currency)
	return writeDocument(output, resultsMessageName, "FIToFIPmtStsRpt", header, currency, func(w *xmlWriter) {
		w.writeGroup("OrgnlGrpInfAndSts", func() {
			w.writeIdentifier("OrgnlMsgId", cmp.Or(original.MessageID, absentIdentifier))
			w.writeIdentifier("OrgnlMsgNmId", cmp.Or(original.Format, absentIdentifier))
			if getDateTimePattern().MatchString(original.CreationTime) { // The reader also accepts 9:00:00,5.
				w.writeText("OrgnlCreDtTm", original.CreationTime)
			}
			if original.PaymentCount > 0 {
				w.writeText("OrgnlNbOfTxs", strconv.Itoa(original.PaymentCount))
			}
			w.writeGroup("StsRsnInf", func() {
				writeAdditionalInformation(w, "BizMsgIdr", original.BusinessMessageID)
				writeAdditionalInformation(w, "paid_count", strconv.Itoa(paidCount))
				writeAdditionalInformation(w, "paid_total", paidTotal)
			})
		})
		for result := range results {
			w.writeGroup("TxInfAndSts", func() { writeTransactionStatus(w, result) })
		}
	})
}

func writeTransactionStatus(w *xmlWriter, result Result) {
	details := result.GetDetails()
	information := [][2]string{{"status", string(result.Status)}, {"reason", result.Reason},
		{"id", result.TransferID}, {"ClrSysRef", details.ClearingSystemReference}}
	w.writeIdentifier("OrgnlInstrId", details.InstructionID)
	w.writeIdentifier("OrgnlEndToEndId", details.EndToEndID)
	w.writeIdentifier("OrgnlTxId", details.TransactionID)
	if result.UETR.IsVersion4() || details.TransactionID == "" {
		writeReference(w, "OrgnlTxId", "OrgnlUETR", result.UETR)
	} else {
		information = append(information, [2]string{"uetr", result.UETR.String()})
	}
	status, reason := result.GetISOStatus()
	w.writeText("TxSts", status)
	w.writeGroup("StsRsnInf", func() {
		w.writeLimitedText("Rsn/Cd", reason, maxReasonCodeLength)
		if result.Status == StatusUnverified {
			w.writeText("Rsn/Cd", "NARR")
			information = append(information, [2]string{"note", UnverifiedExplanation}, [2]string{"action", "do not pay again; find the payment that used this UETR"})
		}
		for _, field := range information {
			writeAdditionalInformation(w, field[0], field[1])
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

// writeAdditionalInformation writes name=value, unless value is empty, in as many elements as it needs.
func writeAdditionalInformation(w *xmlWriter, name, value string) {
	if value == "" || w.output == nil {
		return
	}
	text := name + "=" + value
	if len(text) <= maxAdditionalInformationLength {
		w.writeText("AddtlInf", text)
		return
	}
	for chunk := range slices.Chunk([]rune(text), maxAdditionalInformationLength) {
		w.writeText("AddtlInf", string(chunk))
	}
}

// isoReasonCodes maps rejection reasons, and the status expired, to ExternalStatusReason1Code.
var isoReasonCodes = map[string]string{types.RejectionInsufficientFunds: "AM04", types.RejectionUnknownRecipient: "AC03",
	types.RejectionBlocked: "AC06", "uetr_conflict": "AM05", string(StatusExpired): "TM01"}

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
