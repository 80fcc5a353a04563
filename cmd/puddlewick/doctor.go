package main

import (
	"cmp"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/doctor"
	"puddlewick.example/puddlewick/internal/nodeconfig"
)

func newDoctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor [NODE_DIR]",
		Short: "Check a node's sync, clock, peers, clients, keys and disk, and say what to do",
		Long: `Check a node. NODE_DIR holds its node.yaml and, if it has a signer, signer.yaml; the network and
the API's address come from there. Without it, only what the API shows is checked.
The exit status is 1 if a check fails, and 0 if there are only warnings.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags, isJSON := addConnectionFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var nodePath string
		if len(arguments) > 0 {
			nodePath = arguments[0]
			if err := flags.applyNodeDefaults(nodePath); err != nil {
				return err
			}
		}
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		pool, err := c.openPool(0)
		if err != nil {
			return err
		}
		defer pool.Close()
		findings := doctor.Examine(command.Context(), c.network, pool.GetCurrent(), nodePath)
		if *isJSON {
			err = printJSON(command.OutOrStdout(), findings)
		} else {
			err = printFindings(command.OutOrStdout(), findings)
		}
		for _, finding := range findings {
			if finding.Severity == doctor.Failure {
				return fmt.Errorf("the %s check failed", finding.Check)
			}
		}
		return err
	}
	return command
}

// applyNodeDefaults takes the flags that are not set from a node's configuration.
func (f *connectionFlags) applyNodeDefaults(nodePath string) error {
	config, err := nodeconfig.ReadNode(nodePath)
	if err != nil {
		return err
	}
	if len(f.nodeURLs) == 0 {
		f.nodeURLs = []string{config.GetLocalAPIURL()}
	}
	f.networkPath, f.caPath = cmp.Or(f.networkPath, config.NetworkDirectory), cmp.Or(f.caPath, config.TLSCertificate)
	return nil
}

func printFindings(output io.Writer, findings []doctor.Finding) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, finding := range findings {
		fmt.Fprintf(table, "%s\t%s\t%s\n", finding.Severity, finding.Check, finding.Message)
		if finding.Advice != "" {
			fmt.Fprintf(table, "\t\t%s\n", finding.Advice)
		}
	}
	return table.Flush()
}
