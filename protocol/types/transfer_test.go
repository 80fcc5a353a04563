package types

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/ssz"
)

func TestTransferJSONHasPackedFieldsOnlyIfSet(t *testing.T) {
	for _, transfer := range []Transfer{{Sender: 1, Recipient: 2}, {Sender: 1, Recipient: 2, Writer: 3, CheckedHeight: 4}} {
		text, decoded := ssz.MarshalJSON(transfer), Transfer{Writer: 9, CheckedHeight: 9}
		if err := ssz.UnmarshalJSON(text, &decoded); err != nil || decoded != transfer {
			t.Errorf("JSON=%s decodes as %+v (error=%v), expected %+v", text, decoded, err, transfer)
		}
		hasWords := strings.HasSuffix(string(text), `"writer":"3","checked_height":"4"}`)
		if !strings.HasPrefix(string(text), `{"sender":"1","recipient":"2",`) || hasWords != (transfer.Writer > 0) {
			t.Errorf("JSON=%s, expected the accounts, and the writer and height of %+v unless they are 0", text, transfer)
		}
	}
}

func TestAccountOutOfRangeIsNotTruncated(t *testing.T) {
	transfer := Transfer{Sender: 1, Recipient: 1<<32 + 5, Writer: 7, CheckedHeight: 8}
	if sender, recipient := transfer.GetAccounts(NewSegmentPosition(1, 0, 1)); sender != 1 || recipient < MaxAccounts {
		t.Errorf("sender=%d and recipient=%d, expected 1 and an account that cannot exist", sender, recipient)
	}
}
