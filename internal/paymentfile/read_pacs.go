package paymentfile

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
)

const isoNamespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"

// transactionBatchBytes of XML are validated on another goroutine while the next are decoded.
const transactionBatchBytes = 256 << 10

// maxHeaderBytes bounds the names and texts of a group header, which is consulted for each transaction. It usually has fewer than 1,000.
const maxHeaderBytes = 12 << 10

var (
	pacsNamespacePattern = regexp.MustCompile(`^` + isoNamespacePrefix + `(pacs\.00[89]\.001\.[0-9]{2})$`)
	errErrorLimit        = errors.New("error limit reached")
)

// pacsReader reads one message of its kind, bare or in an envelope.
type pacsReader struct {
	*xmlScanner
	builder *fileBuilder
	kind    messageKind
	// checkDate returns the restriction of a settlement or processing date.
	checkDate func(name, date string) error
	// instant is nil for a file. Otherwise there is one transaction, and dates has the names and values that checkDate was given.
	instant *InstantMessage
	dates   [][2]string

	header           *xmlElement // GrpHdr; nil until it is read.
	transactionCount uint64
	// envelopeRestriction applies to every payment. The application header may follow the message.
	envelopeRestriction error

	// batch has the transactions since batchOffset. While validator runs, it owns the fields above except xmlScanner.
	batch       []*xmlElement
	batchOffset int64
	validator   sync.WaitGroup

	unknownEnvelope   unknownEnvelope
	checkedNamespaces map[string]bool // Those that isOtherMessage has examined.
}

// readInput reads a credit transfer. It leaves most errors in the builder.
func (r *pacsReader) readInput() error {
	r.checkedNamespaces = map[string]bool{}
	err := r.readChildren(nil, func(start xml.StartElement) error { return r.readEnvelope(start, getRootSchema()) })
	r.finishValidation()
	switch {
	case errors.Is(err, errErrorLimit):
	case err != nil:
		r.builder.errors.addError(r.getLine(), err)
	case r.header == nil:
		return errors.New("the XML has no FIToFICstmrCdtTrf or FICdtTrf with a GrpHdr, expected pacs.008 or pacs.009")
	default:
		r.finishMessage()
	}
	return nil
}

func (r *pacsReader) finishMessage() {
	r.finishValidation()
	r.checkTotals()
	file := &r.builder.file
	if len(r.unknownEnvelope.names) > 0 && file.EnvelopeError == nil {
		file.EnvelopeError = new(r.unknownEnvelope) // The copy does not retain r.
	}
	for index := range file.Payments {
		payment := &file.Payments[index]
		payment.Restriction = cmp.Or(payment.Restriction, r.envelopeRestriction, file.EnvelopeError)
		if payment.details.dependsOnEncoding && r.detector != nil && r.detector.hasUTF8Text {
			payment.Restriction = errResavedIDs
		}
	}
}

// refuseContent returns cause, or makes it the restriction of every payment.
func (r *pacsReader) refuseContent(cause error) error {
	if !r.kind.isOnlyRestricted {
		return cause
	}
	r.envelopeRestriction = cmp.Or(r.envelopeRestriction, cause)
	return nil
}

func (r *pacsReader) readMessagePart(start xml.StartElement) error {
	element, err := r.readElement(start)
	if err != nil {
		return err
	}
	if element.name == "GrpHdr" && r.header == nil {
		// A scheme may declare the message element in its own namespace, so the header's counts.
		match := pacsNamespacePattern.FindStringSubmatch(start.Name.Space)
		if match == nil {
			return fmt.Errorf("namespace=%.80q, expected %spacs.008.001.NN or pacs.009.001.NN", start.Name.Space, isoNamespacePrefix)
		}
		r.builder.file.Format = match[1]
	}
	return r.addMessagePart(element)
}

