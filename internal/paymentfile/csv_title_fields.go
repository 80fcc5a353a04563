package paymentfile

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	iso4217 "github.com/bojanz/currency"
)

var (
	// getRemarkPattern matches words in parentheses after a label or a value.
	getRemarkPattern = compileLazyPattern(`([\pL0-9]) *\([0-9 ]*\pL[^():=]*\)`)
	// getNextTextPattern captures the start of a further text in one cell: after a delimiter, or as a label after a value.
	getNextTextPattern = compileLazyPattern(`[` + csvDelimiters + `] *(\pL)|[:=] *[^ :=]+(?: [^ \pL]+| [A-Z]{3})* +(\pL[\pL ]*[:=])`)
	// getTitleValuePattern matches the separator between a label and its value in one text, or the start of a value that needs none.
	getTitleValuePattern = compileLazyPattern(`[:=` + csvDelimiters + `]| [-+(\p{Sc}]?[0-9]`)
	getWordPattern       = compileLazyPattern(`\pL+[` + csvDelimiters + `]?`)
	labelNoisePattern    = regexp.MustCompile(` in$|[^\pL]`)

	// These match a lowercase label without labelNoisePattern.
	getTotalLabelPattern = compileLazyPattern(`^(grand|batch|file|payments?|control|ctrl)?(totals?|sum|summe|amount)(amount|sum|value)?$|^gesamt(betrag|summe)$`)
	getCountLabelPattern = compileLazyPattern(
		`^(total)?((number|no|nb)of)?(payment|transaction|transfer|tx|row|record|item)(s|s?count)$|^(total)?count$|^anzahl$`)
	getStatusLabelPattern = compileLazyPattern(`^(batch|file|run|payment|approval)?(status|state)$|^((on)?hold|approved|cancell?ed)$`)
)

// These exceed the comma count of any amount, and the length of any known label.
const maxJoinCount, maxLabelLength = 10, 64

// labelKind is what a text above the header says about its value.
type labelKind int

const (
	labelNone labelKind = iota
	labelDescription
	labelTotal
	labelCount
	labelStatus
	labelCurrency
	labelDate
)

func classifyLabel(label string) labelKind {
	if len(label) < len("due") || len(label) > maxLabelLength {
		return labelNone
	}
	switch name := labelNoisePattern.ReplaceAllString(strings.ToLower(label), ""); {
	case name == "payments", name == "transfers", name == "transactions": // As in "Payments 2027".
		return labelNone
	case getTotalLabelPattern().MatchString(name):
		return labelTotal
	case getCountLabelPattern().MatchString(name):
		return labelCount
	case getStatusLabelPattern().MatchString(name):
		return labelStatus
	default:
		return map[columnKind]labelKind{columnDescriptive: labelDescription, columnCurrency: labelCurrency, columnDate: labelDate}[classifyColumn(name)]
	}
}

// titleField is a cell above the header, or one of several texts in it.
type titleField struct {
	lineIndex, cellIndex int
	kind                 labelKind
	// text is label and value together, without remarks and without currencyCodes.
	text, label, value string
	currencyCodes      []string
	// writtenTexts has the cells of label and value, with their remarks.
	writtenTexts []string
	// adjacentTexts has the currencies that end a total's label, or have their own cells beside it.
	adjacentTexts []string
	// joinedValue is the longest amount that value and the next cells form. canBeSplit is set if an unquoted comma may be part of the value.
	joinedValue string
	canBeSplit  bool
}

// titleLine is a line above the header.
type titleLine struct {
	compactText string // Without spaces.
	cells       []string
	fields      []titleField
}

func parseTitleLine(lineIndex int, text string, delimiter rune) titleLine {
	line := titleLine{compactText: removeSpaces(text)}
	if line.cells, _ = parseHeader(nil, text, delimiter); line.cells == nil { // Such as one line of a wrapped cell.
		line.cells = strings.Split(strings.ReplaceAll(text, `"`, ""), string(delimiter))
	}
	for cellIndex, cell := range line.cells {
		for cell = getRemarkPattern().ReplaceAllString(trimCell(cell), "$1"); cell != ""; {
			field, end := titleField{lineIndex: lineIndex, cellIndex: cellIndex}, len(cell)
			if match := getNextTextPattern().FindStringSubmatchIndex(cell); match != nil {
				end = max(match[2], match[4])
			}
			field.parseText(cell[:end])
			line.fields, cell = append(line.fields, field), cell[end:]
		}
	}
	return line
}

