package paymentfile

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

// relatedHeaderName is the child of an application header that describes another message.
const relatedHeaderName = "Rltd"

var (
	// getMessageNamespacePattern captures the business area and the number of an ISO 20022 message, also in a scheme's namespace.
	getMessageNamespacePattern = compileLazyPattern(`:([a-z]{4})\.([0-9]{3})\.[0-9]{3}\.[0-9]{2}`)
	// getSchemeEnvelopePattern matches the elements that enclose a payment order in head.002, nvlp.001,
	// SWIFT's Alliance Access, Fedwire, FedNow, STEP2 and the Bundesbank's SEPA-Clearer.
	getSchemeEnvelopePattern = compileLazyPattern(`^(Xchg|BizMsgEnvlp|DataPDU|(FedwireFunds|FedNow)((Incoming|Outgoing)(Message)?|(Customer|(Financial)?Institution)CreditTransfer)|` +
		`SCT(Icf|Scf)BlkCredTrf|BBk(ICF|SCF)BlkCdtTrf)$`)
	// genericEnvelopes do not say what they carry, so they may have only headers beside the message.
	genericEnvelopes  = strings.Fields("Document Doc Envelope Body Pyld Payload RequestPayload BizData BizMsg BusMsg BusinessMessage Message CreditTransfer File")
	headerNamePattern = regexp.MustCompile(`(Hdr|Header)$|^(Signature|Sgntr|` + relatedHeaderName + `)$`)
	// ordinaryWordPattern matches words that only happen to start or end with "test".
	ordinaryWordPattern = regexp.MustCompile(`^test(ament|at|imon|if)|^(la|fas|grea|shor|con|pro|at)test$`)
	// otherMessageElements are parts of ISO 20022 messages, and the reports of SWIFT's Alliance Access, whose body is the original.
	otherMessageElements = strings.Fields("GrpHdr CdtTrfTxInf Assgnmt TransmissionReport DeliveryReport DeliveryNotification HistoryReport MessageStatus")
)

// isOtherMessage reports whether an element outside the payment message is more than an envelope.
func isOtherMessage(name xml.Name) bool {
	if slices.Contains(otherMessageElements, name.Local) {
		return true
	}
	match := getMessageNamespacePattern().FindStringSubmatch(name.Space)
	if match == nil {
		return false
	}
	area, number := match[1], match[2]
	isPayment := area == "pacs" && (number == "008" || number == "009")
	return !isPayment && area != "head" && area != "nvlp"
}

// readEnvelopeChildren restricts the payments if the element encloses the message and is not a known envelope of a payment order.
func (r *pacsReader) readEnvelopeChildren(name string) error {
	hasMessage, otherChild := false, ""
	var text []byte
	err := r.readChildren(&text, func(child xml.StartElement) error {
		earlierHeader, childName := r.header, child.Name.Local
		err := r.readEnvelope(child)
		if r.header != earlierHeader {
			hasMessage = true
		} else if getMarkerCheck(childName) == nil && !headerNamePattern.MatchString(childName) {
			otherChild = childName
		}
		return err
	})
	r.checkEnvelopeField(name, string(text))
	if err != nil || !hasMessage {
		return err
	}
	if slices.Contains(genericEnvelopes, name) {
		if otherChild == "" {
			return nil
		}
		name += "/" + otherChild
	} else if getSchemeEnvelopePattern().MatchString(name) {
		return nil
	}
	r.markPossibleReport(fmt.Errorf("element %.80s is not part of a known envelope and may mark a report, expected only pacs.008 or pacs.009; if the message is a payment order, import its Document alone", name))
	return nil
}

// markPossibleReport sets File.EnvelopeError.
func (r *pacsReader) markPossibleReport(cause error) {
	r.restrictEnvelope(cause)
	r.builder.file.EnvelopeError = cmp.Or(r.builder.file.EnvelopeError, cause)
}

// restrictEnvelope applies restriction, which may be nil, to every payment.
func (r *pacsReader) restrictEnvelope(restriction error) {
	r.finishValidation()
	r.envelopeRestriction = cmp.Or(r.envelopeRestriction, restriction)
}

// markerChecks apply anywhere outside the message, because each scheme names and nests its headers
// in its own way. PssblDplct needs no rule, because a UETR is paid once.
var markerChecks = map[string]func(*pacsReader, *xmlElement) error{
	"CpyDplct": refuseCopy, "CpyInd": checkCopyIndicator,
	"TstCode": checkTestCode, "TestCode": checkTestCode,
	"TstInd": checkTestIndicator, "TestInd": checkTestIndicator,
	"BizSvc":    checkBusinessService,
	"BizPrcgDt": (*pacsReader).readProcessingDate,
}

