package paymentfile

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/html/charset"

	"puddlewick.example/puddlewick/sdk"
)

const isoNamespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"

var (
	pacsNamespacePattern = regexp.MustCompile(`^` + isoNamespacePrefix + `(pacs\.00[89]\.001\.[0-9]{2})$`)
	errErrorLimit        = errors.New("error limit reached")
)

// pacsReader reads one pacs.008 or pacs.009 document, bare or in an envelope.
type pacsReader struct {
	*xmlScanner
	builder          *fileBuilder
	header           *xmlElement // GrpHdr; nil until it is read.
	transactionCount uint64
}

func readPacs(text []byte, builder *fileBuilder) error {
	decoder := xml.NewDecoder(bytes.NewReader(text))
	decoder.CharsetReader = func(label string, input io.Reader) (io.Reader, error) {
		if strings.HasPrefix(strings.ToLower(label), "utf-16") {
			return input, nil // readText has decoded it.
		}
		return charset.NewReaderLabel(label, input)
	}
	reader := &pacsReader{xmlScanner: &xmlScanner{decoder: decoder}, builder: builder}
	err := reader.readChildren(nil, reader.readEnvelope)
	switch {
	case errors.Is(err, errErrorLimit):
	case err != nil:
		builder.errors.addError(reader.getLine(), err)
	case reader.header == nil:
		return errors.New("the XML has no Document with a GrpHdr, expected pacs.008 or pacs.009")
	default:
		reader.checkHeader()
	}
	return nil
}

func (r *pacsReader) readEnvelope(start xml.StartElement) error {
	switch start.Name.Local {
	case "Document":
	case "CdtTrfTxInf":
		return errors.New("element CdtTrfTxInf is outside a Document, expected pacs.008 or pacs.009")
	default:
		return r.readChildren(nil, r.readEnvelope)
	}
	match := pacsNamespacePattern.FindStringSubmatch(start.Name.Space)
	if match == nil {
		return fmt.Errorf("namespace=%.80q, expected %spacs.008.001.NN or pacs.009.001.NN", start.Name.Space, isoNamespacePrefix)
	}
	if r.builder.file.Format != "" {
		return errors.New("a second Document, expected one in each file")
	}
	r.builder.file.Format = match[1]
	return r.readChildren(nil, func(message xml.StartElement) error {
		if name := message.Name.Local; name != "FIToFICstmrCdtTrf" && name != "FICdtTrf" {
			return fmt.Errorf("element=%.80q, expected FIToFICstmrCdtTrf or FICdtTrf", name)
		}
		return r.readChildren(nil, r.readMessagePart)
	})
}

func (r *pacsReader) readMessagePart(start xml.StartElement) error {
	element, err := r.readElement(start)
	switch {
	case err != nil:
		return err
	case element.name == "GrpHdr" && r.header == nil:
		r.header = element
	case element.name == "CdtTrfTxInf" && r.header != nil:
		r.transactionCount++
		r.addTransaction(element)
	case element.name != "SplmtryData":
		return fmt.Errorf("element=%.80q, expected one GrpHdr and then CdtTrfTxInf elements", element.name)
	}
	if r.builder.errors.isFull() {
		return errErrorLimit
	}
	return nil
}

func (r *pacsReader) addTransaction(transaction *xmlElement) {
	query, options := &xmlQuery{}, r.builder.options
	uetr, uetrError := sdk.ParseUETR(query.getText(transaction, "PmtId", "UETR"))
	amount, amountError := r.parseMoney("IntrBkSttlmAmt", query.getElement(transaction, "IntrBkSttlmAmt"))
	sender, senderError := resolveParty(query, senderRole, transaction, r.header, options)
	recipient, recipientError := resolveParty(query, recipientRole, transaction, r.header, options)
	dateError := r.checkSettlementDate(query, transaction)
	payment := Payment{
		UETR: uetr, Sender: sender, Recipient: recipient, Amount: amount, Line: transaction.line,
		InstructionID: query.getText(transaction, "PmtId", "InstrId"),
		EndToEndID:    query.getText(transaction, "PmtId", "EndToEndId"),
	}
	fieldErrors := []error{query.err, uetrError, senderError, recipientError, amountError, dateError}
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

// checkSettlementDate refuses a future date, because a transfer settles at once.
func (r *pacsReader) checkSettlementDate(query *xmlQuery, transaction *xmlElement) error {
	text := query.getText(transaction, "IntrBkSttlmDt")
	if text == "" {
		text = query.getText(r.header, "IntrBkSttlmDt")
	}
	if text == "" {
		return nil
	}
	date := text[:min(len(text), len(time.DateOnly))] // A time zone may follow.
	if _, err := time.Parse(time.DateOnly, date); err != nil {
		return describeValue("IntrBkSttlmDt", text, errors.New("expected YYYY-MM-DD"))
	}
	if today := r.builder.options.Now.Format(time.DateOnly); date > today && !r.builder.options.AllowFutureDates {
		return fmt.Errorf("IntrBkSttlmDt=%s is after today, %s; import the file on that date, or pass --allow-future-dates to settle now", date, today)
	}
	return nil
}

// checkHeader checks the transaction count and the control sums.
func (r *pacsReader) checkHeader() {
	query, builder := &xmlQuery{}, r.builder
	builder.file.MessageID = query.getText(r.header, "MsgId")
	for _, name := range []string{"CtrlSum", "TtlIntrBkSttlmAmt"} {
		element := query.getElement(r.header, name)
		if element == nil {
			continue
		}
		declared, err := r.parseNumber(element)
		if name == "TtlIntrBkSttlmAmt" {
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
