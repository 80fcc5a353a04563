// Package policy holds a bank's own limits on payments (docs/bank/freezing.md).
package policy

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"

	"go.yaml.in/yaml/v3"
)

// The ISO 20022 reasons of a Violation.
const (
	ReasonBlockedAccount   = "AC06"
	ReasonNotAllowedAmount = "AM02"
)

// Violation refuses a payment.
type Violation struct {
	Reason  string
	Message string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s (%s)", v.Message, v.Reason) }

// rules is immutable.
type rules struct {
	blockedSenders, blockedRecipients map[uint64]bool
	maxAmount                         *uint64 // In minor units.
}

func (r *rules) checkPayment(sender, recipient, amount uint64) error {
	switch {
	case r.blockedSenders[sender]:
		return &Violation{ReasonBlockedAccount, fmt.Sprintf("sender=%d is in blocked_senders of the policy", sender)}
	case r.blockedRecipients[recipient]:
		return &Violation{ReasonBlockedAccount, fmt.Sprintf("recipient=%d is in blocked_recipients of the policy", recipient)}
	case r.maxAmount != nil && amount > *r.maxAmount:
		return &Violation{ReasonNotAllowedAmount, fmt.Sprintf("amount=%d exceeds max_amount=%d of the policy, both in minor units", amount, *r.maxAmount)}
	}
	return nil
}

// parseRules refuses an empty file, which an editor leaves for a moment while it saves, and which would lift every block.
func parseRules(content []byte) (*rules, error) {
	var document, next yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	if err := decoder.Decode(&document); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if len(document.Content) == 0 || document.Content[0].Kind != yaml.MappingNode {
		return nil, errors.New("no keys, expected blocked_senders, blocked_recipients or max_amount; write \"blocked_senders: []\" for no limits")
	}
	if err := decoder.Decode(&next); !errors.Is(err, io.EOF) {
		return nil, errors.New("text follows the first YAML document, expected one document")
	}
	result, seenKeys := &rules{}, map[string]bool{}
	for pairs := document.Content[0].Content; len(pairs) > 0; pairs = pairs[2:] {
		key, value := pairs[0], pairs[1]
		var err error
		switch {
		case seenKeys[key.Value]:
			err = errors.New("the key is repeated, expected it once")
		case key.Value == "blocked_senders":
			result.blockedSenders, err = parseAccounts(value)
		case key.Value == "blocked_recipients":
			result.blockedRecipients, err = parseAccounts(value)
		case key.Value == "max_amount":
			result.maxAmount = new(uint64)
			*result.maxAmount, err = parseInteger(value, "an amount in minor units")
		default:
			err = errors.New("unknown key, expected blocked_senders, blocked_recipients or max_amount")
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: key=%.40q: %w", key.Line, key.Value, err)
		}
		seenKeys[key.Value] = true
	}
	return result, nil
}

func parseAccounts(list *yaml.Node) (map[uint64]bool, error) {
	if list.Kind != yaml.SequenceNode && list.Tag != "!!null" {
		return nil, fmt.Errorf("value=%.40q, expected a list of account indices such as [7, 12]", list.Value)
	}
	accounts := map[uint64]bool{}
	for _, item := range list.Content {
		account, err := parseInteger(item, "an account index")
		if err != nil {
			return nil, err
		}
		accounts[account] = true
	}
	return accounts, nil
}

// parseInteger is stricter than YAML, which reads 010 as 8 and 100.00 as 100.
func parseInteger(node *yaml.Node, meaning string) (uint64, error) {
	value, err := strconv.ParseUint(node.Value, 10, 64)
	if err != nil || node.Kind != yaml.ScalarNode || strconv.FormatUint(value, 10) != node.Value {
		return 0, fmt.Errorf("value=%.40q on line %d, expected %s, in digits only and without leading zeros", node.Value, node.Line, meaning)
	}
	return value, nil
}
