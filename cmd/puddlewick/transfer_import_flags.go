package main

import (
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/paymentfile"
)

// addMessageFlags adds the flags that describe a bank's pacs messages, for transfer import and the gateway.
func addMessageFlags(command *cobra.Command, zone **time.Location, envelopeElements *[]string) {
	const zoneUsage = "IANA `zone` of the settlement dates; required if a time limit's day depends on it"
	command.Flags().Func("settlement-time-zone", zoneUsage, func(name string) (err error) {
		*zone, err = paymentfile.LoadSettlementZone(name)
		return err
	})
	command.Flags().StringArrayVar(envelopeElements, "envelope-element", nil,
		"`NAME` or NAME=VALUE of an element or attribute that your envelope of a payment order has; may be repeated")
}

// addExpectedTotalFlags distinguishes an absent flag from an empty value, which an unset shell variable gives.
func addExpectedTotalFlags(command *cobra.Command, options *paymentfile.Options) {
	command.Flags().Func("expected-total", "refuse the file unless its amounts sum to this `amount` in major units, such as 1234.50", func(text string) error {
		options.ExpectedTotal = &text
		return nil
	})
	command.Flags().Func("expected-count", "refuse the file unless it has this `count` of payments", func(text string) error {
		count, err := strconv.ParseUint(text, 10, 64)
		options.ExpectedCount = &count
		return err
	})
}
