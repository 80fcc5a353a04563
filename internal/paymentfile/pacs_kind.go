package paymentfile

import (
	"cmp"
	"fmt"
	"strings"

	"puddlewick.example/puddlewick/sdk"
)

// messageKind has all that differs between the messages that move money. pacsReader applies every other check to each of them.
type messageKind struct {
	transactionName, amountName, totalName string
	// The known children of the message's root, other than the group header and the transactions, and those of the group header.
	otherParts, headerChildren []string
	// readIdentity sets the ids, the UETR and the accounts of payment, and returns their errors.
	readIdentity func(r *pacsReader, query *xmlQuery, transaction *xmlElement, date string, payment *Payment) []error
	// isOnlyRestricted makes a refusal of the content a Payment.Restriction, because release 0.4.0 may have paid such a message.
	isOnlyRestricted bool
}

var (
	creditTransferKind = messageKind{
		transactionName: "CdtTrfTxInf", amountName: "IntrBkSttlmAmt", totalName: "TtlIntrBkSttlmAmt", otherParts: []string{"SplmtryData"},
		headerChildren: strings.Fields("MsgId CreDtTm XpryDtTm BtchBookg NbOfTxs CtrlSum TtlIntrBkSttlmAmt IntrBkSttlmDt SttlmInf PmtTpInf InstgAgt InstdAgt"),
		readIdentity:   (*pacsReader).readTransferIdentity,
	}
	returnKind = messageKind{
		transactionName: "TxInf", amountName: "RtrdIntrBkSttlmAmt", totalName: "TtlRtrdIntrBkSttlmAmt", otherParts: []string{"OrgnlGrpInf", "SplmtryData"},
		headerChildren: strings.Fields(`MsgId CreDtTm Authstn BtchBookg NbOfTxs CtrlSum GrpRtr TtlRtrdIntrBkSttlmAmt IntrBkSttlmDt SttlmInf PmtTpInf
			InstgAgt InstdAgt`),
		readIdentity: (*pacsReader).readReturnIdentity, isOnlyRestricted: true,
	}
)

func (r *pacsReader) readTransferIdentity(query *xmlQuery, transaction *xmlElement, date string, payment *Payment) []error {
	ids, details := query.getElement(transaction, "PmtId"), payment.details
	details.InstructionID, details.EndToEndID = query.getIdentifier(ids, "InstrId"), query.getIdentifier(ids, "EndToEndId")
	details.TransactionID, details.ClearingSystemReference = query.getIdentifier(ids, "TxId"), query.getIdentifier(ids, "ClrSysRef")
	var uetrError, senderError, recipientError error
	if element := query.getElement(ids, "UETR"); element != nil {
		payment.UETR, uetrError = sdk.ParseUETR(element.text)
	} else {
		sender := getSenderIdentifier(query, transaction, r.header)
		payment.UETR, uetrError = deriveUETR(sender, cmp.Or(date, r.getCreationDate()), r.builder.file.MessageID, details)
	}
	payment.Sender, senderError = resolveParty(query, senderRole, transaction, r.header, r.builder.options)
	payment.Recipient, recipientError = resolveParty(query, recipientRole, transaction, r.header, r.builder.options)
	return []error{uetrError, senderError, recipientError}
}

// readReturnIdentity leaves the UETR and the accounts to the original payment, and records what the message says about that.
func (r *pacsReader) readReturnIdentity(query *xmlQuery, transaction *xmlElement, _ string, payment *Payment) []error {
	original, referenceQuery := &r.instant.Original, &xmlQuery{} // The latter's error is only a restriction.
	payment.details.EndToEndID, payment.details.TransactionID = query.getIdentifier(transaction, "OrgnlEndToEndId"), query.getIdentifier(transaction, "RtrId")
	var uetrError, groupError, amountError, senderError, recipientError error
	if element := query.getElement(transaction, "OrgnlUETR"); element != nil {
		original.UETR, uetrError = sdk.ParseUETR(element.text)
	}
	if isGroupReturn := query.getText(r.header, "GrpRtr"); isGroupReturn != "" && !isFalse(isGroupReturn) {
		groupError = fmt.Errorf("GrpRtr=%.20q, expected false: a return concerns one transaction", isGroupReturn)
	}
	element := cmp.Or(query.getElement(transaction, "OrgnlIntrBkSttlmAmt"), referenceQuery.getElement(transaction, "OrgnlTxRef", "IntrBkSttlmAmt"))
	if element != nil {
		if original.Amount, amountError = r.parseMoney(element.name, element); amountError == nil && original.Amount == 0 {
			amountError = fmt.Errorf("%s=0, expected a positive amount", element.name)
		}
	}
	original.Recipient, senderError = r.resolveReturnAgent(referenceQuery, transaction, senderRole,
		"RtrChain/DbtrAgt", "RtrChain/Dbtr/Agt", "OrgnlTxRef/CdtrAgt", "OrgnlTxRef/Cdtr/Agt")
	original.Sender, recipientError = r.resolveReturnAgent(referenceQuery, transaction, recipientRole,
		"RtrChain/IntrmyAgt1", "RtrChain/CdtrAgt", "RtrChain/Cdtr/Agt", "OrgnlTxRef/DbtrAgt", "OrgnlTxRef/Dbtr/Agt")
	return []error{uetrError, groupError, r.refuseContent(cmp.Or(amountError, senderError, recipientError, referenceQuery.err, referenceQuery.mappingRestriction))}
}

// resolveReturnAgent returns the account of the role's agent or, without one, of the first of paths that has an identifier. It is nil if none has.
func (r *pacsReader) resolveReturnAgent(query *xmlQuery, transaction *xmlElement, role partyRole, paths ...string) (*uint64, error) {
	options, parent, header := r.builder.options, transaction, r.header
	isNamed := getAgent(query, role, parent, header) != nil
	for index := 0; index < len(paths) && !isNamed; index++ {
		names := strings.Split(paths[index], "/")
		parent, header, role.agents = query.getElement(transaction, names[:len(names)-1]...), nil, names[len(names)-1:]
		isNamed = len(getAgentIdentifiers(query, role, parent, header)) > 0
	}
	if !isNamed || options.Parties == PartiesNone {
		return nil, nil
	}
	options.Parties = PartiesAgents
	account, err := resolveParty(query, role, parent, header, options)
	return &account, err
}
