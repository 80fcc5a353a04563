package paymentfile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/google/uuid"

	"puddlewick.example/puddlewick/protocol/ssz"
)

// Outboxes store the results of this file's functions, so any change to their input makes a
// file that was already paid conflict with itself, or pays it again.

// undigestedElements are compared by value elsewhere, or are timestamps that a channel adds in transit.
var undigestedElements = []string{"UETR", "IntrBkSttlmAmt", "IntrBkSttlmDt", "SttlmTmIndctn"}

// computeDigest hashes a transaction's business details. Neither the XML's formatting nor the
// message's own id affects it, so a transaction may be repeated in another message.
func computeDigest(transaction *xmlElement, settlementDate string) [16]byte {
	hash := ssz.HashBytes(appendCanonicalForm(append(make([]byte, 0, 2048), settlementDate...), transaction))
	return [16]byte(hash[:])
}

// appendCanonicalForm delimits with control characters, which XML cannot contain.
func appendCanonicalForm(output []byte, element *xmlElement) []byte {
	name := element.name
	if name == "BIC" { // Renamed after version 001.02.
		name = "BICFI"
	}
	for _, field := range [...]string{name, element.currency, element.text} {
		output = append(append(output, 0), field...)
	}
	for _, child := range element.children {
		if !slices.Contains(undigestedElements, child.name) {
			output = appendCanonicalForm(output, child)
		}
	}
	return append(output, 1)
}

// deriveUETR returns the UETR of a transaction that has none (docs/implementer/payment-encodings.md). sender is
// the message's identifier, not the account, so that another mapping cannot make a new payment of it. It sets details.dependsOnEncoding.
func deriveUETR(sender, date, messageID string, details *Details) (UETR, error) {
	if date == "" || messageID == "" || details.InstructionID+details.EndToEndID+details.TransactionID == "" {
		return UETR{}, errors.New("no UETR, expected one, or MsgId, IntrBkSttlmDt and a transaction id from which to derive it")
	}
	input := strings.Join([]string{"puddlewick/1/uetr", sender, date, messageID, details.InstructionID, details.EndToEndID, details.TransactionID}, "\x00")
	details.dependsOnEncoding = utf8.RuneCountInString(input) < len(input)
	// ISO 20022 accepts only the version bits of a random UUID.
	return UETR(uuid.NewHash(sha256.New(), uuid.Nil, []byte(input), 4)), nil
}

// errResavedIDs is the Payment.Restriction of a derived UETR whose ids may be UTF-8 although the declaration names another encoding, as
// after an editor has saved the file. They are still decoded as declared, because such a file may have been paid under that UETR.
var errResavedIDs = errors.New("the file has UTF-8 text, which is not the encoding that its XML declaration names and would change a derived UETR; " +
	"import the original file, or declare UTF-8")

// derivationElements have the free text from which a UETR is derived: the ids, and all that getSenderIdentifier reads.
var derivationElements = []string{"MsgId", "InstrId", "EndToEndId", "TxId", "BICFI", "BIC", "ClrSysMmbId", "IBAN"}

// utf8Detector receives the bytes of a document before their conversion, which character references and trimming have not changed.
type utf8Detector struct {
	hasUTF8Text bool // Some text of an id is valid UTF-8, and not ASCII.
	isInID      bool
	text        []byte // Since the last tag's start.
}

func (d *utf8Detector) Write(data []byte) (int, error) {
	for _, value := range data {
		if value != '<' {
			d.text = append(d.text, value)
			continue
		}
		if name, isEndTag := parseTagName(d.text); slices.Contains(derivationElements, string(name)) {
			d.isInID = !isEndTag
		}
		d.hasUTF8Text = d.hasUTF8Text || d.isInID && utf8.Valid(d.text) && utf8.RuneCount(d.text) < len(d.text)
		d.text = d.text[:0]
	}
	return len(data), nil
}

// parseTagName returns the local name of the tag whose "<" precedes text.
func parseTagName(text []byte) (name []byte, isEndTag bool) {
	name, isEndTag = bytes.CutPrefix(text, []byte("/"))
	name = name[:max(0, bytes.IndexAny(name, "> \t\r\n"))]
	return name[bytes.IndexByte(name, ':')+1:], isEndTag
}

// getSenderIdentifier returns the first identifier of the sender, whatever --parties and --mapping say.
func getSenderIdentifier(query *xmlQuery, transaction, header *xmlElement) string {
	if identifiers := getAgentIdentifiers(query, senderRole, transaction, header); len(identifiers) > 0 {
		return normalizeIdentifier(identifiers[0].value)
	}
	return normalizeIdentifier(query.getText(transaction, senderRole.account, "Id", "IBAN"))
}
