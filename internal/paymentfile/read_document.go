package paymentfile

import (
	"encoding/xml"
	"errors"
	"fmt"
	"slices"
)

// MessageType is the business area and number of an ISO 20022 message, such as "pacs.008".
type MessageType string

// The messages that move money.
const (
	TypePayment MessageType = "pacs.008"
	TypeReturn  MessageType = "pacs.004"
)

// rootByType names the only child of each message's Document.
var rootByType = map[MessageType]string{
	TypeReturn: "PmtRtr", "camt.056": "FIToFIPmtCxlReq", "camt.029": "RsltnOfInvstgtn", "pacs.028": "FIToFIPmtStsReq", "pacs.002": "FIToFIPmtStsRpt",
}

var getDocumentNamespacePattern = compileLazyPattern(`^` + isoNamespacePrefix + `(([a-z]{4}\.[0-9]{3})\.001\.[0-9]{2})$`)

// document is a message of rootByType.
type document struct {
	messageType   MessageType
	name          string      // With the version, such as "pacs.004.001.09".
	element, root *xmlElement // The Document and its child.
	scanner       *xmlScanner
}

// readDocument reads a bare Document of one of the types.
func readDocument(message string, types ...MessageType) (result document, err error) {
	text, err := openMessage(message)
	if err != nil {
		return result, err
	}
	scanner := newXMLScanner(text)
	err = scanner.readChildren(nil, func(start xml.StartElement) error {
		match := getDocumentNamespacePattern().FindStringSubmatch(start.Name.Space)
		if result.root != nil || start.Name.Local != "Document" || match == nil || !slices.Contains(types, MessageType(match[2])) {
			return fmt.Errorf("element=%.80q with namespace=%.80q, expected one Document of %s, without an envelope", start.Name.Local, start.Name.Space, types)
		}
		result.name, result.messageType = match[1], MessageType(match[2])
		element, err := scanner.readElement(start)
		if err != nil {
			return err
		}
		if expected := rootByType[result.messageType]; len(element.children) != 1 || element.children[0].name != expected {
			return fmt.Errorf("the Document of %s has other content, expected one %s", result.name, expected)
		}
		result.element, result.root, result.scanner = element, element.children[0], scanner
		return nil
	})
	if err == nil && result.root == nil {
		err = errors.New("the XML has no Document")
	}
	return result, err
}

// ReadMessageType checks that message is a well-formed recall, answer to a recall, status request or status report, within the limits.
func ReadMessageType(message string) (MessageType, error) {
	result, err := readDocument(message, "camt.056", "camt.029", "pacs.028", "pacs.002")
	return result.messageType, err
}
