package paymentfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"
)

var (
	midnightPattern = regexp.MustCompile(`[ T]0?0:00(:00)?$`)
	isoDatePattern  = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(Z|[-+]\d\d:\d\d)?$`)

	spreadsheetDateLayouts = []string{"2006-1-2", "2006/1/2", "20060102", "2.1.2006", "2/1/2006", "1/2/2006", "2-1-2006", "1-2-2006", "2-Jan-2006", "2 Jan 2006"}
)

// parseISODate returns the YYYY-MM-DD of an xs:date, without its optional time zone.
func parseISODate(name, text string) (string, error) {
	date := isoDatePattern.ReplaceAllString(text, "$1")
	_, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return "", describeValue(name, text, errors.New("expected YYYY-MM-DD"))
	}
	return date, nil
}

// parseISODateTime parses an xs:dateTime, and reports whether it has a time zone.
func parseISODateTime(text string) (value time.Time, hasZone bool, err error) {
	value, err = time.Parse(time.RFC3339, text)
	if err == nil {
		return value, true, nil
	}
	value, err = time.Parse("2006-01-02T15:04:05", text)
	return value, false, err
}

// parseInstant reports whether text is an xs:dateTime with a time zone, other than midnight.
func parseInstant(text string) (_ time.Time, isInstant bool) {
	instant, hasZone, _ := parseISODateTime(text)
	return instant, hasZone && instant.Format(time.TimeOnly) != "00:00:00"
}

// listDateReadings returns each YYYY-MM-DD that a spreadsheet's cell can mean.
func listDateReadings(cell string) (dates []string) {
	text := midnightPattern.ReplaceAllString(cell, "")
	for _, layout := range spreadsheetDateLayouts {
		date, err := time.Parse(layout, text)
		if err == nil {
			dates = append(dates, date.Format(time.DateOnly))
		}
	}
	return slices.Compact(dates)
}

// checkDateCell is checkSettlementDate for a date as a spreadsheet writes it.
func (o Options) checkDateCell(cell string) error {
	dates := listDateReadings(cell)
	switch len(dates) {
	case 0:
		return describeValue("date", cell, errors.New("expected YYYY-MM-DD, without a time"))
	case 1:
		return o.checkSettlementDate("date", dates[0])
	}
	return describeValue("date", cell, fmt.Errorf("ambiguous: %s or %s, expected YYYY-MM-DD", dates[0], dates[1]))
}

// checkSettlementDate requires today's date, because a transfer settles at once.
func (o Options) checkSettlementDate(name, date string) error {
	today := o.Now.Format(time.DateOnly)
	if o.GetFinalizedTime != nil { // The clock may be slow.
		today = max(today, o.GetFinalizedTime().In(o.Now.Location()).Format(time.DateOnly))
	}
	switch {
	case o.zoneError != nil:
		return o.zoneError
	case date > today && !o.AllowFutureDates:
		return fmt.Errorf("%s=%s is after today, %s; import the file on that date, or pass --allow-future-dates to settle now", name, date, today)
	case date < today && !o.AllowPastDates:
		return fmt.Errorf("%s=%s is before today, %s; pass --allow-past-dates to settle now", name, date, today)
	}
	return nil
}
