package paymentfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

// ordinaryWordPattern matches words that only happen to start or end with "test".
var ordinaryWordPattern = regexp.MustCompile(`^test(ament|at|imon|if)|^(la|fas|grea|shor|con|pro|at)test$`)

// markerChecks apply anywhere outside the message, because each scheme names and nests its headers
// in its own way. PssblDplct needs no rule, because a UETR is paid once.
var markerChecks = map[string]func(*pacsReader, *xmlElement) error{
	"CpyDplct": refuseCopy, "CpyInd": checkCopyIndicator,
	"TstCode": checkTestCode, "TestCode": checkTestCode,
	"TstInd": checkTestIndicator, "TestInd": checkTestIndicator,
	"BizSvc":    checkBusinessService,
	"BizPrcgDt": (*pacsReader).readProcessingDate,
}

// getMarkerCheck ignores letter case, and returns nil if name is not a marker.
func getMarkerCheck(name string) func(*pacsReader, *xmlElement) error {
	for marker, check := range markerChecks {
		if strings.EqualFold(marker, name) {
			return check
		}
	}
	return nil
}

func refuseCopy(_ *pacsReader, element *xmlElement) error {
	return fmt.Errorf("%s=%.20q marks a message that is for information only, expected the original", element.name, element.text)
}

func checkCopyIndicator(r *pacsReader, element *xmlElement) error {
	if isFalse(element.text) {
		return nil
	}
	return refuseCopy(r, element)
}

func isFalse(text string) bool { return text == "false" || text == "0" }

// checkTestCode checks the element with which SEPA clearing houses' envelopes mark test files.
func checkTestCode(_ *pacsReader, element *xmlElement) error {
	if element.text != "P" {
		return fmt.Errorf("%s=%.20q marks a test file, expected P", element.name, element.text)
	}
	return nil
}

func checkTestIndicator(_ *pacsReader, element *xmlElement) error {
	if !isFalse(element.text) {
		return fmt.Errorf("%s=%.20q marks a test file, expected false", element.name, element.text)
	}
	return nil
}

func checkBusinessService(_ *pacsReader, element *xmlElement) error {
	return checkServiceName("BizSvc", element.text)
}

// checkNetworkService returns File.EnvelopeError for an element that names a test service. SWIFT's pilot and test bed services end in !p or !x and a variant.
func checkNetworkService(name, text string) error {
	if !slices.Contains([]string{"Service", "SvcName", "SrvcId", "SrvcID", "RequestSubtype", "BizSvc"}, name) {
		return nil
	}
	if lowercase := strings.ToLower(text); strings.Contains(lowercase, "!p") || strings.Contains(lowercase, "!x") {
		return fmt.Errorf("%s=%.40q marks a test service, expected a live one", name, text)
	}
	return checkServiceName(name, text)
}

// checkServiceName refuses a free-form code with a word that marks an advice or a test.
func checkServiceName(name, text string) error {
	for word := range strings.FieldsFuncSeq(strings.ToLower(text), func(character rune) bool { return !unicode.IsLetter(character) }) {
		isTest := (strings.HasPrefix(word, "test") || strings.HasSuffix(word, "test")) && !ordinaryWordPattern.MatchString(word)
		if isTest || slices.Contains([]string{"adv", "advice", "tst", "uat"}, word) {
			return fmt.Errorf("%s=%.40q marks an advice or a test, expected a payment order", name, text)
		}
	}
	return nil
}

func (r *pacsReader) readProcessingDate(element *xmlElement) error {
	if element.text == "" {
		return nil
	}
	date, err := parseISODate(element.name, r.builder.options.getLocalDate(element.text))
	if err == nil {
		r.envelopeRestriction = cmp.Or(r.envelopeRestriction, r.checkDate(element.name, date))
	}
	return err
}

// getLocalDate returns the date of an xs:dateTime in the bank's time zone. Midnight
// is how a plain date is written in that type, so it keeps its date in every zone.
func (o Options) getLocalDate(text string) string {
	if instant, isInstant := parseInstant(text); isInstant {
		return instant.In(o.Now.Location()).Format(time.DateOnly)
	}
	return text[:min(len(text), len(time.DateOnly))]
}
