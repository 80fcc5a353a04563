package paymentfile

import (
	"cmp"
	"fmt"
	"strings"
)

// Parties is the value of --parties: which elements of a pacs transaction
// identify the accounts on the network.
type Parties string

// The values of Parties.
const (
	PartiesUnspecified Parties = ""         // Both; those in the mapping must agree.
	PartiesAgents      Parties = "agents"   // The banks that settle with each other.
	PartiesAccounts    Parties = "accounts" // The IBANs of DbtrAcct and CdtrAcct.
	// PartiesNone leaves both accounts 0, for a caller that knows them. It is no value of the flag.
	PartiesNone Parties = "none"
)

// partyRole names the elements that identify one side of a transfer.
type partyRole struct {
	name    string
	agents  []string // In order of precedence. The first may also be in the group header.
	account string
}

var (
	senderRole    = partyRole{"sender", []string{"InstgAgt", "DbtrAgt", "Dbtr"}, "DbtrAcct"}
	recipientRole = partyRole{"recipient", []string{"InstdAgt", "IntrmyAgt1", "CdtrAgt", "Cdtr"}, "CdtrAcct"}
)

type partyIdentifier struct{ element, value string }

func (p partyIdentifier) String() string { return fmt.Sprintf("%s=%.80q", p.element, p.value) }

// resolveParty returns the one account to which the role's identifiers map.
func resolveParty(query *xmlQuery, role partyRole, transaction, header *xmlElement, options Options) (uint64, error) {
	if options.Parties == PartiesNone {
		return 0, nil
	}
	var identifiers []partyIdentifier
	if options.Parties != PartiesAccounts {
		identifiers = getAgentIdentifiers(query, role, transaction, header)
	}
	if iban := query.getText(transaction, role.account, "Id", "IBAN"); iban != "" && options.Parties != PartiesAgents {
		identifiers = append(identifiers, partyIdentifier{role.account, iban})
	}
	if len(identifiers) == 0 {
		return 0, fmt.Errorf("%s has no identifier, expected a BIC or clearing member id in the first of %s (--parties agents) or an IBAN in %s (--parties accounts)",
			role.name, strings.Join(role.agents, ", "), role.account)
	}
	var resolved partyIdentifier
	var resolvedAccount uint64
	for _, identifier := range identifiers {
		account, exists := options.Mapping.GetAccount(identifier.value)
		if !exists {
			continue
		}
		if resolved.element != "" && account != resolvedAccount {
			resolution := "pass --parties agents or --parties accounts"
			if resolved.element == identifier.element {
				resolution = "correct the message or the --mapping file"
			}
			return 0, fmt.Errorf("%s is ambiguous: %s maps to account %d and %s to account %d; %s",
				role.name, resolved, resolvedAccount, identifier, account, resolution)
		}
		resolved, resolvedAccount = identifier, account
		query.mappingRestriction = cmp.Or(query.mappingRestriction, options.Mapping.checkIdentifier(identifier.value))
	}
	if resolved.element == "" {
		return 0, fmt.Errorf("%s %s is not in the --mapping file", role.name, identifiers)
	}
	return resolvedAccount, nil
}

// checkGroupAgent returns the Payment.Restriction of a transaction that names another agent than its group header does.
func checkGroupAgent(query *xmlQuery, role partyRole, transaction, header *xmlElement, options Options) error {
	name := role.agents[0]
	if options.Parties == PartiesAccounts || query.getElement(header, name) == nil || query.getElement(transaction, name) == nil {
		return nil
	}
	identifiers, groupIdentifiers := getAgentIdentifiers(query, role, transaction, nil), getAgentIdentifiers(query, role, nil, header)
	for _, identifier := range identifiers {
		account, isMapped := options.Mapping.GetAccount(identifier.value)
		for _, other := range groupIdentifiers {
			otherAccount, isOtherMapped := options.Mapping.GetAccount(other.value)
			if normalizeIdentifier(identifier.value) == normalizeIdentifier(other.value) || isMapped && isOtherMapped && account == otherAccount {
				return nil
			}
		}
	}
	return fmt.Errorf("%s is ambiguous: the transaction has %s and the group header %s, expected one %s", role.name, identifiers, groupIdentifiers, name)
}

// getAgent returns the first agent that is present, mapped or not:
// continuing to the next would pay a different bank than the message instructs.
func getAgent(query *xmlQuery, role partyRole, transaction, header *xmlElement) *xmlElement {
	agent := cmp.Or(query.getElement(transaction, role.agents[0]), query.getElement(header, role.agents[0]))
	for _, name := range role.agents[1:] {
		agent = cmp.Or(agent, query.getElement(transaction, name))
	}
	return agent
}

func getAgentIdentifiers(query *xmlQuery, role partyRole, transaction, header *xmlElement) []partyIdentifier {
	agent := getAgent(query, role, transaction, header)
	var identifiers []partyIdentifier
	// Version 001.02 has BIC, and later ones BICFI.
	if bic := cmp.Or(query.getText(agent, "FinInstnId", "BICFI"), query.getText(agent, "FinInstnId", "BIC")); bic != "" {
		identifiers = append(identifiers, partyIdentifier{agent.name, bic})
	}
	if member := query.getElement(agent, "FinInstnId", "ClrSysMmbId"); member != nil {
		system := cmp.Or(query.getText(member, "ClrSysId", "Cd"), query.getText(member, "ClrSysId", "Prtry"))
		identifiers = append(identifiers, partyIdentifier{agent.name, system + ":" + query.getText(member, "MmbId")})
	}
	return identifiers
}
