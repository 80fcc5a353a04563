package paymentfile

import (
	"bufio"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"puddlewick.example/puddlewick/sdk"
)

const isoNamespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"

// transactionBatchBytes of XML are validated on another goroutine while the next are decoded.
const transactionBatchBytes = 256 << 10

var (
	pacsNamespacePattern = regexp.MustCompile(`^` + isoNamespacePrefix + `(pacs\.00[89]\.001\.[0-9]{2})$`)
	errErrorLimit        = errors.New("error limit reached")
)

// pacsReader reads one pacs.008 or pacs.009 message, bare or in an envelope.
type pacsReader struct {
	*xmlScanner
	builder          *fileBuilder
	header           *xmlElement // GrpHdr; nil until it is read.
	transactionCount uint64
	// envelopeRestriction applies to every payment. The application header may follow the message.
	envelopeRestriction error

	// batch has the transactions since batchOffset. While validator runs, it owns the fields above except xmlScanner.
	batch       []*xmlElement
	batchOffset int64
	validator   sync.WaitGroup

	unknownEnvelope unknownEnvelope
}

func readPacs(text *bufio.Reader, builder *fileBuilder) error {
	reader := &pacsReader{xmlScanner: newXMLScanner(text), builder: builder}
	err := reader.readChildren(nil, func(start xml.StartElement) error { return reader.readEnvelope(start, getRootSchema()) })
	reader.finishValidation()
	switch {
	case errors.Is(err, errErrorLimit):
	case err != nil:
		builder.errors.addError(reader.getLine(), err)
	case reader.header == nil:
		return errors.New("the XML has no FIToFICstmrCdtTrf or FICdtTrf with a GrpHdr, expected pacs.008 or pacs.009")
	default:
		reader.checkTotals("TtlIntrBkSttlmAmt")
	}
	if len(reader.unknownEnvelope.names) > 0 && builder.file.EnvelopeError == nil {
		builder.file.EnvelopeError = new(reader.unknownEnvelope) // The copy does not retain reader.
	}
	for index := range builder.file.Payments {
		payment := &builder.file.Payments[index]
		payment.Restriction = cmp.Or(payment.Restriction, reader.envelopeRestriction, builder.file.EnvelopeError)
	}
	return nil
}

func (r *pacsReader) readMessagePart(start xml.StartElement) error {
	element, err := r.readElement(start)
	switch {
	case err != nil:
		return err
	case element.name == "GrpHdr" && r.header == nil:
		// A scheme may declare the message element in its own namespace, so the header's counts.
		match := pacsNamespacePattern.FindStringSubmatch(start.Name.Space)
		if match == nil {
			return fmt.Errorf("namespace=%.80q, expected %spacs.008.001.NN or pacs.009.001.NN", start.Name.Space, isoNamespacePrefix)
		}
		r.header, r.builder.file.Format = element, match[1]
		r.builder.errors.addError(element.line, r.readGroupHeader())
		r.checkMessageAttributes(element)
	case element.name == "CdtTrfTxInf" && r.header != nil:
		transactions := append([]*xmlElement{element}, r.readFollowingTransactions()...)
		r.checkMessageAttributes(transactions...)
		r.batch = append(r.batch, transactions...)
		if r.getOffset()-r.batchOffset >= transactionBatchBytes {
			return r.startValidation()
		}
	case element.name != "SplmtryData":
		return fmt.Errorf("element=%.80q, expected one GrpHdr and then CdtTrfTxInf elements", element.name)
	}
	return nil
}

// startValidation waits for the previous batch, so that payments keep the file's order.
func (r *pacsReader) startValidation() error {
	r.validator.Wait()
	if r.builder.errors.isFull() {
		return errErrorLimit
	}
	batch := r.batch
	r.batch, r.batchOffset = nil, r.getOffset()
	r.validator.Go(func() {
		for _, transaction := range batch {
			r.transactionCount++
			r.addTransaction(transaction)
		}
	})
	return nil
}

func (r *pacsReader) finishValidation() {
	_ = r.startValidation() // The builder has the errors.
	r.validator.Wait()
}

func (r *pacsReader) readGroupHeader() error {
	query, file := &xmlQuery{}, &r.builder.file
	file.MessageID = query.getIdentifier(r.header, "MsgId")
	file.CreationTime = query.getText(r.header, "CreDtTm")
	_, _, err := parseISODateTime(file.CreationTime)
	if err != nil && file.CreationTime != "" {
		return describeValue("CreDtTm", file.CreationTime, errors.New("expected YYYY-MM-DDThh:mm:ss"))
	}
	err = checkInstruction(query, r.header)
	if query.getElement(r.header, "SttlmInf") == nil {
		r.envelopeRestriction = errors.New("GrpHdr has no SttlmInf, expected one with SttlmMtd=CLRG")
	}
	r.envelopeRestriction = cmp.Or(r.envelopeRestriction, r.builder.options.checkRouting(query, r.header))
	return cmp.Or(query.err, err)
}

