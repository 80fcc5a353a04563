package paymentfile

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"
)

// Limits of the ISO 20022 types Max35Text and ActiveOrHistoricCurrencyAndAmount.
const (
	maxIdentifierLength = 35
	maxTotalDigits      = 18
	maxFractionDigits   = 5
)

// MessageHeader identifies a pacs.002 or camt.053 message.
type MessageHeader struct {
	MessageID string // 1 to 35 characters.
	CreatedAt time.Time
}

// xmlWriter builds an ISO 20022 document in memory, so that an error produces no
// output. A path such as "Acct/Id" stands for nested elements.
type xmlWriter struct {
	buffer   bytes.Buffer
	currency Currency
	depth    int
	err      error // The first value that the schema cannot represent.
}

// writeDocument writes a message with a group header and the content of writeBody.
func writeDocument(output io.Writer, messageName, rootName string, header MessageHeader, currency Currency, writeBody func(*xmlWriter)) error {
	if header.MessageID == "" || header.CreatedAt.IsZero() {
		return errors.New("message header is incomplete, expected MessageID and CreatedAt")
	}
	w := &xmlWriter{currency: currency, depth: 1}
	w.buffer.WriteString(xml.Header + `<Document xmlns="` + isoNamespacePrefix + messageName + "\">\n")
	w.writeGroup(rootName, func() {
		w.writeGroup("GrpHdr", func() {
			w.writeIdentifier("MsgId", header.MessageID)
			w.writeText("CreDtTm", formatTime(header.CreatedAt))
		})
		writeBody(w)
	})
	w.buffer.WriteString("</Document>\n")
	if w.err != nil {
		return fmt.Errorf("write %s: %w", messageName, w.err)
	}
	_, err := w.buffer.WriteTo(output)
	return err
}

func (w *xmlWriter) setError(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *xmlWriter) writeIndentation() { w.buffer.WriteString(strings.Repeat("\t", w.depth)) }

// writeElement writes one line, or more if writeContent does. The attributes
// belong to the innermost element.
func (w *xmlWriter) writeElement(path, attributes string, writeContent func()) {
	w.writeIndentation()
	w.buffer.WriteString("<" + strings.ReplaceAll(path, "/", "><") + attributes + ">")
	writeContent()
	for path != "" {
		index := strings.LastIndexByte(path, '/')
		w.buffer.WriteString("</" + path[index+1:] + ">")
		path = path[:max(index, 0)]
	}
	w.buffer.WriteByte('\n')
}

func (w *xmlWriter) writeGroup(path string, writeChildren func()) {
	w.writeElement(path, "", func() {
		w.buffer.WriteByte('\n')
		w.depth++
		writeChildren()
		w.depth--
		w.writeIndentation()
	})
}

// writeText omits the element if text is empty.
func (w *xmlWriter) writeText(path, text string) {
	if text != "" {
		w.writeElement(path, "", func() { w.setError(xml.EscapeText(&w.buffer, []byte(text))) })
	}
}

// writeLimitedText refuses text that exceeds maxLength; truncation would corrupt a reference.
func (w *xmlWriter) writeLimitedText(path, text string, maxLength int) {
	if length := utf8.RuneCountInString(text); length > maxLength {
		w.setError(describeValue(path, text, fmt.Errorf("length=%d, expected at most %d", length, maxLength)))
	}
	w.writeText(path, text)
}

func (w *xmlWriter) writeIdentifier(path, text string) {
	w.writeLimitedText(path, text, maxIdentifierLength)
}

func (w *xmlWriter) writeAmount(path string, minorUnits uint64) {
	text := FormatAmount(minorUnits, w.currency.Decimals)
	integer, fraction, _ := strings.Cut(text, ".")
	fraction = strings.TrimRight(fraction, "0")
	if len(integer)+len(fraction) > maxTotalDigits || len(fraction) > maxFractionDigits {
		w.setError(fmt.Errorf("amount=%s, expected at most %d digits and %d decimals in ISO 20022; use CSV", text, maxTotalDigits, maxFractionDigits))
	}
	w.writeElement(path, ` Ccy="`+w.currency.Code+`"`, func() { w.buffer.WriteString(text) })
}

func (w *xmlWriter) writeAccount(name string, account uint64) {
	w.writeText(name+"/Id/Othr/Id", formatInteger(account))
}
