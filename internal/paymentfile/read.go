package paymentfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sync"
	"time"
)

// Input limits. A file is read as a stream, and only its payments stay in memory.
const (
	MaxFileBytes = 1 << 30   // 300,000 pacs.008 transactions with full postal addresses take about 900 MiB.
	MaxRowCount  = 1_000_000 // Payments in a payment file, or identifiers in a mapping.
	MaxLineBytes = 64 << 10  // One CSV row.
	MaxXMLDepth  = 64        // The schemas nest fewer than 20 levels.
)

// FormatCSV is File.Format for a CSV file.
const FormatCSV = "csv"

// Payment is one validated row or transaction.
type Payment struct {
	UETR      UETR
	Sender    uint64 // Account index. The caller checks that the account exists.
	Recipient uint64 // Account index.
	Amount    uint64 // Minor units, greater than zero.

	Line int // 1-based line in the file.
	// Restriction is why the payment must not be started now, such as another settlement date. It is
	// not an error of the file, because a payment that was made earlier still has a result to report.
	Restriction error
	// details is nil for CSV, which keeps a row at 72 bytes.
	details *Details
}

// Details are the fields that only a pacs transaction has.
type Details struct {
	InstructionID, EndToEndID, TransactionID, ClearingSystemReference string // The children of PmtId.
	// DeadlineMs is the earliest of RjctTm, TillTm, CLSTm and XpryDtTm in Unix milliseconds, or zero.
	DeadlineMs int64
	// Digest covers the business details, so that a reused UETR can be told from a repeated payment.
	Digest [16]byte
	// dependsOnEncoding is set if the UETR is derived from an id that is not ASCII.
	dependsOnEncoding bool
}

// GetDetails returns the zero value for a CSV row.
func (p Payment) GetDetails() Details {
	if p.details == nil {
		return Details{}
	}
	return *p.details
}

// File is a validated payment file. It has at least one payment, and no UETR twice.
type File struct {
	Format            string // FormatCSV or the message name, such as "pacs.008.001.08".
	MessageID         string // GrpHdr/MsgId; empty for CSV.
	CreationTime      string // GrpHdr/CreDtTm, as written.
	BusinessMessageID string // AppHdr/BizMsgIdr.
	Payments          []Payment
	PaymentCount      int    // The length of Payments, which a caller may free.
	Total             uint64 // Sum of the amounts, in minor units.
	// EnvelopeError, unless nil, is why the file may be a test, or a report that only quotes the message. It also restricts every payment.
	EnvelopeError error
}

// Options configures Read. Only Currency is required.
type Options struct {
	Currency         Currency
	Mapping          *Mapping         // --mapping
	DecimalSeparator DecimalSeparator // --decimal-separator
	Parties          Parties          // --parties
	AllowFutureDates bool             // --allow-future-dates
	AllowPastDates   bool             // --allow-past-dates
	IgnoredColumns   []string         // --ignore-column
	ClearingSystems  []string         // --clearing-system
	EnvelopeElements []string         // --envelope-element, each NAME or NAME=VALUE
	ExpectedTotal    *string          // --expected-total, in major units
	ExpectedCount    *uint64          // --expected-count
	// SettlementTimeZone is --settlement-time-zone. Without it, dates are in the zone of Now, and a time that depends on the zone is refused.
	SettlementTimeZone *time.Location
	Now                time.Time // Its date is the valid settlement date. The default is the local time.
	// GetFinalizedTime, unless nil, returns the time of the latest finalized block, or zero. Today is never before its day. It is called at most once.
	GetFinalizedTime func() time.Time
	// IsReceived is set for another bank's message, whose envelope and clearing system only that bank can judge.
	IsReceived bool
	// zoneError is why the local time is unknown. It restricts each payment that has a date or a time.
	zoneError error
}

func (o Options) validateOptions() error {
	if !slices.Contains([]DecimalSeparator{DecimalUnspecified, DecimalPoint, DecimalComma}, o.DecimalSeparator) {
		return fmt.Errorf("--decimal-separator=%q, expected point or comma", o.DecimalSeparator)
	}
	if !slices.Contains([]Parties{PartiesUnspecified, PartiesAgents, PartiesAccounts}, o.Parties) {
		return fmt.Errorf("--parties=%q, expected agents or accounts", o.Parties)
	}
	return cmp.Or(o.Currency.Validate(), o.CheckMappingCurrency())
}

// Read validates a whole CSV, pacs.008 or pacs.009 file; input that starts with
// "<" is XML. Errors in rows are returned together as ValidationErrors. A caller
// that pays must honour each payment's Restriction and DeadlineMs, as package paymentbatch does.
func Read(input io.Reader, options Options) (*File, error) {
	if err := options.validateOptions(); err != nil {
		return nil, err
	}
	text := openText(input, MaxFileBytes)
	prefix, err := text.Peek(text.Size())
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read file: %w", err)
	}
	builder := newFileBuilder(options)
	if bytes.HasPrefix(bytes.TrimSpace(prefix), []byte("<")) {
		err = (&pacsReader{xmlScanner: newXMLScanner(text), builder: builder, kind: creditTransferKind, checkDate: builder.options.checkSettlementDate}).readInput()
	} else {
		err = readPaymentCSV(text, builder)
	}
	if err != nil {
		return nil, err
	}
	return builder.finishFile()
}

