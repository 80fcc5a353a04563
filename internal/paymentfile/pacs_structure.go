package paymentfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// An optional element that is misspelt or misplaced looks absent, which would select another UETR, account or time.
// The checks of this file return a Payment.Restriction: correcting a file that was already paid could pay it again.

// elementSchema lists the permitted children of an element. Without any, the element has only text.
// A child whose schema is nil is never read, so its content is not checked.
type elementSchema []childSchema

type childSchema struct {
	name   string
	schema elementSchema
}

var (
	textSchema        = elementSchema{}
	paymentIDSchema   = elementSchema{{"InstrId", textSchema}, {"EndToEndId", textSchema}, {"TxId", textSchema}, {"UETR", textSchema}, {"ClrSysRef", textSchema}}
	memberIDSchema    = elementSchema{{"ClrSysId", elementSchema{{"Cd", textSchema}, {"Prtry", textSchema}}}, {"MmbId", textSchema}}
	institutionSchema = elementSchema{{"BICFI", textSchema}, {"BIC", textSchema}, {"ClrSysMmbId", memberIDSchema}}.addChildren(nil, "LEI", "Nm", "PstlAdr", "Othr")
	// agentSchema also applies to Dbtr and Cdtr, which are institutions in pacs.009 and customers in pacs.008.
	agentSchema       = elementSchema{{"FinInstnId", institutionSchema}}.addChildren(nil, "BrnchId", "Nm", "PstlAdr", "Id", "CtryOfRes", "CtctDtls")
	accountSchema     = elementSchema{{"Id", elementSchema{{"IBAN", textSchema}, {"Othr", nil}}}}.addChildren(nil, "Tp", "Ccy", "Nm", "Prxy")
	timeRequestSchema = elementSchema{}.addChildren(textSchema, knownChildren["SttlmTmReq"]...)
)

func (s elementSchema) addChildren(schema elementSchema, names ...string) elementSchema {
	for _, name := range names {
		s = append(s, childSchema{name, schema})
	}
	return s
}

func (s elementSchema) describeContent() string {
	if len(s) == 0 {
		return "only text"
	}
	var names []string
	for _, child := range s {
		names = append(names, child.name)
	}
	return "only the elements " + strings.Join(names, ", ")
}

// checkElement accepts a nil element.
func (s elementSchema) checkElement(element *xmlElement) error {
	if s == nil || element == nil {
		return nil
	}
	if len(s) > 0 && element.text != "" {
		return fmt.Errorf("%s=%.80q, expected %s", element.name, element.text, s.describeContent())
	}
	for _, child := range element.children {
		index := slices.IndexFunc(s, func(known childSchema) bool { return known.name == child.name })
		if index < 0 {
			return fmt.Errorf("element %s/%.80s is unknown, expected %s", element.name, child.name, s.describeContent())
		}
		if err := s[index].schema.checkElement(child); err != nil {
			return err
		}
	}
	return nil
}

// checkStructure checks the elements from which a transaction's UETR, accounts and time limits are read.
func (o Options) checkStructure(query *xmlQuery, transaction, header *xmlElement) error {
	ids := query.getElement(transaction, "PmtId")
	restriction := cmp.Or(paymentIDSchema.checkElement(ids), timeRequestSchema.checkElement(query.getElement(transaction, "SttlmTmReq")))
	for _, role := range []partyRole{senderRole, recipientRole} {
		isUETRInput := role.name == senderRole.name && query.getElement(ids, "UETR") == nil
		if o.Parties != PartiesAccounts || isUETRInput {
			restriction = cmp.Or(restriction, agentSchema.checkElement(getAgent(query, role, transaction, header)))
		}
		if o.Parties != PartiesAgents {
			restriction = cmp.Or(restriction, accountSchema.checkElement(query.getElement(transaction, role.account)))
		}
	}
	return restriction
}
