package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/sdk"
)

// freshnessRecord says when a command's answer is true. Without a current proof the command still completes, and exits with exitNotCurrent.
type freshnessRecord struct {
	// freshness is nil until the command has read the chain. Of several reads it has the first, or the first that was not current.
	freshness       *sdk.Freshness
	notCurrentError error
}

// recordFreshness takes the results of sdk.CallCurrent, and returns err unless that is sdk.ErrNotCurrent.
func (r *freshnessRecord) recordFreshness(freshness sdk.Freshness, err error) error {
	if err != nil && !errors.Is(err, sdk.ErrNotCurrent) {
		return err
	}
	if r.freshness == nil || r.notCurrentError == nil && err != nil {
		r.freshness, r.notCurrentError = &freshness, err
	}
	return nil
}

// reportFreshness gives command its exit status, so that no command that reads through r can omit that.
func (r *freshnessRecord) reportFreshness(command *cobra.Command) {
	command.PostRunE = func(*cobra.Command, []string) error {
		if r.notCurrentError != nil {
			return exitError{exitNotCurrent, r.notCurrentError}
		}
		return nil
	}
}

// describeFreshness returns a line of text output, or nothing if the command has not read the chain.
func (r *freshnessRecord) describeFreshness() string {
	switch {
	case r.freshness == nil:
		return ""
	case r.freshness.IsCurrent:
		return fmt.Sprintf("As of %s, which is current. Proved complete until %s.\n", r.freshness.FormatFinality(), r.freshness.CompleteUntil.Format(time.RFC3339))
	}
	return fmt.Sprintf("OUTDATED: as of %s; later blocks may have changed this.\n", r.freshness.FormatFinality())
}

// printAnswerJSON is printJSON for an object, to which it appends the fields of sdk.Freshness if the command has read the chain.
func (r *freshnessRecord) printAnswerJSON(output io.Writer, object any) error {
	if r.freshness == nil {
		return printJSON(output, object)
	}
	fields, objectError := json.Marshal(object)
	freshnessFields, freshnessError := json.Marshal(r.freshness)
	if err := errors.Join(objectError, freshnessError); err != nil {
		return err
	}
	joined := bytes.Join([][]byte{bytes.TrimSuffix(fields, []byte("}")), bytes.TrimPrefix(freshnessFields, []byte("{"))}, []byte(","))
	return printJSON(output, json.RawMessage(joined))
}