// fileBuilder applies the checks that all input formats share.
type fileBuilder struct {
	options    Options
	file       File
	errors     ValidationErrors
	lineByUETR map[UETR]int
	// lastRestriction is shared by consecutive payments with the same one, such as all rows of an old file.
	lastRestriction error
}

func newFileBuilder(options Options) *fileBuilder {
	if options.SettlementTimeZone != nil {
		options.Now = cmp.Or(options.Now, time.Now()).In(options.SettlementTimeZone)
	} else if options.Now.IsZero() {
		zone, err := LoadLocalZone()
		options.Now, options.zoneError = time.Now().In(cmp.Or(zone, time.UTC)), err
	}
	if options.GetFinalizedTime != nil {
		options.GetFinalizedTime = sync.OnceValue(options.GetFinalizedTime)
	}
	return &fileBuilder{options: options, lineByUETR: map[UETR]int{}}
}

func (b *fileBuilder) finishFile() (*File, error) {
	if len(b.errors) > 0 {
		slices.SortStableFunc(b.errors, func(first, second LineError) int { return cmp.Compare(first.Line, second.Line) })
		return nil, b.errors
	}
	if len(b.file.Payments) == 0 {
		return nil, errors.New("the file has no payments, expected at least one")
	}
	if err := b.checkExpectedTotals(); err != nil {
		return nil, err
	}
	return new(b.file), nil // The copy does not retain lineByUETR.
}

// addPayment records the errors of the payment's fields or, if all are nil, the payment.
func (b *fileBuilder) addPayment(payment Payment, fieldErrors ...error) {
	errorCount := len(b.errors)
	for _, err := range fieldErrors {
		b.errors.addError(payment.Line, err)
	}
	if firstLine, exists := b.lineByUETR[payment.UETR]; exists {
		b.errors.addError(payment.Line, fmt.Errorf("duplicate uetr=%s, first used on line %d", payment.UETR, firstLine))
	} else if payment.UETR != (UETR{}) {
		b.lineByUETR[payment.UETR] = payment.Line
	}
	if len(b.errors) > errorCount {
		return
	}
	total, carry := bits.Add64(b.file.Total, payment.Amount, 0)
	switch {
	case payment.Amount == 0:
		b.errors.addError(payment.Line, errors.New("amount=0, expected a positive amount"))
	case carry != 0:
		b.errors.addError(payment.Line, fmt.Errorf("overflow: the sum of the amounts exceeds %s", FormatAmount(^uint64(0), b.options.Currency.Decimals)))
	case len(b.file.Payments) == MaxRowCount:
		b.errors.addError(payment.Line, errTooManyRows)
	default:
		if payment.Restriction != nil && b.lastRestriction != nil && payment.Restriction.Error() == b.lastRestriction.Error() {
			payment.Restriction = b.lastRestriction
		}
		b.lastRestriction = payment.Restriction
		b.file.Total = total
		b.file.PaymentCount++
		b.file.Payments = append(b.file.Payments, payment)
	}
}

var errTooManyRows = fmt.Errorf("row count exceeds the limit of %d", MaxRowCount)

// checkControlSum compares a declared total with the payments so far. After an
// error the sum is incomplete, so the comparison is omitted.
func (b *fileBuilder) checkControlSum(name string, declared uint64) error {
	if len(b.errors) > 0 || declared == b.file.Total {
		return nil
	}
	decimals := b.options.Currency.Decimals
	return fmt.Errorf("control sum %s=%s, expected the sum of the amounts, %s",
		name, FormatAmount(declared, decimals), FormatAmount(b.file.Total, decimals))
}

// checkExpectedTotals returns an error, not a restriction: a cut file whose rows are all paid must not be reported as done either.
func (b *fileBuilder) checkExpectedTotals() error {
	var countError, totalError error
	if count := b.options.ExpectedCount; count != nil && *count != uint64(b.file.PaymentCount) {
		countError = fmt.Errorf("--expected-count=%d, but the file's payment count is %d; import the complete file", *count, b.file.PaymentCount)
	}
	if text := b.options.ExpectedTotal; text != nil {
		decimals := b.options.Currency.Decimals
		total, err := parseDecimal(*text, decimals)
		if err == nil && total != b.file.Total {
			err = fmt.Errorf("the sum of the file's amounts is %s; import the complete file, with every cell in quotes", FormatAmount(b.file.Total, decimals))
		}
		totalError = describeValue("--expected-total", *text, err)
	}
	return errors.Join(countError, totalError)
}

func (b *fileBuilder) checkCurrency(code string) error {
	if code != b.options.Currency.Code {
		return fmt.Errorf("currency=%.20q, expected the network's currency %s", code, b.options.Currency.Code)
	}
	return nil
}
