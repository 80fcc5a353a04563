package gatewayapi

import (
	"github.com/google/uuid"

	"puddlewick.example/puddlewick/protocol/types"
)

// The headers that repeat the result of an instant payment's pacs.002.
const (
	HeaderStatus     = "Puddlewick-Status"
	HeaderIsFinal    = "Puddlewick-Is-Final"
	HeaderReason     = "Puddlewick-Reason"
	HeaderTransferID = "Puddlewick-Transfer-Id"
)

// InboxItem is a message from Member to ToMember.
type InboxItem struct {
	ID       types.Root `json:"id"`
	Type     string     `json:"type"`
	Member   uint64     `json:"member,string"`
	ToMember uint64     `json:"to_member,string"`
	// Terms is nil unless the message is a payment or a return.
	*Terms
	Message string `json:"message"`
}

// Terms are those of the transfer that pays an InboxItem. Amount is in minor units.
type Terms struct {
	UETR       uuid.UUID `json:"uetr"`
	Sender     uint64    `json:"sender,string"`
	Recipient  uint64    `json:"recipient,string"`
	Amount     uint64    `json:"amount,string"`
	ExpirySlot uint64    `json:"expiry_slot,string"`
	// OriginalUETR and Number are set for a return.
	OriginalUETR uuid.UUID `json:"original_uetr,omitzero"`
	Number       uint64    `json:"number,string,omitzero"`
}

// The values of InboxDecision.Decision.
const (
	DecisionAccept = "accept"
	DecisionRefuse = "refuse"
)

// InboxDecision is a bank's answer to an InboxItem. A refusal has an ISO 20022 status reason code.
type InboxDecision struct {
	Decision string `json:"decision"`
	Reason   string `json:"reason,omitempty"`
}
