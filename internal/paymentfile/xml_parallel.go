package paymentfile

import (
	"bytes"
	"encoding/xml"
	"slices"
	"sync"
)

// Up to lookaheadBytes of transactions are decoded concurrently, in fragments of at least minFragmentBytes.
const (
	lookaheadBytes   = 512 << 10
	minFragmentBytes = 16 << 10
)

var getTransactionEndPattern = compileLazyPattern(`</([\w.-]+:)?CdtTrfTxInf>`)

// xmlFragment is a part of the input that probably consists of whole transactions.
type xmlFragment struct {
	text []byte
	// transactions is nil if text has anything else, or an error.
	transactions []*xmlElement
}

// readFollowingTransactions consumes some of the CdtTrfTxInf elements that follow the element just read.
//
// The fragments' boundaries are guesses, which the decoder checks: if a fragment that starts between two elements
// is well-formed, it also ends between two. From the first one that is not, s.decoder reads the input and reports any error.
func (s *xmlScanner) readFollowingTransactions() (transactions []*xmlElement) {
	if s.isSequential {
		return nil
	}
	s.input.remainingBytes = maxElementBytes  // The lookahead is not part of the previous element.
	text, _ := s.buffer.Peek(s.buffer.Size()) // The input repeats its error for s.decoder.
	if s.namespaceByPrefix == nil {
		s.namespaceByPrefix = map[string]string{}
		for _, declaration := range s.declarations {
			s.namespaceByPrefix[declaration.Name.Local] = declaration.Value
		}
	}
	var fragments []*xmlFragment
	var decoders sync.WaitGroup
	lineOffset := s.getLine() - 1
	for len(text) > minFragmentBytes {
		match := getTransactionEndPattern().FindIndex(text[minFragmentBytes:])
		if match == nil {
			break
		}
		fragment := &xmlFragment{text: text[:minFragmentBytes+match[1]]}
		scanner := &xmlScanner{
			input: &boundedReader{}, decoder: xml.NewDecoder(bytes.NewReader(fragment.text)), depth: s.depth, lineOffset: lineOffset,
			namespaceByPrefix: s.namespaceByPrefix,
		}
		decoders.Go(func() { fragment.transactions = scanner.readOnlyTransactions() })
		fragments, text = append(fragments, fragment), text[len(fragment.text):]
		lineOffset += fragment.countLines()
	}
	decoders.Wait()
	s.isSequential = len(fragments) == 0
	for _, fragment := range fragments {
		if fragment.transactions == nil {
			s.isSequential = true // Guessing again after each transaction could decode the input hundreds of times.
			break
		}
		transactions = append(transactions, fragment.transactions...)
		s.lineOffset += fragment.countLines()
		s.byteOffset += int64(len(fragment.text))
		_, _ = s.buffer.Discard(len(fragment.text)) // It is buffered.
	}
	return transactions
}

func (f *xmlFragment) countLines() int { return bytes.Count(f.text, []byte("\n")) }

func (s *xmlScanner) readOnlyTransactions() (transactions []*xmlElement) {
	err := s.readChildren(nil, func(start xml.StartElement) error {
		element, err := s.readElement(start)
		transactions = append(transactions, element)
		return err
	})
	if err != nil || slices.ContainsFunc(transactions, func(element *xmlElement) bool { return element.name != "CdtTrfTxInf" }) {
		return nil
	}
	return transactions
}
