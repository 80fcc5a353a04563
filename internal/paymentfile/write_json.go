package paymentfile

import (
	"encoding/json"
	"io"
	"time"
)

const statementJSONVersion = 1

type balanceJSON struct {
	Amount uint64    `json:"amount,string"`
	Slot   uint64    `json:"slot,string"`
	Time   time.Time `json:"time"`
}

type postingJSON struct {
	Type       EntryKind `json:"type"`
	UETR       string    `json:"uetr,omitempty"`
	Sender     *uint64   `json:"sender,string,omitempty"`
	Recipient  *uint64   `json:"recipient,string,omitempty"`
	IsCredit   bool      `json:"is_credit"`
	Amount     uint64    `json:"amount,string"`
	Balance    uint64    `json:"balance,string"`
	TransferID string    `json:"transfer_id,omitempty"`
	BlockSlot  uint64    `json:"block_slot,string"`
	Time       time.Time `json:"time"`
}

// WriteStatementJSON writes the postings of WriteStatementCSV as one object, with amounts in minor units.
func WriteStatementJSON(output io.Writer, currency Currency, statement Statement) error {
	postings, err := statement.computePostings(currency)
	if err != nil {
		return err
	}
	rows := make([]postingJSON, len(postings))
	for index, p := range postings {
		rows[index] = postingJSON{Type: p.Kind, IsCredit: p.isCredit, Amount: p.Amount,
			Balance: p.balance, TransferID: p.TransferID, BlockSlot: p.BlockSlot, Time: p.Time}
		if p.UETR != (UETR{}) {
			rows[index].UETR = p.UETR.String()
		}
		if p.Kind != EntryIssuance {
			rows[index].Sender = &p.Sender
		}
		if p.Kind != EntryRedemption {
			rows[index].Recipient = &p.Recipient
		}
	}
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(struct {
		FormatVersion int           `json:"format_version"`
		Account       uint64        `json:"account,string"`
		Currency      string        `json:"currency"`
		Opening       balanceJSON   `json:"opening"`
		Closing       balanceJSON   `json:"closing"`
		Postings      []postingJSON `json:"postings"`
	}{statementJSONVersion, statement.Account, currency.Code, balanceJSON(statement.Opening), balanceJSON(statement.Closing), rows})
}