// addMessagePart takes a child of the message's root. An error ends the reading.
func (r *pacsReader) addMessagePart(element *xmlElement) error {
	switch {
	case element.name == "GrpHdr" && r.header == nil:
		if len(appendCanonicalForm(nil, element)) > maxHeaderBytes {
			return fmt.Errorf("size of GrpHdr exceeds the limit of %d bytes", maxHeaderBytes)
		}
		r.header = element
		r.builder.errors.addError(element.line, r.readGroupHeader())
		r.checkMessageAttributes(element)
	case element.name == r.kind.transactionName && r.header != nil:
		if r.instant != nil {
			if r.validator.Wait(); len(r.batch) > 0 || r.transactionCount > 0 {
				return fmt.Errorf("duplicate element %s, expected one transaction", element.name)
			}
		}
		transactions := append([]*xmlElement{element}, r.readFollowingTransactions()...)
		r.checkMessageAttributes(transactions...)
		r.batch = append(r.batch, transactions...)
		if r.getOffset()-r.batchOffset >= transactionBatchBytes {
			return r.startValidation()
		}
	case !slices.Contains(r.kind.otherParts, element.name):
		return r.refuseContent(fmt.Errorf("element=%.80q, expected one GrpHdr and then %s elements", element.name, r.kind.transactionName))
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
	r.validator.Go(func() { r.addTransactions(batch) })
	return nil
}

func (r *pacsReader) finishValidation() {
	r.validator.Wait()
	r.addTransactions(r.batch)
	r.batch, r.batchOffset = nil, r.getOffset()
}

func (r *pacsReader) addTransactions(transactions []*xmlElement) {
	for _, transaction := range transactions {
		if r.transactionCount++; !r.builder.errors.isFull() {
			r.addTransaction(transaction)
		}
	}
}

func (r *pacsReader) readGroupHeader() error {
	query, file := &xmlQuery{}, &r.builder.file
	file.MessageID = query.getIdentifier(r.header, "MsgId")
	file.CreationTime = query.getText(r.header, "CreDtTm")
	_, _, err := parseISODateTime(file.CreationTime)
	if err != nil && file.CreationTime != "" {
		return describeValue("CreDtTm", file.CreationTime, errors.New("expected YYYY-MM-DDThh:mm:ss"))
	}
	err = r.refuseContent(checkInstruction(query, r.header, r.kind.headerChildren))
	if query.getElement(r.header, "SttlmInf") == nil {
		r.envelopeRestriction = cmp.Or(r.envelopeRestriction, errors.New("GrpHdr has no SttlmInf, expected one with SttlmMtd=CLRG"))
	}
	r.envelopeRestriction = cmp.Or(r.envelopeRestriction, r.builder.options.checkRouting(query, r.header))
	return cmp.Or(query.err, err)
}

func (r *pacsReader) addTransaction(transaction *xmlElement) {
	query, options := &xmlQuery{}, r.builder.options
	instructionError := r.refuseContent(checkInstruction(query, transaction, knownChildren[transaction.name]))
	timing, timingError := r.readTiming(query, transaction)
	payment := Payment{Line: transaction.line, details: &Details{DeadlineMs: timing.deadlineMs, Digest: computeDigest(transaction, timing.date)}}
	identityErrors := r.kind.readIdentity(r, query, transaction, timing.date, &payment)
	payment.Restriction = cmp.Or(
		timing.restriction, query.mappingRestriction, options.checkRouting(query, transaction), options.checkStructure(query, transaction, r.header),
		checkGroupAgent(query, senderRole, transaction, r.header, options), checkGroupAgent(query, recipientRole, transaction, r.header, options),
	)
	var amountError error
	payment.Amount, amountError = r.parseMoney(r.kind.amountName, query.getElement(transaction, r.kind.amountName))
	fieldErrors := slices.Concat([]error{query.err, instructionError}, identityErrors, []error{amountError, timingError})
	if r.instant != nil {
		fieldErrors = append(fieldErrors, r.readInstantTiming(transaction))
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
func (r *pacsReader) checkTotals() {
	query, builder, totalName := &xmlQuery{}, r.builder, r.kind.totalName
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
