package paymentfile

import (
	"cmp"
	"slices"
	"strings"

	iso4217 "github.com/bojanz/currency"
)

const currencyNames = `\b(?:euro|dollar|pound|sterling|franc|franken|yen|yuan|renminbi|rupee|peso|kron(?:a|e|er|or)|z[lł]oty|forint|koruna|lira|r(?:o?u)ble)s?`

var (
	// getCurrencyNamePattern matches a currency's symbol, or the name of a common one.
	getCurrencyNamePattern = compileLazyPattern(`(?i)\p{Sc}|` + currencyNames + `\b`)
	// getCurrencyTextPattern matches "Swiss franc", but not "Sterling Bank".
	getCurrencyTextPattern = compileLazyPattern(`(?i)^[-\pL (.]*` + currencyNames + `\)?$`)
	// getTokenPattern matches a word, or a symbol. "US$" and "US Dollar" are one token each.
	getTokenPattern = compileLazyPattern(`(?i:u\.?s\.?[- ]?dollars?\b)|[A-Z]{0,2}\p{Sc}|\pL+`)
	// getCurrencyRestPattern matches what may accompany a currency: punctuation, and a country as in "$ (US)".
	getCurrencyRestPattern = compileLazyPattern(`^[^\pL0-9]*([A-Z]{1,2}[^\pL0-9]*)?$`)
	getParenthesesPattern  = compileLazyPattern(`\([^()]*\)`)

	// codesByAlias has the tokens, in upper case and with only their letters, that are neither codes nor ambiguous names.
	codesByAlias = map[string][]string{
		"KR": {"DKK", "ISK", "NOK", "SEK"}, "ZŁ": {"PLN"}, "FR": {"CHF"}, "SFR": {"CHF"}, "USDOLLAR": {"USD"}, "USDOLLARS": {"USD"},
	}
	aliasNoiseReplacer = strings.NewReplacer(".", "", "-", "", " ", "")
	// ordinaryWords spell a code or an alias, but are more often a name or a word.
	ordinaryWords = []string{"all", "All", "Bob", "Ron", "Top", "FR", "KR"}
)

func findAliasCodes(token string) []string {
	return codesByAlias[strings.ToUpper(aliasNoiseReplacer.Replace(token))]
}

// splitCurrencies returns the codes in any letter case, the symbols and the names in text, and text without them and without "in".
func splitCurrencies(text string) (currencies []string, rest string) {
	rest = getTokenPattern().ReplaceAllStringFunc(text, func(token string) string {
		isCurrency := iso4217.IsValid(strings.ToUpper(token)) || findAliasCodes(token) != nil || getCurrencyNamePattern().MatchString(token)
		if isCurrency && !slices.Contains(ordinaryWords, token) {
			currencies = append(currencies, token)
		} else if !strings.EqualFold(token, "in") {
			return token
		}
		return ""
	})
	return currencies, rest
}

// isCurrencyText reports whether all of text is a currency. It also accepts a sign and the empty text, which remains of a field with only a code.
func isCurrencyText(text string) bool {
	if len(text) > maxLabelLength {
		return false
	}
	currencies, rest := splitCurrencies(text)
	return isAmountAffix(text) || getCurrencyTextPattern().MatchString(text) || len(currencies) > 0 && getCurrencyRestPattern().MatchString(rest)
}

// isCurrency is isCurrencyText for the text with its codes.
func (f *titleField) isCurrency() bool {
	return isCurrencyText(f.text) || len(f.currencyCodes) > 0 && isCurrencyText(f.currencyCodes[0]+" "+f.text)
}

// isNetworkCurrency takes an element of splitCurrencies. A name that several currencies share, such as "Dollar", is no network's.
func (b *fileBuilder) isNetworkCurrency(token string) bool {
	code := b.options.Currency.Code
	return strings.HasPrefix(strings.ToUpper(token), code) || token == currencySymbols[code] || token == code[:2]+"$" ||
		slices.Contains(findAliasCodes(token), code)
}

// checkTitleCurrencies judges every currency of a field, in whichever cell it is written.
func (b *fileBuilder) checkTitleCurrencies(field titleField) (err error) {
	texts := slices.Concat(field.currencyCodes, field.adjacentTexts)
	if field.kind == labelTotal {
		prefix, _, suffix := splitAmount(field.joinedValue)
		texts = append(texts, prefix, suffix)
	}
	var currencies []string
	if len(field.currencyCodes) == 0 { // Otherwise a remark only explains the code, as in "CAD ($)".
		written := strings.Join(field.writtenTexts, " ")
		texts = append(texts, getParenthesesPattern().FindAllString(written, -1)...)
		currencies, _ = splitCurrencies(written)
		// In free text, a word such as "try" is no code.
		currencies = slices.DeleteFunc(currencies, func(token string) bool { return !getCurrencyNamePattern().MatchString(token) })
	}
	for _, text := range texts {
		if tokens, _ := splitCurrencies(text); isCurrencyText(text) {
			currencies = append(currencies, tokens...)
		}
	}
	for _, token := range currencies {
		if !b.isNetworkCurrency(token) {
			err = cmp.Or(err, b.checkCurrency(strings.ToUpper(token)))
		}
	}
	return err
}

// trimCurrency returns "" for a side of a number that has nothing but a currency. A sign or a word such as "million" keeps it.
func trimCurrency(side string) string {
	if _, rest := splitCurrencies(side); slices.Contains([]string{"", ".", "()", "[]"}, removeSpaces(rest)) {
		return ""
	}
	return side
}
