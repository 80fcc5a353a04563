package paymentfile

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/sdk"
)

// MessageType is the business area and number of an ISO 20022 message, such as "pacs.008".
type MessageType string

// The messages that move money.
const (
	TypePayment MessageType = "pacs.008"
	TypeReturn  MessageType = "pacs.004"
)

// rootByType names the only child of each message's Document.
var rootByType = map[MessageType]string{
	TypeReturn: "PmtRtr", "camt.056": "FIToFIPmtCxlReq", "camt.029": "RsltnOfInvstgtn", "pacs.028": "FIToFIPmtStsReq", "pacs.002": "FIToFIPmtStsRpt",
}

var getDocumentNamespacePattern = compileLazyPattern(`^` + isoNamespacePrefix + `(([a-z]{4}\.[0-9]{3})\.001\.[0-9]{2})$`)

// document is a message of rootByType.
type document struct {
	messageType MessageType
	name        string // With the version, such as "pacs.004.001.09".
	root        *xmlElement
}

// readDocument reads a bare Document of one of the types.
func readDocument(message string, types ...MessageType) (result document, err error) {
	text, err := openMessage(message)
	if err != nil {
		return result, err
	}
	scanner := newXMLScanner(text)
	err = scanner.readChildren(nil, func(start xml.StartElement) error {
		match := getDocumentNamespacePattern().FindStringSubmatch(start.Name.Space)
		if result.root != nil || start.Name.Local != "Document" || match == nil || !slices.Contains(types, MessageType(match[2])) {
			return fmt.Errorf("element=%.80q with namespace=%.80q, expected one Document of %s, without an envelope", start.Name.Local, start.Name.Space, types)
		}
		result.name, result.messageType = match[1], MessageType(match[2])
		element, err := scanner.readElement(start)
		if err != nil {
			return err
		}
		if expected := rootByType[result.messageType]; len(element.children) != 1 || element.children[0].name != expected {
			return fmt.Errorf("the Document of %s has other content, expected one %s", result.name, expected)
		}
		result.root = element.children[0]
		return nil
	})
	if err == nil && result.root == nil {
		err = errors.New("the XML has no Document")
	}
	return result, err
}

// ReadMessageType checks that message is a well-formed recall, answer to a recall, status request or status report, within the limits.
func ReadMessageType(message string) (MessageType, error) {
	result, err := readDocument(message, "camt.056", "camt.029", "pacs.028", "pacs.002")
	return result.messageType, err
}

// ReadReturn validates a pacs.004 with one transaction. Its payment has neither a UETR nor accounts: the original's give those.
// A caller that pays must honour the payment's Restriction.
func ReadReturn(message string, options Options) (*InstantMessage, error) {
	parsed, err := readDocument(message, TypeReturn)
	if err != nil {
		return nil, err
	}
	query := &xmlQuery{}
	header, transaction := query.getElement(parsed.root, "GrpHdr"), query.getElement(parsed.root, "TxInf")
	if err := checkReturnStructure(query, header, transaction); err != nil {
		return nil, err
	}
	reader := &pacsReader{builder: &fileBuilder{options: options}, header: header, transactionCount: 1}
	result := InstantMessage{File: File{Format: parsed.name, MessageID: query.getIdentifier(header, "MsgId"), CreationTime: query.getText(header, "CreDtTm")}}
	var timeError, uetrError error
	result.StartedAt, timeError = readStartTime(header, "CreDtTm")
	if element := query.getElement(transaction, "OrgnlUETR"); element != nil {
		result.OriginalUETR, uetrError = sdk.ParseUETR(element.text)
	}
	date, dateError := reader.readSettlementDate(query, transaction)
	amount, amountError := reader.parseMoney("RtrdIntrBkSttlmAmt", query.getElement(transaction, "RtrdIntrBkSttlmAmt"))
	if amountError == nil && amount == 0 {
		amountError = errors.New("RtrdIntrBkSttlmAmt=0, expected a positive amount")
	}
	payment := Payment{
		Amount: amount, Line: transaction.line,
		Restriction: cmp.Or(options.checkRouting(query, header), options.checkRouting(query, transaction), checkInstantDate(date, result.StartedAt)),
		details: &Details{
			EndToEndID:    query.getIdentifier(transaction, "OrgnlEndToEndId"),
			TransactionID: query.getIdentifier(transaction, "RtrId"), Digest: computeDigest(transaction, date),
		},
	}
	if err := cmp.Or(query.err, timeError, uetrError, dateError, amountError, CheckISOAmount(amount, options.Currency)); err != nil {
		return nil, err
	}
	reader.builder.file.Total = amount
	reader.checkTotals("TtlRtrdIntrBkSttlmAmt")
	if len(reader.builder.errors) > 0 {
		return nil, reader.builder.errors
	}
	result.Payments, result.PaymentCount, result.Total = []Payment{payment}, 1, amount
	return &result, nil
}

// checkReturnStructure refuses a return that is not an order to settle one transaction here and now.
func checkReturnStructure(query *xmlQuery, header, transaction *xmlElement) error {
	if header == nil || transaction == nil || query.err != nil {
		return cmp.Or(query.err, errors.New("the PmtRtr lacks GrpHdr or TxInf, expected one of each"))
	}
	if isGroupReturn := query.getText(header, "GrpRtr"); isGroupReturn != "" && !isFalse(isGroupReturn) {
		return fmt.Errorf("GrpRtr=%.20q, expected false: a return concerns one transaction", isGroupReturn)
	}
	settlement := query.getElement(header, "SttlmInf")
	if settlement == nil {
		return errors.New("GrpHdr has no SttlmInf, expected one with SttlmMtd=CLRG")
	}
	instruction := &xmlElement{children: header.children} // Without a name, because knownChildren lists those of a pacs.008.
	return cmp.Or(checkInstruction(query, instruction), checkChildren(settlement), checkInstruction(query, transaction), refuseTimeLimits(transaction, header))
}
