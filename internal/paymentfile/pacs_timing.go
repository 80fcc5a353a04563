package paymentfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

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
		result.restriction = options.checkSettlementDate("IntrBkSttlmDt", result.date)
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
			creation, isInstant := parseInstant(r.builder.file.CreationTime)
			if result.date == "" && isInstant {
				limit, err = options.moveToCreationDate(element, limit, creation)
			} else {
				canBeUTCDate := !isInstant || creation.UTC().Format(time.DateOnly) <= date
				limit, err = options.moveToLocalDate(element, limit, date, canBeUTCDate)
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

// moveToLocalDate returns the instant on date, in the bank's zone, that has the time of day of limit, which is on date in its own offset.
// The two can be a day apart. UTC says nothing about the sender's calendar, so the bank's counts, unless that alone
// decides whether the payment expires. Any other offset may be that of the sender's calendar, so the time is ambiguous.
// canBeUTCDate is false if the message was created after date had ended in UTC.
func (o Options) moveToLocalDate(element *xmlElement, limit time.Time, date string, canBeUTCDate bool) (_ time.Time, restriction error) {
	dayCount := cmp.Compare(date, limit.In(o.Now.Location()).Format(time.DateOnly))
	moved := limit.Add(time.Duration(dayCount) * 24 * time.Hour)
	_, offsetSeconds := limit.Zone()
	hasOnlyMovedPassed := !moved.After(o.Now) && limit.After(o.Now)
	// A creation time in the future shows nothing.
	hasOnlyLimitPassed := moved.After(o.Now) && !limit.After(o.Now) && (canBeUTCDate || o.Now.UTC().Format(time.DateOnly) == date)
	isExpiryUncertain := element.name != "FrTm" && (hasOnlyMovedPassed || hasOnlyLimitPassed)
	if dayCount != 0 && offsetSeconds != 0 || isExpiryUncertain {
		restriction = describeValue(element.name, element.text, fmt.Errorf("ambiguous: %s or %s; write the time with the offset of TZ, %s, or set TZ to the zone of the settlement date",
			limit.Format(time.RFC3339), moved.Format(time.RFC3339), o.Now.Format("-07:00")))
	}
	return moved, restriction
}

// moveToCreationDate returns the instant on the date of creation that has the time of day of limit: either the first
// from creation on, or the last before it. The date depends on the zone, which may be the bank's or that of either time.
// A creation time in UTC names no zone, because programs write timestamps in UTC everywhere; only its written date counts.
func (o Options) moveToCreationDate(element *xmlElement, limit, creation time.Time) (_ time.Time, restriction error) {
	const day = 24 * time.Hour
	_, limitOffset := limit.Zone()
	_, creationOffset := creation.Zone()
	limitZone := time.FixedZone("", limitOffset)
	zones := []*time.Location{o.Now.Location(), limitZone, time.FixedZone("", creationOffset)}
	switch creationOffset {
	case 0:
		zones = zones[:2]
	case limitOffset: // The message states the sender's zone.
		zones = zones[1:]
	}
	next := creation.Add((limit.Sub(creation)%day + day) % day).In(limit.Location())
	previous := next.Add(-day)
	zoneIndex := slices.IndexFunc(zones, func(zone *time.Location) bool { return next.In(zone).Day() == creation.In(zone).Day() })
	isOnWrittenDate := next.In(limitZone).Day() == creation.Day()
	if zoneIndex < 0 && !isOnWrittenDate {
		return previous, nil
	}
	if zoneIndex != 0 && next.After(o.Now) {
		restriction = describeValue(element.name, element.text, fmt.Errorf("ambiguous: %s or %s; add IntrBkSttlmDt", previous.Format(time.RFC3339), next.Format(time.RFC3339)))
	}
	return next, restriction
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
