package main

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/internal/signer"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
)

const usage = `Usage:
  puddlewick-signer --config-file FILE [flags]
  puddlewick-signer slashing-protection export|import FILE --config-file FILE [flags]

Signs the blocks and votes of one key group. Flags override the configuration file.
Exit status 3 means that another copy is running: do not restart automatically.

Flags:
`

// commandLine is the parsed arguments, with the configuration file already read and overridden.
type commandLine struct {
	config             *signerconfig.File
	operands           []string
	faults             signer.FaultOptions
	logFormat          string
	logLevel           string
	isVersionRequested bool
}

func parseCommandLine(arguments []string) (*commandLine, error) {
	line := &commandLine{}
	flags := pflag.NewFlagSet(programName, pflag.ContinueOnError)
	flags.SortFlags = false
	flags.Usage = func() { fmt.Print(usage + flags.FlagUsages()) }
	configPath := flags.String("config-file", "", "YAML configuration (required: only it can list the nodes)")
	for _, key := range new(signerconfig.File).ListPathKeys() {
		flags.String(key.Name, "", key.Usage)
	}
	groupID := flags.Uint64("group-id", 0, "the key group's id")
	requiredClients := flags.Int("required-clients", 0, "different clients that must agree: 2 (default), or 1 where only one is deployed")
	member := flags.Uint64("member", 0, "the index of the member that runs the signer and all its nodes")
	metricsAddress := flags.String("metrics-address", "", "the address of /metrics and /health (default 127.0.0.1)")
	metricsPort := flags.Int("metrics-port", 0, "the port of /metrics and /health; 0 opens none")
	flags.StringVar(&line.logFormat, "log-format", "text", "text or json")
	flags.StringVar(&line.logLevel, "debug-level", "info", "debug, info, warn or error")
	flags.BoolVar(&line.isVersionRequested, "version", false, "print the version")
	line.faults.AddFlags(flags)
	parseErr := flags.Parse(arguments)
	if parseErr != nil || line.isVersionRequested {
		return line, parseErr
	}
	line.operands = flags.Args()
	if *configPath == "" {
		return nil, fmt.Errorf("--config-file is required; see %s --help", programName)
	}
	var err error
	line.config, err = signerconfig.ReadFile(*configPath)
	if err != nil {
		return nil, err
	}
	for _, key := range line.config.ListPathKeys() {
		if flag := flags.Lookup(key.Name); flag.Changed {
			*key.Value = flag.Value.String()
		}
	}
	if flags.Changed("group-id") {
		line.config.GroupID = groupID
	}
	if flags.Changed("required-clients") {
		line.config.RequiredClients = *requiredClients
	}
	if flags.Changed("member") {
		line.config.Member = member
	}
	if flags.Changed("metrics-address") {
		line.config.MetricsAddress = *metricsAddress
	}
	if flags.Changed("metrics-port") {
		line.config.MetricsPort = *metricsPort
	}
	return line, nil
}

func (l *commandLine) newLogHandler(output io.Writer) (slog.Handler, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(l.logLevel)); err != nil {
		return nil, fmt.Errorf("--debug-level=%q, expected debug, info, warn or error", l.logLevel)
	}
	options := &slog.HandlerOptions{Level: level}
	switch l.logFormat {
	case "text":
		return slog.NewTextHandler(output, options), nil
	case "json":
		return slog.NewJSONHandler(output, options), nil
	default:
		return nil, fmt.Errorf("--log-format=%q, expected text or json", l.logFormat)
	}
}
