package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/protocol/types"
)

// decimalValue is a flag of decimal digits. pflag's own integers would read 0100 as octal.
type decimalValue uint64

func (v *decimalValue) String() string { return strconv.FormatUint(uint64(*v), 10) }
func (v *decimalValue) Type() string   { return "integer" }

func (v *decimalValue) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return fmt.Errorf("expected a whole number in 0..%d", ^uint64(0))
	}
	*v = decimalValue(value)
	return nil
}

func addDecimalFlag(command *cobra.Command, target *uint64, name, usage string) {
	command.Flags().Var((*decimalValue)(target), name, usage)
}

func parseDecimalArgument(name, text string) (value uint64, err error) {
	if err := (*decimalValue)(&value).Set(text); err != nil {
		return 0, fmt.Errorf("%s=%q, %w", name, text, err)
	}
	return value, nil
}

// choiceValue is a flag with a fixed set of values.
type choiceValue struct {
	value   string
	choices []string
}

func (v *choiceValue) String() string { return v.value }
func (v *choiceValue) Type() string   { return strings.Join(v.choices, "|") }

func (v *choiceValue) Set(text string) error {
	v.value = strings.ToLower(text)
	if !slices.Contains(v.choices, v.value) {
		return fmt.Errorf("expected one of %s", strings.Join(v.choices, ", "))
	}
	return nil
}

func addChoiceFlag(command *cobra.Command, name, defaultValue, usage string, choices ...string) *string {
	flag := &choiceValue{defaultValue, choices}
	command.Flags().Var(flag, name, usage)
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
	return &flag.value
}

// addTimeoutFlag defines --timeout, and returns a function that applies it to the command's context.
func addTimeoutFlag(command *cobra.Command) func() (context.Context, context.CancelFunc) {
	timeout := command.Flags().Duration("timeout", 0, "stop waiting after this long (default: never)")
	return func() (context.Context, context.CancelFunc) {
		if *timeout == 0 {
			return context.WithCancel(command.Context())
		}
		return context.WithTimeoutCause(command.Context(), *timeout, fmt.Errorf("--timeout=%s has passed", *timeout))
	}
}

func parseTransferID(text string) (id types.TransferID, err error) {
	if id.UnmarshalText([]byte("0x"+strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"))) != nil {
		return id, fmt.Errorf("transfer id=%.120q, expected 0x and 96 hex digits", text)
	}
	return id, nil
}
