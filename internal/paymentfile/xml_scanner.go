package paymentfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
)

// maxElementCount bounds the tree of one transaction, which usually has fewer than 200 elements.
const maxElementCount = 100_000

// maxElementBytes bounds one transaction, and any text outside the transactions, which the decoder buffers whole.
const maxElementBytes = 16 << 20

// maxNamespaceBytes bounds a text that is declared once, and examined for many elements.
const maxNamespaceBytes = 256

// maxConversionCount bounds the declarations that each add a conversion of the remaining input. An envelope may repeat that of its message.
const maxConversionCount = 4

// xmlElement is the tree of a group header or of one transaction. Unlike
// xml.Unmarshal, in which the last occurrence wins, it preserves duplicates.
type xmlElement struct {
	name     string
	text     string
	currency string // The Ccy attribute.
	line     int
	children []*xmlElement
	// attributes is nil if the element has none but Ccy.
	attributes []xml.Attr
}

// xmlScanner walks a document and enforces its limits.
type xmlScanner struct {
	input        *boundedReader
	decoder      *xml.Decoder
	depth        int
	elementCount int

	// buffer is the input of decoder, which reads no further than its last tag.
	buffer *bufio.Reader
	// The lines and bytes before the current position that decoder has not seen.
	lineOffset int
	byteOffset int64
	// isSequential disables readFollowingTransactions.
	isSequential bool
	// detector is nil for UTF-8 and UTF-16.
	detector        *utf8Detector
	conversionCount int
	// declarations are the xmlns:prefix attributes of the open elements, and declarationCounts has their count outside each depth.
	declarations      []xml.Attr
	declarationCounts [MaxXMLDepth + 1]int
	// namespaceByPrefix has the declarations around the transactions, which the decoder of a fragment has not seen.
	namespaceByPrefix map[string]string
}

func newXMLScanner(text *bufio.Reader) *xmlScanner {
	input := &boundedReader{text, maxElementBytes, fmt.Errorf("size of one transaction or of the envelope exceeds the limit of %d bytes", maxElementBytes)}
	bufferBytes := lookaheadBytes
	if prefix, _ := text.Peek(text.Size()); len(prefix) < text.Size() {
		bufferBytes = len(prefix) // A gateway reads thousands of short messages at once.
	}
	s := &xmlScanner{input: input, buffer: bufio.NewReaderSize(input, bufferBytes)}
	s.decoder = xml.NewDecoder(s.buffer)
	s.decoder.CharsetReader = func(label string, input io.Reader) (io.Reader, error) {
		if strings.HasPrefix(strings.ToLower(label), "utf-16") {
			return input, nil // openText has decoded it.
		}
		if s.conversionCount++; s.conversionCount > maxConversionCount {
			return nil, fmt.Errorf("more than %d XML declarations name an encoding, expected one at the start", maxConversionCount)
		}
		s.isSequential = true // The conversion reads ahead.
		declared, err := htmlindex.Get(label)
		if err != nil {
			return nil, err
		}
		if s.elementCount == 0 { // A later declaration follows the message.
			s.detector = &utf8Detector{}
			input = io.TeeReader(input, s.detector)
		}
		return declared.NewDecoder().Reader(input), nil
	}
	return s
}

func (s *xmlScanner) getLine() int {
	line, _ := s.decoder.InputPos()
	return s.lineOffset + line
}

func (s *xmlScanner) getOffset() int64 { return s.byteOffset + s.decoder.InputOffset() }