// getMarkerCheck ignores letter case, and returns nil if name is not a marker.
func getMarkerCheck(name string) func(*pacsReader, *xmlElement) error {
	for marker, check := range markerChecks {
		if strings.EqualFold(marker, name) {
			return check
		}
	}
	return nil
}

// readApplicationHeader checks a business application header (head.001).
func (r *pacsReader) readApplicationHeader(header *xmlElement) error {
	query := &xmlQuery{}
	r.builder.file.BusinessMessageID = query.getIdentifier(header, "BizMsgIdr")
	r.restrictEnvelope(checkApplicationHeaderChildren(header))
	return cmp.Or(r.checkMarkers(header), query.err)
}

// checkMarkers applies markerChecks to element and its descendants.
func (r *pacsReader) checkMarkers(element *xmlElement) (err error) {
	if check := getMarkerCheck(element.name); check != nil {
		err = check(r, element)
		visitNestedValues(element, func(value string) {
			err = cmp.Or(err, check(r, &xmlElement{name: element.name, text: value}))
		})
	}
	if element.name == relatedHeaderName {
		return nil
	}
	for _, child := range element.children {
		err = cmp.Or(err, r.checkMarkers(child))
	}
	return err
}

// visitNestedValues visits the non-empty values of the attributes and descendants of element.
func visitNestedValues(element *xmlElement, visit func(value string)) {
	for _, attribute := range element.attributes {
		value := strings.TrimSpace(attribute.Value)
		if value != "" && attribute.Name.Space != schemaInstanceNamespace && !isNamespaceDeclaration(attribute) {
			visit(value)
		}
	}
	for _, child := range element.children {
		if child.text != "" {
			visit(child.text)
		}
		visitNestedValues(child, visit)
	}
}

func refuseCopy(_ *pacsReader, element *xmlElement) error {
	return fmt.Errorf("%s=%.20q marks a message that is for information only, expected the original", element.name, element.text)
}

func checkCopyIndicator(r *pacsReader, element *xmlElement) error {
	if isFalse(element.text) {
		return nil
	}
	return refuseCopy(r, element)
}

func isFalse(text string) bool { return text == "false" || text == "0" }

// checkTestCode checks the element with which SEPA clearing houses' envelopes mark test files.
func checkTestCode(_ *pacsReader, element *xmlElement) error {
	if element.text != "P" {
		return fmt.Errorf("%s=%.20q marks a test file, expected P", element.name, element.text)
	}
	return nil
}

func checkTestIndicator(_ *pacsReader, element *xmlElement) error {
	if !isFalse(element.text) {
		return fmt.Errorf("%s=%.20q marks a test file, expected false", element.name, element.text)
	}
	return nil
}

func checkBusinessService(_ *pacsReader, element *xmlElement) error {
	return checkServiceName("BizSvc", element.text)
}

// checkServiceName refuses a free-form code with a word that marks an advice or a test.
func checkServiceName(name, text string) error {
	for word := range strings.FieldsFuncSeq(strings.ToLower(text), func(character rune) bool { return !unicode.IsLetter(character) }) {
		isTest := (strings.HasPrefix(word, "test") || strings.HasSuffix(word, "test")) && !ordinaryWordPattern.MatchString(word)
		if isTest || slices.Contains([]string{"adv", "advice", "tst", "uat"}, word) {
			return fmt.Errorf("%s=%.40q marks an advice or a test, expected a payment order", name, text)
		}
	}
	return nil
}

func (r *pacsReader) readProcessingDate(element *xmlElement) error {
	if element.text == "" {
		return nil
	}
	options := r.builder.options
	date, err := parseISODate(element.name, options.getLocalDate(element.text))
	if err == nil {
		r.envelopeRestriction = cmp.Or(r.envelopeRestriction, options.checkSettlementDate(element.name, date))
	}
	return err
}

// getLocalDate returns the date of an xs:dateTime in the bank's time zone. Midnight
// is how a plain date is written in that type, so it keeps its date in every zone.
func (o Options) getLocalDate(text string) string {
	if instant, isInstant := parseInstant(text); isInstant {
		return instant.In(o.Now.Location()).Format(time.DateOnly)
	}
	return text[:min(len(text), len(time.DateOnly))]
}
