package paymentfile

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
)

// A proprietary header has no schema, so a report is recognized by a field's whole name or whole value.
var (
	getStatusNamePattern = compileLazyPattern(`(?i)^((msg|message|file|grp|tx|transaction|payment|processing|delivery)?[-_]?(status|sts|outcome|result)|` +
		`error|err|fault|reject(ed|ion)?|rjctn?)[-_]?(code|cd|reason|rsn|text|message)?$`)
	// getOrderStatusPattern matches the values of such a field that a payment order may have.
	getOrderStatusPattern = compileLazyPattern(`(?i)^(0*|false|no?|none|ok|new|created|ready|valid(ated)?|approved|authori[sz]ed|released|original|active|live|prod(uction)?)$`)
	getReportValuePattern = compileLazyPattern(`(?i)^(rjct|reject(ed|ion)|nac?k(ed)?|refused|declined|failed|returned|reversed|reversal|recalled|cancell?(ed|ation))$`)
	// getNegationPattern matches the values with which a field that is named like a report says that it is none.
	getNegationPattern = compileLazyPattern(`(?i)^(0+|false|no?|none)$`)
	// getStatusPartPattern matches the descendants and attributes of a status field that have its value.
	getStatusPartPattern = compileLazyPattern(`(?i)^(code|cd|prtry|value|reason|rsn|(reason|rsn)[-_]?(code|cd))$`)
)

const schemaInstanceNamespace = "http://www.w3.org/2001/XMLSchema-instance"

// statusField is an element or an attribute outside the message whose name announces an outcome.
type statusField struct {
	name          string
	hasOrderValue bool
	// hasReportName is set for a name such as Cancellation, whose own status may well be Approved.
	hasReportName bool
	// otherContent describes content that marks a report unless hasOrderValue is set, such as an error's text.
	otherContent string
}

// openEnvelopeField checks the attributes of a field outside the message. closeField must follow the field's content.
func (r *pacsReader) openEnvelopeField(name string, attributes []xml.Attr) (closeField func()) {
	parent, field := r.statusField, &statusField{name: name}
	isNil := slices.ContainsFunc(attributes, func(attribute xml.Attr) bool {
		return attribute.Name == xml.Name{Space: schemaInstanceNamespace, Local: "nil"} && !isFalse(attribute.Value)
	})
	if !isNil && getReportValuePattern().MatchString(name) { // An empty Rejected element is a flag.
		field.hasReportName, field.otherContent = true, "element "+name
	}
	if field.hasReportName || getStatusNamePattern().MatchString(name) {
		r.statusField = field
	}
	for _, attribute := range attributes {
		if attribute.Name.Space == schemaInstanceNamespace {
			typeName := strings.TrimSpace(attribute.Value[strings.LastIndex(attribute.Value, ":")+1:])
			if attribute.Name.Local == "type" && !isNil && getReportValuePattern().MatchString(typeName) {
				r.markReportField(fmt.Sprintf("%.80s/xsi:type=%q", name, typeName))
			}
		} else if !isNamespaceDeclaration(attribute) {
			closeAttribute := r.openEnvelopeField(attribute.Name.Local, nil)
			r.checkEnvelopeField(attribute.Name.Local, attribute.Value)
			closeAttribute()
			if name != relatedHeaderName {
				r.checkMarkerAttribute(attribute)
			}
		}
	}
	return func() {
		r.statusField = parent
		if field.hasOrderValue && parent != nil && !parent.hasReportName {
			parent.hasOrderValue = true
		}
		if !field.hasOrderValue && field.otherContent != "" {
			r.markReportField(field.otherContent)
		}
	}
}

func isNamespaceDeclaration(attribute xml.Attr) bool {
	return attribute.Name.Space == "xmlns" || attribute.Name.Local == "xmlns"
}

// checkEnvelopeContent checks the text and the descendants of an open field that was read as a tree.
func (r *pacsReader) checkEnvelopeContent(element *xmlElement) {
	if element.name == relatedHeaderName {
		return
	}
	for _, child := range element.children {
		closeField := r.openEnvelopeField(child.name, child.attributes)
		r.checkEnvelopeContent(child)
		closeField()
	}
	r.checkEnvelopeField(element.name, element.text)
}

// checkMessageAttributes applies the envelope's rules to the attributes of elements and their descendants,
// because the message's schema defines only Ccy. The content of SplmtryData has a schema of its own.
func (r *pacsReader) checkMessageAttributes(elements ...*xmlElement) {
	for _, element := range elements {
		if element.attributes != nil {
			r.openEnvelopeField(element.name, element.attributes)()
		}
		if element.name != "SplmtryData" {
			r.checkMessageAttributes(element.children...)
		}
	}
}

func (r *pacsReader) checkMarkerAttribute(attribute xml.Attr) {
	if check := getMarkerCheck(attribute.Name.Local); check != nil {
		r.finishValidation()
		if err := check(r, &xmlElement{name: attribute.Name.Local, text: strings.TrimSpace(attribute.Value)}); err != nil {
			r.markPossibleReport(err)
		}
	}
}

// checkEnvelopeField restricts the payments if the value of the innermost open field states an outcome.
func (r *pacsReader) checkEnvelopeField(name, value string) {
	value, status := strings.TrimSpace(value), r.statusField
	isReportValue := getReportValuePattern().MatchString(value)
	if value == "" || status == nil && !isReportValue {
		return
	}
	description := fmt.Sprintf("%.80s=%.80q", name, value)
	if status != nil && name != status.name {
		description = status.name + "/" + description
	}
	switch {
	case isReportValue:
		r.markReportField(description)
	case name != status.name && !getStatusPartPattern().MatchString(name):
		status.otherContent = cmp.Or(status.otherContent, description)
	case getOrderStatusPattern().MatchString(value):
		isNegated := (name == status.name || strings.EqualFold(name, "value")) && getNegationPattern().MatchString(value)
		status.hasOrderValue = status.hasOrderValue || !status.hasReportName || isNegated
	default:
		r.markReportField(description)
	}
}

func (r *pacsReader) markReportField(description string) {
	r.markPossibleReport(fmt.Errorf("%s in the envelope may mark a report; if the message is a payment order, import its Document alone", description))
}
