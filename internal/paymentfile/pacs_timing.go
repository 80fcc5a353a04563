package paymentfile

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

var errZoneRequired = errors.New("ambiguous: the day on which it applies depends on the time zone of the settlement date; " +
	"pass --settlement-time-zone with that zone, such as UTC or America/New_York")

// timing is when a transaction may settle.
type timing struct {
	date        string // IntrBkSttlmDt as YYYY-MM-DD; empty if there is none.
	deadlineMs  int64  // See Details.DeadlineMs.
	restriction error  // See Payment.Restriction.
}

func (r *pacsReader) readTiming(query *xmlQuery, transaction *xmlElement) (result timing, err error) {
	options := r.builder.options
	result.date, err = r.readSettlementDate(query, transaction)
	if err != nil {
		return result, err
	}
	if result.date != "" {
		result.restriction = r.checkDate("IntrBkSttlmDt", result.date)
	}
	var limits []*xmlElement
	if request := query.getElement(transaction, "SttlmTmReq"); request != nil {
		limits = append(limits, request.children...)
	}
	if expiry := query.getElement(r.header, "XpryDtTm"); expiry != nil {
		limits = append(limits, expiry)
	}
	for _, element := range limits {
		date := cmp.Or(result.date, options.getLocalDate(r.builder.file.CreationTime))
		limit, err := parseTimeLimit(element, date)
		if err != nil {
			return result, err
		}
		if element.name != "XpryDtTm" {
			written := limit
			limit, err = options.moveToSettlementDate(element, written, date)
			if options.SettlementTimeZone == nil && (!limit.Equal(written) || !r.isDateCertain(date, result.date != "", written)) {
				err = describeValue(element.name, element.text, errZoneRequired)
			}
			result.restriction = cmp.Or(options.zoneError, result.restriction, err)
		}
		switch {
		case element.name != "FrTm":
			limitMs := max(limit.UnixMilli(), 1) // Zero would mean no deadline.
			result.deadlineMs = min(limitMs, cmp.Or(result.deadlineMs, limitMs))
		case limit.After(options.Now):
			result.restriction = cmp.Or(result.restriction, fmt.Errorf("FrTm=%s is in the future; import the file at that time", limit.Format(time.RFC3339)))
		}
	}
	return result, nil
}

// moveToSettlementDate returns the instant with the time of day of limit that is on date in the zone of o.Now.
// A day with a change of daylight saving time can have none or two.
func (o Options) moveToSettlementDate(element *xmlElement, limit time.Time, date string) (_ time.Time, restriction error) {
	zone := o.Now.Location()
	if limit.In(zone).Format(time.RFC3339) == limit.Format(time.RFC3339) {
		return limit, nil
	}
	var instants []time.Time
	for dayCount := -2; dayCount <= 2; dayCount++ { // Offsets differ by up to 26 hours.
		instant := limit.Add(time.Duration(dayCount) * 24 * time.Hour)
		if instant.In(zone).Format(time.DateOnly) == date {
			instants = append(instants, instant)
		}
	}
	if len(instants) != 1 {
		return limit, describeValue(element.name, element.text,
			fmt.Errorf("ambiguous: it occurs %d times on %s in %s; write it with that zone's offset", len(instants), date, zone))
	}
	return instants[0], nil
}

// isDateCertain reports whether the offset of CreDtTm, which may be the sender's zone, also puts limit on date. Without
// a settlement date, CreDtTm must be on date both as written and in the offset of limit.
func (r *pacsReader) isDateCertain(date string, isSettlementDate bool, limit time.Time) bool {
	creation, isInstant := parseInstant(r.builder.file.CreationTime)
	if _, offsetSeconds := creation.Zone(); offsetSeconds != 0 && limit.In(time.FixedZone("", offsetSeconds)).Format(time.DateOnly) != date {
		return false
	}
	_, offsetSeconds := limit.Zone()
	return isSettlementDate || !isInstant || r.getCreationDate() == date && creation.In(time.FixedZone("", offsetSeconds)).Format(time.DateOnly) == date
}

func (r *pacsReader) readSettlementDate(query *xmlQuery, transaction *xmlElement) (settlementDate string, err error) {
	for _, parent := range []*xmlElement{r.header, transaction} {
		element := query.getElement(parent, "IntrBkSttlmDt")
		if element == nil {
			continue
		}
		date, err := parseISODate(element.name, element.text)
		if err != nil {
			return "", err
		}
		if settlementDate != "" && date != settlementDate {
			return "", fmt.Errorf("IntrBkSttlmDt=%s, expected the group header's %s", date, settlementDate)
		}
		settlementDate = date
	}
	return settlementDate, nil
}

// getCreationDate returns the date of GrpHdr/CreDtTm, or "". Unlike today's date, it is the same in every run.
func (r *pacsReader) getCreationDate() string {
	text := r.builder.file.CreationTime
	return text[:min(len(text), len(time.DateOnly))]
}

// parseTimeLimit parses XpryDtTm, or a time of day on date.
func parseTimeLimit(element *xmlElement, date string) (time.Time, error) {
	text := element.text
	if element.name != "XpryDtTm" {
		if date == "" {
			return time.Time{}, fmt.Errorf("%s has no date, expected IntrBkSttlmDt", element.name)
		}
		text = date + "T" + text
	}
	limit, hasZone, _ := parseISODateTime(text)
	if !hasZone {
		return limit, describeValue(element.name, element.text, errors.New("expected a time with its UTC offset, such as 16:00:00+01:00"))
	}
	return limit, nil
}