func removeSpaces(text string) string { return strings.Join(strings.Fields(text), "") }

// hasCommaAfterNumber reports whether the line has the number of value before an unquoted comma and a digit that may continue it.
// It reads the line as written, so the result depends neither on what follows that digit nor on how the line was parsed.
func (l titleLine) hasCommaAfterNumber(value string) bool {
	_, number, _ := splitAmount(value)
	return canContinueNumber(number) && slices.ContainsFunc(strings.Split(l.compactText, removeSpaces(number)+",")[1:], startsWithDigit)
}

func (f *titleField) parseText(text string) {
	text = getWordPattern().ReplaceAllStringFunc(text, func(word string) string {
		if code := strings.TrimRight(word, csvDelimiters); iso4217.IsValid(code) {
			f.currencyCodes, word = append(f.currencyCodes, code), " "
		}
		return word
	})
	f.text = trimCell(strings.TrimSuffix(strings.TrimRight(text, " "+csvDelimiters), " -"))
	f.label = f.text
	if match := getTitleValuePattern().FindStringIndex(f.text); match != nil {
		f.label, f.value = trimCell(f.text[:match[0]]), trimCell(f.text[match[0]+1:])
	}
	f.kind = classifyLabel(f.label)
	for index, character := range f.label {
		if index < maxLabelLength && character == ' ' && isCurrencyText(f.label[index+1:]) && classifyLabel(f.label[:index]) == labelTotal {
			f.kind, f.adjacentTexts = labelTotal, []string{f.label[index+1:]}
			break
		}
	}
}

// listTitleFields pairs each known label with the rest of its text, the next text, or if that is a label too, the cell below.
func listTitleFields(rows *table) (fields []titleField) {
	lines := make([]titleLine, rows.headerStartIndex+1)
	for index, text := range rows.titleLines[:rows.headerStartIndex] {
		lines[index] = parseTitleLine(index, text, rows.reader.Comma)
	}
	for lineIndex, line := range lines {
		for index, field := range line.fields {
			if field.kind == labelNone || field.kind == labelDescription {
				continue
			}
			below := lines[lineIndex+1].fields
			start, exists := findCell(below, field.cellIndex)
			source, following := field, line.fields[index+1:]
			if !exists || len(following) > 0 && !field.isRowOfLabels(following[0], below[start]) {
				source = field.takeValue(source, following)
			}
			switch {
			case !exists || field.hasValue():
			case field.kind == labelTotal:
				source = field.takeTotalBelow(source, line, lines[lineIndex+1], start)
			case len(following) > 0: // The next cell belongs to the next label.
				source = field.takeValue(source, below[start:start+1])
			default:
				source = field.takeValue(source, below[start:])
			}
			if field.kind == labelTotal && index == 1 && line.fields[0].isCurrency() { // A later cell may belong to the value before it.
				field.takeCurrency(line.fields[0])
			}
			field.writtenTexts = append(field.writtenTexts, line.cells[field.cellIndex], lines[source.lineIndex].cells[source.cellIndex])
			if field.kind == labelStatus && field.value == "" { // A word such as NOK is no currency here.
				field.value = strings.Join(field.currencyCodes, " ")
			}
			if field.joinedValue = field.value; rows.reader.Comma == ',' && (field.kind == labelTotal || field.kind == labelCount) {
				field.canBeSplit = lines[source.lineIndex].hasCommaAfterNumber(field.value)
				// Below a row of labels, only a surplus cell belongs to the value before it.
				if source.lineIndex == lineIndex || len(lines[lineIndex+1].cells) > len(line.cells) {
					field.joinCells(lines[source.lineIndex], source.cellIndex)
				}
			}
			if field.hasValue() {
				fields = append(fields, field)
			}
		}
	}
	return fields
}