func (r *pacsReader) addTransaction(transaction *xmlElement) {
	query, options := &xmlQuery{}, r.builder.options
	instructionError := checkInstruction(query, transaction)
	timing, timingError := r.readTiming(query, transaction)
	ids := query.getElement(transaction, "PmtId")
	details := &Details{
		InstructionID:           query.getIdentifier(ids, "InstrId"),
		EndToEndID:              query.getIdentifier(ids, "EndToEndId"),
		TransactionID:           query.getIdentifier(ids, "TxId"),
		ClearingSystemReference: query.getIdentifier(ids, "ClrSysRef"),
		DeadlineMs:              timing.deadlineMs,
		Digest:                  computeDigest(transaction, timing.date),
	}
	payment := Payment{Line: transaction.line, Restriction: cmp.Or(timing.restriction, options.checkRouting(query, transaction)), details: details}
	payment.Restriction = cmp.Or(payment.Restriction, options.checkStructure(query, transaction, r.header))
	for _, role := range []partyRole{senderRole, recipientRole} {
		payment.Restriction = cmp.Or(payment.Restriction, checkGroupAgent(query, role, transaction, r.header, options))
	}
	var uetrError, amountError, senderError, recipientError error
	if element := query.getElement(ids, "UETR"); element != nil {
		payment.UETR, uetrError = sdk.ParseUETR(element.text)
	} else {
		sender := getSenderIdentifier(query, transaction, r.header)
		payment.UETR, uetrError = deriveUETR(sender, cmp.Or(timing.date, r.getCreationDate()), r.builder.file.MessageID, details)
	}
	payment.Amount, amountError = r.parseMoney("IntrBkSttlmAmt", query.getElement(transaction, "IntrBkSttlmAmt"))
	payment.Sender, senderError = resolveParty(query, senderRole, transaction, r.header, options)
	payment.Recipient, recipientError = resolveParty(query, recipientRole, transaction, r.header, options)
	fieldErrors := []error{query.err, instructionError, uetrError, senderError, recipientError, amountError, timingError}
	if options.inspectTransaction != nil {
		fieldErrors = append(fieldErrors, options.inspectTransaction(transaction, r.header, timing.date))
	}
	for index, err := range fieldErrors {
		if err != nil {
			fieldErrors[index] = fmt.Errorf("transaction %d: %w", r.transactionCount, err)
		}
	}
	r.builder.addPayment(payment, fieldErrors...)
}

// parseMoney parses an element with a Ccy attribute.
func (r *pacsReader) parseMoney(name string, element *xmlElement) (uint64, error) {
	if element == nil {
		return 0, fmt.Errorf("missing element %s", name)
	}
	if err := r.builder.checkCurrency(element.currency); err != nil {
		return 0, describeValue(name, element.text, err)
	}
	return r.parseNumber(element)
}

func (r *pacsReader) parseNumber(element *xmlElement) (uint64, error) {
	if len(element.children) > 0 {
		return 0, fmt.Errorf("%s has child elements, expected a number", element.name)
	}
	value, err := parseDecimal(strings.TrimPrefix(element.text, "+"), r.builder.options.Currency.Decimals)
	return value, describeValue(element.name, element.text, err)
}

// checkTotals checks the transaction count and the control sums.
func (r *pacsReader) checkTotals(totalName string) {
	query, builder := &xmlQuery{}, r.builder
	for _, name := range []string{"CtrlSum", totalName} {
		element := query.getElement(r.header, name)
		if element == nil {
			continue
		}
		declared, err := r.parseNumber(element)
		if name == totalName {
			declared, err = r.parseMoney(name, element)
		}
		if err == nil {
			err = builder.checkControlSum(name, declared)
		}
		builder.errors.addError(element.line, err)
	}
	countText := query.getText(r.header, "NbOfTxs")
	if count, err := strconv.ParseUint(countText, 10, 64); err != nil || count != r.transactionCount {
		builder.errors.addError(r.header.line, fmt.Errorf("NbOfTxs=%.20q, expected the transaction count, %d", countText, r.transactionCount))
	}
	builder.errors.addError(r.header.line, query.err)
}
