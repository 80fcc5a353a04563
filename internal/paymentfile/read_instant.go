package paymentfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// MaxMessageBytes bounds a message that one bank's gateway delivers to another's.
const MaxMessageBytes = 64 << 10

// ErrMessageTooLarge reports a message above MaxMessageBytes.
var ErrMessageTooLarge = fmt.Errorf("message size exceeds the limit of %d bytes", MaxMessageBytes)

// InstantMessage is a pacs.008 or pacs.004 with one transaction, which is File.Payments[0].
type InstantMessage struct {
	File
	// StartedAt is AccptncDtTm, or CreDtTm of a return. The payment's timeout runs from it.
	StartedAt time.Time
	// Original is empty unless the message is a return.
	Original OriginalPayment
}

// OriginalPayment is what a return says about the payment that it returns. A field is zero if the return omits its element.
type OriginalPayment struct {
	UETR   UETR   // OrgnlUETR
	Amount uint64 // OrgnlIntrBkSttlmAmt, or the amount in OrgnlTxRef
	// Sender and Recipient are the accounts of the return's InstdAgt and InstgAgt, or of the agents that stand for them, in the mapping.
	Sender, Recipient *uint64
}

// openMessage requires UTF-8, because the other bank gets the message in a JSON string.
func openMessage(message string) (*bufio.Reader, error) {
	message = strings.TrimPrefix(message, "\ufeff")
	switch {
	case len(message) > MaxMessageBytes:
		return nil, ErrMessageTooLarge
	case !utf8.ValidString(message) || !strings.HasPrefix(strings.TrimSpace(message), "<"):
		return nil, errors.New("the message is not XML in UTF-8")
	}
	return bufio.NewReaderSize(strings.NewReader(message), len(message)+1), nil
}

// ReadInstantPayment validates a pacs.008 with one transaction, AccptncDtTm and no other time limit. Its result does not
// depend on the clock, and the options for dates have no effect. A caller that pays must honour the payment's Restriction.
func ReadInstantPayment(message string, options Options) (*InstantMessage, error) {
	text, err := openMessage(message)
	if err != nil {
		return nil, err
	}
	reader := newInstantReader(newXMLScanner(text), creditTransferKind, options)
	if err := reader.readInput(); err != nil {
		return nil, err
	}
	if format := reader.builder.file.Format; !strings.HasPrefix(format, string(TypePayment)) && len(reader.builder.errors) == 0 {
		return nil, fmt.Errorf("the message is a %s, expected a pacs.008", format)
	}
	return reader.finishInstantMessage()
}

// ReadReturn is ReadInstantPayment for a bare pacs.004, whose time runs from CreDtTm. Its payment has neither a UETR
// nor accounts: the original's give those. A caller that pays must also compare InstantMessage.Original with that payment.
func ReadReturn(message string, options Options) (*InstantMessage, error) {
	parsed, err := readDocument(message, TypeReturn)
	if err != nil {
		return nil, err
	}
	reader := newInstantReader(parsed.scanner, returnKind, options)
	reader.builder.file.Format = parsed.name
	reader.checkAttributes("Document", parsed.element.attributes, false)
	reader.checkAttributes(parsed.root.name, parsed.root.attributes, true)
	parts := parsed.root.children
	headerIndex := slices.IndexFunc(parts, func(part *xmlElement) bool { return part.name == "GrpHdr" })
	if headerIndex < 0 {
		return nil, errors.New("the PmtRtr has no GrpHdr, expected one")
	}
	parts[0], parts[headerIndex] = parts[headerIndex], parts[0]
	for _, element := range parts {
		if err := reader.addMessagePart(element); err != nil {
			return nil, LineError{element.line, err}
		}
	}
	reader.finishMessage()
	return reader.finishInstantMessage()
}

func newInstantReader(scanner *xmlScanner, kind messageKind, options Options) *pacsReader {
	options.SettlementTimeZone, scanner.isSequential = time.UTC, true
	reader := &pacsReader{xmlScanner: scanner, builder: newFileBuilder(options), kind: kind, instant: &InstantMessage{}}
	reader.checkDate = func(name, date string) error { // The start time may follow the date.
		reader.dates = append(reader.dates, [2]string{name, date})
		return nil
	}
	return reader
}

// readInstantTiming sets the start time.
func (r *pacsReader) readInstantTiming(transaction *xmlElement) (err error) {
	if r.kind.transactionName == returnKind.transactionName {
		r.instant.StartedAt, err = readStartTime(r.header, "CreDtTm")
	} else {
		r.instant.StartedAt, err = readStartTime(transaction, "AccptncDtTm")
	}
	return cmp.Or(err, refuseTimeLimits(transaction, r.header))
}

func (r *pacsReader) finishInstantMessage() (*InstantMessage, error) {
	file, err := r.builder.finishFile()
	if err != nil {
		return nil, err
	}
	for _, date := range r.dates {
		file.Payments[0].Restriction = cmp.Or(file.Payments[0].Restriction, checkInstantDate(date[0], date[1], r.instant.StartedAt))
	}
	r.instant.File = *file
	return r.instant, CheckISOAmount(file.Total, r.builder.options.Currency)
}

func readStartTime(parent *xmlElement, name string) (time.Time, error) {
	query := &xmlQuery{}
	text := query.getText(parent, name)
	startedAt, hasZone, _ := parseISODateTime(text)
	if !hasZone {
		return startedAt, describeValue(name, text,
			errors.New("expected the time at which the payment started, with its UTC offset, such as 2026-03-10T09:00:00.250Z"))
	}
	return startedAt, query.err
}

func refuseTimeLimits(transaction, header *xmlElement) error {
	query := &xmlQuery{}
	if limit := cmp.Or(query.getElement(transaction, "SttlmTmReq"), query.getElement(header, "XpryDtTm")); limit != nil {
		return fmt.Errorf("element %s is not supported in an instant payment, whose time limit is fixed", limit.name)
	}
	return nil
}

// checkInstantDate allows for every time zone, and for a payment that starts just before midnight.
func checkInstantDate(name, date string, startedAt time.Time) error {
	const day = 24 * time.Hour
	first, last := startedAt.UTC().Add(-day).Format(time.DateOnly), startedAt.UTC().Add(day).Format(time.DateOnly)
	if date < first || date > last {
		return fmt.Errorf("%s=%s, expected %s to %s: an instant payment settles at once", name, date, first, last)
	}
	return nil
}