// isRowOfLabels reports whether next is another label. An unknown word is one only if the cell below has the form of f's value.
func (f *titleField) isRowOfLabels(next, below titleField) bool {
	if next.kind != labelNone {
		return next.kind != f.kind
	}
	firstCharacter, _ := utf8.DecodeRuneInString(next.text)
	isWord := unicode.IsLetter(firstCharacter) && len(next.currencyCodes) == 0 &&
		!isAmountAffix(strings.ToUpper(next.text)) && !isCurrencyText(next.text) && !getCurrencyNamePattern().MatchString(next.text)
	if f.kind == labelCurrency {
		isNumericCode := len(below.text) == len("978") && isInteger(below.text)
		return isWord && (isCurrencyText(strings.ToUpper(below.text)) || isNumericCode || len(below.currencyCodes) > 0)
	}
	prefix, number, _ := splitAmount(below.text)
	return isWord && f.kind != labelStatus && number != "" && (isCurrencyText(prefix) || trimCurrency(prefix) == "") // A status may be any word.
}

func (f *titleField) hasValue() bool {
	return f.value != "" || f.kind == labelCurrency && len(f.currencyCodes) > 0
}

// takeValue completes a label from the next texts, and returns the one that has its value, which is initially source.
func (f *titleField) takeValue(source titleField, texts []titleField) titleField {
	for _, next := range texts {
		// A number after a total may be its rest, as in 12,50,USD.
		isPartOfTotal := f.kind == labelTotal && (next.isCurrency() || f.hasValue() && hasNumberSyntax(next.text) && next.currencyCodes == nil)
		if !isPartOfTotal && (f.hasValue() || next.kind != labelNone && f.kind != labelStatus) { // A status may be any word.
			break
		}
		if isPartOfTotal {
			f.takeCurrency(next)
		} else {
			f.currencyCodes, f.value, source = append(f.currencyCodes, next.currencyCodes...), next.text, next
		}
	}
	return source
}

func (f *titleField) takeCurrency(other titleField) {
	f.currencyCodes, f.adjacentTexts = append(f.currencyCodes, other.currencyCodes...), append(f.adjacentTexts, other.text)
}

// takeTotalBelow is takeValue for a total in values, the line below labels. values.fields[start] is under f.
func (f *titleField) takeTotalBelow(source titleField, labels, values titleLine, start int) titleField {
	below, surplusCount := values.fields, max(len(values.cells)-len(labels.cells), 0)
	// A cell beside the total is part of it, unless it is under a label that is checked.
	isFree := func(index int) bool {
		labelIndex, hasLabel := findCell(labels.fields, below[index].cellIndex)
		return !hasLabel || labels.fields[labelIndex].kind <= labelDescription
	}
	end := start + 1
	for end < min(len(below), start+maxJoinCount) && (isFree(end) || end-start > 1 && end-start <= surplusCount+1) { // An unquoted comma shifts cells.
		end++
	}
	texts := below[start:end]
	if index := slices.IndexFunc(texts, func(text titleField) bool { return !text.isCurrency() }); index < 0 || !containsDigit(texts[index].text) {
		return source
	}
	if start > 0 && isFree(start-1) && below[start-1].isCurrency() {
		f.takeCurrency(below[start-1])
	}
	return f.takeValue(source, texts)
}

// findCell returns the index of the first of a line's fields that is in the cell at cellIndex.
func findCell(fields []titleField, cellIndex int) (index int, exists bool) {
	return slices.BinarySearchFunc(fields, cellIndex, func(field titleField, cellIndex int) int { return field.cellIndex - cellIndex })
}

// joinCells takes the cell that ends with the value.
func (f *titleField) joinCells(line titleLine, cellIndex int) {
	value, cells := f.value, line.cells[cellIndex:]
	for index := 1; index < min(len(cells), maxJoinCount) && containsDigit(value); index++ {
		cell := trimCell(cells[index])
		if !startsWithDigit(cell) || !strings.Contains(line.compactText, removeSpaces(cells[index-1]+","+cells[index])) {
			break // A quote is between them.
		}
		value += "," + cell
		if _, number, suffix := splitAmount(value); hasNumberSyntax(number) && isCurrencyText(suffix) {
			f.joinedValue = value
		}
	}
}