// readChildren consumes the current element, or at depth 0 the input. It appends
// the character data to text unless that is nil. readChild must consume the child.
func (s *xmlScanner) readChildren(text *[]byte, readChild func(xml.StartElement) error) error {
	for {
		token, err := s.decoder.Token()
		if errors.Is(err, io.EOF) { // Token reports EOF inside an element as a syntax error.
			return nil
		}
		if syntaxError, ok := errors.AsType[*xml.SyntaxError](err); ok {
			syntaxError.Line += s.lineOffset
		}
		if err != nil {
			return err
		}
		switch token := token.(type) {
		case xml.StartElement:
			s.depth++
			if s.depth > MaxXMLDepth {
				return fmt.Errorf("nesting depth exceeds the limit of %d", MaxXMLDepth)
			}
			s.declarationCounts[s.depth] = len(s.declarations)
			if err := s.addDeclarations(token.Attr); err != nil {
				return err
			}
			if err := readChild(token); err != nil {
				return err
			}
		case xml.EndElement:
			s.declarations = s.declarations[:s.declarationCounts[s.depth]]
			s.depth--
			return nil
		case xml.CharData:
			if text != nil && (len(*text) > 0 || len(bytes.TrimSpace(token)) > 0) {
				*text = append(*text, token...)
			}
		case xml.Directive:
			return errors.New("a DOCTYPE declaration is not permitted in an ISO 20022 message")
		}
	}
}

// addDeclarations also resolves the prefixes that the decoder of a fragment has left in attributes.
func (s *xmlScanner) addDeclarations(attributes []xml.Attr) error {
	for index, attribute := range attributes {
		if (attribute.Name.Space == "xmlns" || attribute.Name.Local == "xmlns") && len(attribute.Value) > maxNamespaceBytes {
			return fmt.Errorf("namespace=%.80q exceeds the limit of %d bytes", attribute.Value, maxNamespaceBytes)
		}
		if attribute.Name.Space == "xmlns" {
			s.declarations = append(s.declarations, attribute)
		} else if namespace, exists := s.namespaceByPrefix[attribute.Name.Space]; exists {
			attributes[index].Name.Space = namespace
		}
	}
	return nil
}

// readElement consumes the element that start opens and returns its tree.
func (s *xmlScanner) readElement(start xml.StartElement) (*xmlElement, error) {
	s.elementCount, s.input.remainingBytes = 0, maxElementBytes
	return s.readSubtree(start)
}

func (s *xmlScanner) readSubtree(start xml.StartElement) (*xmlElement, error) {
	s.elementCount++
	if s.elementCount > maxElementCount {
		return nil, fmt.Errorf("element count of one transaction exceeds the limit of %d", maxElementCount)
	}
	element := &xmlElement{name: start.Name.Local, line: s.getLine()}
	for _, attribute := range start.Attr {
		if attribute.Name == (xml.Name{Local: "Ccy"}) {
			if element.currency != "" {
				return nil, errors.New("duplicate attribute Ccy, expected it once")
			}
			element.currency = attribute.Value
		} else {
			element.attributes = start.Attr
		}
	}
	var text []byte
	err := s.readChildren(&text, func(childStart xml.StartElement) error {
		child, err := s.readSubtree(childStart)
		element.children = append(element.children, child)
		return err
	})
	element.text = string(bytes.TrimSpace(text))
	return element, err
}

// xmlQuery looks up elements that may occur at most once, and records the first violation in err.
type xmlQuery struct {
	err error
	// mappingRestriction is the Payment.Restriction of the first identifier that resolveParty found in an ambiguous row.
	mappingRestriction error
}

// getElement returns nil if element is nil or the path is absent.
func (q *xmlQuery) getElement(element *xmlElement, path ...string) *xmlElement {
	if element == nil || len(path) == 0 {
		return element
	}
	var match *xmlElement
	for _, child := range element.children {
		if child.name != path[0] {
			continue
		}
		if match != nil && q.err == nil {
			q.err = fmt.Errorf("duplicate element %s on line %d, expected it once", child.name, child.line)
		}
		match = child
	}
	return q.getElement(match, path[1:]...)
}

func (q *xmlQuery) getText(element *xmlElement, path ...string) string {
	if match := q.getElement(element, path...); match != nil {
		return match.text
	}
	return ""
}

// getIdentifier is getText for a Max35Text. A longer one could not be echoed in the status report.
func (q *xmlQuery) getIdentifier(element *xmlElement, name string) string {
	text := q.getText(element, name)
	q.err = cmp.Or(q.err, checkLength(name, text, maxIdentifierLength))
	return text
}
