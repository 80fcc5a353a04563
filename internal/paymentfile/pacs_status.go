package paymentfile

import (
	"encoding/xml"
	"fmt"
	"strings"
)

// A proprietary header has no schema, so a report is recognized by a field's whole name or whole value.
var (
	getStatusNamePattern = compileLazyPattern(`(?i)^((msg|message|file|grp|tx|transaction|payment|processing|delivery)?[-_]?(status|sts|outcome|result)|` +
		`error|err|fault|reject(ed|ion)?|rjctn?)[-_]?(code|cd|reason|rsn|text|message)?$`)
	// getOrderStatusPattern matches the values of such a field that a payment order may have.
	getOrderStatusPattern = compileLazyPattern(`(?i)^(0*|false|no?|none|ok|new|created|ready|valid(ated)?|approved|authori[sz]ed|released|original|active|live|prod(uction)?)$`)
	getReportValuePattern = compileLazyPattern(`(?i)^(rjct|reject(ed|ion)|nac?k(ed)?|refused|declined|failed|returned|reversed|reversal|recalled|cancell?(ed|ation))$`)
)

// checkEnvelopeField restricts the payments if an element or an attribute outside the message states an outcome.
func (r *pacsReader) checkEnvelopeField(name, value string) {
	value = strings.TrimSpace(value)
	if value == "" {
		return
	}
	if getReportValuePattern().MatchString(value) || getStatusNamePattern().MatchString(name) && !getOrderStatusPattern().MatchString(value) {
		r.markPossibleReport(fmt.Errorf("%.80s=%.80q in the envelope may mark a report; if the message is a payment order, import its Document alone", name, value))
	}
}

func (r *pacsReader) checkEnvelopeAttributes(start xml.StartElement) {
	for _, attribute := range start.Attr {
		if attribute.Name.Space != "xmlns" && attribute.Name.Local != "xmlns" {
			r.checkEnvelopeField(attribute.Name.Local, attribute.Value)
		}
	}
}
