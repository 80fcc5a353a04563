package paymentfile

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	schemaInstanceNamespace = "http://www.w3.org/2001/XMLSchema-instance"
	// maxReportedNameCount unknown names are listed in File.EnvelopeError.
	maxReportedNameCount = 50
)

var (
	// getMessageNamespacePattern captures the business area and the number of an ISO 20022 message, also in a scheme's namespace.
	getMessageNamespacePattern = compileLazyPattern(`:([a-z]{4})\.([0-9]{3})\.[0-9]{3}\.[0-9]{2}`)
	// otherMessageElements are parts of ISO 20022 messages, and the reports of SWIFT's Alliance Access, whose body is the original.
	otherMessageElements = strings.Fields("GrpHdr CdtTrfTxInf Assgnmt TransmissionReport DeliveryReport DeliveryNotification HistoryReport MessageStatus")
)

// unknownEnvelope is File.EnvelopeError: the elements and attributes that neither a standard nor --envelope-element describes.
type unknownEnvelope struct {
	firstValue string // The first of them that has a value, as name="value".
	names      []string
}

func (e *unknownEnvelope) Error() string {
	return fmt.Sprintf("%s is not part of a known envelope and may mark a report, expected only pacs.008 or pacs.009; if the message is a payment order, "+
		"import its Document alone, or pass --envelope-element %s (NAME=VALUE accepts only that value)",
		cmp.Or(e.firstValue, e.names[0]), strings.Join(e.names, " --envelope-element "))
}

// isOtherMessage reports whether an element outside the payment message is more than an envelope.
func (r *pacsReader) isOtherMessage(name xml.Name) bool {
	if slices.Contains(otherMessageElements, name.Local) {
		return true
	}
	if r.checkedNamespaces[name.Space] {
		return false
	}
	r.checkedNamespaces[name.Space] = true // Another message's ends the reading.
	match := getMessageNamespacePattern().FindStringSubmatch(name.Space)
	if match == nil {
		return false
	}
	area, number := match[1], match[2]
	isPayment := area == "pacs" && (number == "008" || number == "009")
	return !isPayment && area != "head" && area != "nvlp"
}

// readEnvelope consumes an element outside the message, or the message.
func (r *pacsReader) readEnvelope(start xml.StartElement, parent *envelopeSchema) error {
	name := start.Name.Local
	if slices.Contains([]string{"FIToFICstmrCdtTrf", "FICdtTrf", "FinInstnCdtTrf"}, name) { // The last is pacs.009.001.02.
		return r.readMessage(start, parent)
	}
	if r.isOtherMessage(start.Name) {
		// Another message in the same envelope, such as a cancellation, must not be dropped.
		return fmt.Errorf("element %.80s with namespace=%.80q is outside FIToFICstmrCdtTrf and FICdtTrf, expected only pacs.008 or pacs.009", name, start.Name.Space)
	}
	schema := parent.findChild(start.Name)
	if schema != nil && schema.isOpaque {
		r.elementCount = 0 // Unlike readElement, this keeps remainingBytes: the enclosing elements' text is still in memory.
		_, err := r.readSubtree(start)
		return err
	}
	r.checkAttributes(name, start.Attr, false)
	line := r.getLine()
	var text []byte
	err := r.readChildren(&text, func(child xml.StartElement) error {
		return r.readEnvelope(child, cmp.Or(schema, getRootSchema())) // An element that the option names is a container.
	})
	if err != nil {
		return err
	}
	r.finishValidation()
	r.builder.errors.addError(line, r.checkEnvelopeValue(name, strings.TrimSpace(string(text)), schema))
	return nil
}

func (r *pacsReader) readMessage(start xml.StartElement, parent *envelopeSchema) error {
	if r.header != nil {
		return errors.New("a second message, expected one in each file")
	}
	if !parent.isContainer {
		return fmt.Errorf("element %s is inside a header, expected only pacs.008 or pacs.009 in a Document", start.Name.Local)
	}
	r.checkAttributes(start.Name.Local, start.Attr, true)
	return r.readChildren(nil, r.readMessagePart)
}

// findChild returns nil for an unknown element.
func (s *envelopeSchema) findChild(name xml.Name) *envelopeSchema {
	child := s.children[name.Local]
	if child == nil && s.isContainer {
		child = getRootSchema().children[name.Local]
	}
	if child != nil && child.isGeneric && !standardNamespacePattern.MatchString(name.Space) {
		return nil
	}
	return child
}

// checkEnvelopeValue checks the text of an element, whose schema is nil if it is unknown. No option overrides the error.
func (r *pacsReader) checkEnvelopeValue(name, value string, schema *envelopeSchema) error {
	r.builder.file.EnvelopeError = cmp.Or(r.builder.file.EnvelopeError, checkNetworkService(name, value))
	if check := getMarkerCheck(name); check != nil {
		return check(r, &xmlElement{name: name, text: value})
	}
	if schema == nil || value != "" && (schema.valuePattern == nil || !schema.valuePattern.MatchString(value)) {
		r.requireNamedElement(name, value)
	}
	if name == "BizMsgIdr" && schema != nil {
		r.builder.file.BusinessMessageID = value
		return checkLength(name, value, maxIdentifierLength)
	}
	return nil
}

// checkAttributes treats each attribute as an unknown element, except those that only serve XML itself.
func (r *pacsReader) checkAttributes(elementName string, attributes []xml.Attr, isInMessage bool) {
	for _, attribute := range attributes {
		name, value := attribute.Name.Local, strings.TrimSpace(attribute.Value)
		// In an envelope, xsi:type can rename an element: <Message xsi:type="Rejection">.
		isRenaming := name == "type" && !isInMessage && value[strings.LastIndex(value, ":")+1:] != elementName
		switch {
		case attribute.Name.Space == "xmlns", name == "xmlns", isInMessage && name == "Ccy":
		case attribute.Name.Space == schemaInstanceNamespace && !isRenaming:
		default:
			r.finishValidation()
			if err := r.checkEnvelopeValue(name, value, nil); err != nil {
				r.builder.file.EnvelopeError = cmp.Or(r.builder.file.EnvelopeError, err)
			}
		}
	}
}

// checkMessageAttributes checks elements and their descendants, because the message's
// schema defines only Ccy. The content of SplmtryData has a schema of its own.
func (r *pacsReader) checkMessageAttributes(elements ...*xmlElement) {
	for _, element := range elements {
		r.checkAttributes(element.name, element.attributes, true)
		if element.name != "SplmtryData" {
			r.checkMessageAttributes(element.children...)
		}
	}
}

// requireNamedElement restricts every payment unless --envelope-element has name, or name=value.
func (r *pacsReader) requireNamedElement(name, value string) {
	named := r.builder.options.EnvelopeElements
	if r.builder.options.IsReceived || slices.Contains(named, name) || slices.Contains(named, name+"="+value) {
		return
	}
	unknown, name := &r.unknownEnvelope, fmt.Sprintf("%.80s", name)
	if unknown.firstValue == "" && value != "" {
		unknown.firstValue = fmt.Sprintf("%s=%.80q", name, value)
	}
	if len(unknown.names) < maxReportedNameCount && !slices.Contains(unknown.names, name) {
		unknown.names = append(unknown.names, name)
	}
}
